"""How a supervisor waits for the ports of its processes."""

import asyncio
import dataclasses
import socket
from contextlib import ExitStack
from typing import get_args

import pytest

from expunge.cluster import supervisor
from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.ports import is_listening, reserve_ports
from expunge.config import NodeConfig, Service
from expunge.errors import ExpungeError


async def test_cancellation_is_not_lost_at_any_step_of_a_refused_connection():
    with ExitStack() as reservations:
        node = NodeConfig("node", base_port=reserve_ports(1, reservations))
        for step_count in range(12):
            task = asyncio.create_task(is_listening(node, "gateway"))
            for _ in range(step_count):
                await asyncio.sleep(0)
            is_requested = task.cancel()
            await asyncio.wait([task])
            assert task.cancelled() == is_requested, f"{step_count=}"


def test_reservations_of_many_clusters_share_no_port():
    """Parallel tests need more nodes than the port range has blocks."""
    with ExitStack() as reservations:
        base_ports = [reserve_ports(1, reservations) for _ in range(200)]
    ports = [NodeConfig("node", base_port=port).get_port(name) for port in base_ports for name in get_args(Service)]
    assert len(set(ports)) == len(ports)


async def test_listener_of_another_program_does_not_count_as_started(tmp_path, monkeypatch):
    """The other program takes the port after the first check, for example while the kernels compile."""
    monkeypatch.setattr(supervisor, "MAX_START_FAILURES", 1)
    with ExitStack() as stack:
        deployment = resolve_local_deployment(tmp_path, node_count=1, base_port=reserve_ports(1, stack))
        node = deployment.config.cluster.nodes[0]
        stack.enter_context(socket.create_server((node.host, node.get_port("store")), backlog=4096))
        with pytest.raises(ExpungeError, match=r"(?is)node-0/store did not start.*address already in use"):
            async with supervisor.Supervisor(dataclasses.replace(deployment, roles=("store",))).run_processes():
                pass
