"""Gives each node its own network namespace and its own small file system. This needs root on Linux.

The harness first moves itself into private network and mount namespaces, so the machine's own are never changed and
the kernel removes everything when the harness exits.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

CLIENT_ADDRESS = "192.0.2.254"
DISK_BYTES = 2**30
_UNSHARE_COMMAND = ("unshare", "--net", "--mount")
_MARKER_VARIABLE = "FAULTS_HAS_PRIVATE_NAMESPACES"
_PROBE_SCRIPT = (
    "ip link add type veth && ip link add type bridge && nft add table ip probe && mount -t tmpfs none /run"
    " && mkfs.ext4 /run/image 8m && mkdir /run/disk && mount -o loop /run/image /run/disk"
)
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_UNMOUNT_TIMEOUT_SECONDS = 60


def can_create_namespaces() -> bool:
    if not shutil.which("unshare"):
        return False
    return subprocess.run([*_UNSHARE_COMMAND, "sh", "-c", _PROBE_SCRIPT], capture_output=True).returncode == 0


def enter_private_namespaces() -> bool:
    """Restart this process in new namespaces and return True there, or return False if that is not permitted."""
    if _MARKER_VARIABLE in os.environ:
        return True
    if can_create_namespaces():
        command = [*_UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {_MARKER_VARIABLE: "1"})
    return False


def get_node_address(node_index: int) -> str:
    return f"192.0.2.{node_index + 1}"


def create_network(node_names: Iterable[str]) -> None:
    commands = [
        "mount -t tmpfs none /run",
        "ip link set lo up",
        "ip link add switch type bridge",
        f"ip address add {CLIENT_ADDRESS}/24 dev switch",
        "ip link set switch up",
    ]
    for index, name in enumerate(node_names):
        commands += [
            f"ip netns add {name}",
            f"ip link add {name} type veth peer name eth0 netns {name}",
            f"ip link set {name} master switch up",
            f"ip -n {name} address add {get_node_address(index)}/24 dev eth0",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} link set lo up",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def create_disk(node_name: str, directory: Path, size_bytes: int = DISK_BYTES) -> None:
    """Mount a new ext4 file system, whose device is a file in memory."""
    subprocess.run(
        ["mkfs.ext4", "-q", "-m", "0", f"/run/{node_name}.image", f"{size_bytes // 1024}k"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    _mount_disk(node_name, directory)


def discard_unsynced_writes(node_name: str, directory: Path) -> None:
    """Stop the file system without a flush, as a power loss does, and mount it again."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
    deadline = time.monotonic() + _UNMOUNT_TIMEOUT_SECONDS
    # The disk search may have a file open for a moment.
    while subprocess.run(["umount", directory], capture_output=True, check=time.monotonic() > deadline).returncode:
        time.sleep(0.05)
    _mount_disk(node_name, directory)


def _mount_disk(node_name: str, directory: Path) -> None:
    # Without noauto_da_alloc, ext4 flushes a file that is renamed over another, which would hide a missing fsync.
    options = "loop,discard,noauto_da_alloc"
    subprocess.run(["mount", "-o", options, f"/run/{node_name}.image", directory], check=True)


def get_command_prefix(node_name: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{node_name}"]


def add_drop_rules(node_name: str, table_name: str, matches: Iterable[str]) -> None:
    """Drop the packets that arrive at `node_name` and fit one of the nftables expressions `matches`."""
    rules = "".join(f"{match} drop\n" for match in matches)
    _run_nftables(
        node_name, f"table ip {table_name} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    )


def delete_drop_rules(node_name: str, table_name: str) -> None:
    _run_nftables(node_name, f"delete table ip {table_name}\n")


def _run_nftables(node_name: str, script: str) -> None:
    subprocess.run([*get_command_prefix(node_name), "nft", "-f", "-"], input=script.encode(), check=True)
