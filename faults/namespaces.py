"""Gives each node its own network namespace and its own small file system. This needs root on Linux.

The harness first moves itself into private network and mount namespaces, so the machine's own are never changed and
the kernel removes everything when the harness exits.
"""

import asyncio
import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterable, Iterator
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
_MAX_STALL_SECONDS = 600
# It ends when its input does, so the file system is thawed even if the harness is killed.
_DELAY_SCRIPT = """
mountpoint -q "$1" || exit
while fsfreeze --freeze "$1"; do
    read -t "$2"; status=$?
    fsfreeze --unfreeze "$1"
    [ $status -gt 128 ] || exit 0
    sleep 0.02
done
exit 1
"""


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


@contextlib.asynccontextmanager
async def delay_writes(directory: Path, delay_seconds: float) -> AsyncIterator[None]:
    """Freeze the node's file system at `directory`, and let its waiting writes pass after each `delay_seconds`."""
    arguments = ["-c", _DELAY_SCRIPT, "delay-writes", str(directory), str(min(delay_seconds, _MAX_STALL_SECONDS))]
    process = await asyncio.create_subprocess_exec("bash", *arguments, stdin=subprocess.PIPE, start_new_session=True)
    try:
        yield
    finally:
        process.stdin.close()
        if await process.wait():
            raise OSError(f"cannot freeze the file system at {directory}")


def _mount_disk(node_name: str, directory: Path) -> None:
    # Without noauto_da_alloc, ext4 flushes a file that is renamed over another, which would hide a missing fsync.
    options = "loop,discard,noauto_da_alloc"
    subprocess.run(["mount", "-o", options, f"/run/{node_name}.image", directory], check=True)


def get_command_prefix(node_name: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{node_name}"]


@contextlib.contextmanager
def limit_link(node_name: str, kilobits_per_second: int) -> Iterator[None]:
    """Queue the packets of both directions, for half a second at most."""
    devices = [f"tc qdisc {{}} dev {node_name} root", f"tc -n {node_name} qdisc {{}} dev eth0 root"]
    for command in devices:
        limit = f" tbf rate {kilobits_per_second}kbit burst 16k latency 500ms"
        subprocess.run((command.format("add") + limit).split(), check=True)
    yield
    for command in devices:
        subprocess.run(command.format("delete").split(), check=True)


def add_drop_rules(node_name: str, table_name: str, matches: Iterable[str], verdict: str) -> None:
    """Drop or reject the packets that arrive at `node_name` and fit one of the nftables expressions `matches`."""
    rules = "".join(f"{match} {verdict}\n" for match in matches)
    _run_nftables(
        node_name, f"table ip {table_name} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    )


def delete_drop_rules(node_name: str, table_name: str) -> None:
    _run_nftables(node_name, f"delete table ip {table_name}\n")


def _run_nftables(node_name: str, script: str) -> None:
    subprocess.run([*get_command_prefix(node_name), "nft", "-f", "-"], input=script.encode(), check=True)
