"""The TCP ports of a node: whether they are free or listening, and reservations of free ones."""

import asyncio
import random
import socket
from contextlib import ExitStack, suppress
from typing import get_args

import psutil

from expunge.config import PORTS_PER_NODE, NodeConfig, ProcessRole, ProcessSettings, Service
from expunge.errors import ExpungeError

_ROLE_SERVICES: dict[ProcessRole, tuple[Service, ...]] = {
    "gateway": ("gateway",),
    "predictor": ("predictor",),
    "controller": ("controller",),
    "store": ("store", "supervisor"),
    "ledger": ("ledger",),
    "reducer": ("reducer",),
    "grantor": ("grantor",),
    "agent": ("agent",),
    "etcd": ("etcd", "etcd_peer", "supervisor"),
    "trainer": (),
}
# Above the ports that browsers block, and below the ephemeral ports, which any outgoing connection may take. Those
# start at 32,768 on Linux by default, but at 16,384 on some machines.
_PORT_RANGE = (6_700, 16_350)
# A node uses only the first ports of its block, so the nodes of several clusters share one, at these offsets.
_BLOCK_OFFSETS = (0, 12, 24, 36)


def list_services(settings: ProcessSettings) -> tuple[Service, ...]:
    has_grpc = settings.role == "predictor" and settings.config.serving.grpc
    return (*_ROLE_SERVICES[settings.role], "grpc") if has_grpc else _ROLE_SERVICES[settings.role]


def find_bind_error(host: str, port: int) -> OSError | None:
    try:
        family = socket.getaddrinfo(host, None)[0][0]
        with socket.socket(family) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((host, port))
    except OSError as error:
        return error
    return None


async def is_listening(node: NodeConfig, service: Service) -> bool:
    try:
        # On Python 3.11, `asyncio.wait_for` loses a cancellation that coincides with the refused connection.
        async with asyncio.timeout(1):
            _, writer = await asyncio.open_connection(node.host, node.get_port(service))
    except OSError:
        return False
    writer.close()
    return True


def has_listening_socket(pid: int, port: int) -> bool:
    """Return whether the process `pid` listens on `port`. A descendant counts, since a program may be a wrapper."""

    def is_listener(process: psutil.Process) -> bool:
        sockets = process.net_connections("tcp")
        return any(item.status == psutil.CONN_LISTEN and item.laddr.port == port for item in sockets)

    try:
        process = psutil.Process(pid)
        return is_listener(process) or any(map(is_listener, process.children(recursive=True)))
    except psutil.Error:  # The process has exited.
        return False


def reserve_ports(node_count: int, reservations: ExitStack) -> int:
    """Return the base port of `node_count` free nodes. No other caller gets them until `reservations` closes.

    The reservation is a socket on one of the last ports of each node's block, which no service uses.
    """
    generator = random.SystemRandom()
    for _ in range(1000):
        block_port = generator.randrange(_PORT_RANGE[0], _PORT_RANGE[1] - node_count * PORTS_PER_NODE, PORTS_PER_NODE)
        offset_index = generator.randrange(len(_BLOCK_OFFSETS))
        base_port = block_port + _BLOCK_OFFSETS[offset_index]
        nodes = [NodeConfig("node", base_port=base_port + index * PORTS_PER_NODE) for index in range(node_count)]
        with ExitStack() as sockets, suppress(OSError):
            for index, node in enumerate(nodes):
                reserved_port = block_port + (index + 1) * PORTS_PER_NODE - 1 - offset_index
                sockets.enter_context(socket.socket()).bind((node.host, reserved_port))
            addresses = [(node.host, node.get_port(service)) for node in nodes for service in get_args(Service)]
            if not any(find_bind_error(*address) for address in addresses):
                reservations.push(sockets.pop_all())
                return base_port
    raise ExpungeError(f"found no free ports for {node_count=} in {_PORT_RANGE}")
