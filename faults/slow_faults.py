"""Faults in which no process stops: slow or stalled disks and links, peers that only fail, and a zone that is cut off.

Each reports the predictors and grantors that it may stop. `checks/availability.py` requires answers from the others.
"""

import asyncio
import itertools
import math
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

from faults import namespaces
from faults.hooks import get_error_switch_name
from faults.injection import FaultKind, FaultMissedError, Target, drop_packets, freeze_processes, match_source

# A link of this rate carries the workload, so its node must answer like any other.
_SUFFICIENT_KILOBITS_PER_SECOND = 20_000


@asynccontextmanager
async def delay_writes(is_stalled: bool, is_whole_cluster: bool, target: Target) -> AsyncIterator[str]:
    """Every write and fsync, of logs too, waits for a fraction of a second, or until the fault is lifted."""
    delay_seconds = math.inf if is_stalled else target.generator.choice([0.1, 0.4, 1.5])
    async with AsyncExitStack() as stack:
        for node in target.cluster.nodes if is_whole_cluster else [target.node]:
            await stack.enter_async_context(namespaces.delay_writes(node.disk_directory, delay_seconds))
        target.workload.start_wave()
        yield "" if is_stalled else f"by {delay_seconds} s"


@asynccontextmanager
async def freeze_etcd(target: Target) -> AsyncIterator[str]:
    cluster = target.cluster
    if not (processes := [cluster.existing_etcd.process] if cluster.existing_etcd else cluster.list_processes("etcd")):
        raise FaultMissedError
    target.workload.start_wave()
    await asyncio.sleep(target.generator.uniform(0, 0.5))
    async with freeze_processes(processes):
        yield "and every other member"


@asynccontextmanager
async def slow_link(target: Target) -> AsyncIterator[str]:
    kilobits_per_second = target.generator.choice([200, 1000, _SUFFICIENT_KILOBITS_PER_SECOND])
    if kilobits_per_second < _SUFFICIENT_KILOBITS_PER_SECOND:
        target.report_impairment(target.node)
    with namespaces.limit_link(target.node.name, kilobits_per_second):
        target.workload.start_wave()
        yield f"{kilobits_per_second} kbit/s"


@asynccontextmanager
async def refuse_connections(target: Target) -> AsyncIterator[str]:
    """The node's calls fail at once, and it answers its peers' calls, with the errors that follow from that."""
    node = target.node
    target.report_impairment(node)
    peers = [peer for peer in target.cluster.nodes if peer is not node]
    async with drop_packets(node, {peer.name: [match_source(node, peer)] for peer in peers}, "reject with tcp reset"):
        target.workload.start_wave()
        yield ""


@asynccontextmanager
async def answer_with_errors(target: Target) -> AsyncIterator[str]:
    """One of the node's services, or all, answer pings, and every other call with an error."""
    all_roles = ["store", "reducer", "ledger", "controller", "grantor"]
    roles = target.generator.choice([["store"], ["reducer"], ["store", "reducer"], ["ledger"], all_roles])
    for role in roles:
        target.report_impairment(target.node, role)
    paths = [target.cluster.crash_directory / get_error_switch_name(f"{target.node.name}/{role}") for role in roles]
    for path in paths:
        path.touch()
    target.workload.start_wave()
    yield ", ".join(roles)
    for path in paths:
        path.unlink()


@asynccontextmanager
async def cut_off_zone(target: Target) -> AsyncIterator[str]:
    """The zone's nodes still reach each other and the clients. An erasure must be retrained without them."""
    cluster = target.cluster
    inside = cluster.list_zone_nodes(target.node)
    outside = [node for node in cluster.nodes if node not in inside]
    for node in inside:
        target.report_impairment(node)
    matches = {node.name: list(map(match_source, outside)) for node in inside}
    matches |= {node.name: list(map(match_source, inside)) for node in outside}
    async with drop_packets(target.node, matches):
        urls = [cluster.config.cluster.get_url(node.config, "gateway") for node in outside]
        await target.workload.wait_for("a wave without a zone", target.workload.retrain_wave(urls))
        yield f"with {[node.name for node in inside]}"


@asynccontextmanager
async def stall_repeatedly(role: str, stall_range: tuple[float, float], target: Target) -> AsyncIterator[str]:
    """The processes of `role` stop again and again, as on busy CPUs. This excuses no failed prediction."""

    async def stall_processes() -> None:
        for processes in itertools.cycle(groups):
            async with freeze_processes(processes):
                await asyncio.sleep(target.generator.uniform(*stall_range))

    # One node's at a time, so that a majority always runs.
    if not all(groups := [node.list_processes(role) for node in target.cluster.nodes]):
        raise FaultMissedError
    stalls = asyncio.create_task(stall_processes())
    try:
        yield "and each other one in turn"
    finally:
        stalls.cancel()
        with suppress(asyncio.CancelledError):
            await stalls


@asynccontextmanager
async def stall_grantors_without_leader(target: Target) -> AsyncIterator[str]:
    """Each stall lasts as long as a resumed grantor tries to reach the leader, so those two are always a majority."""
    async with freeze_etcd(target), stall_repeatedly("grantor", (3, 3), target) as detail:
        yield detail


_define_kind = partial(FaultKind, lease_counts=(2, 5), reports_impairment=True, needs_namespaces=True)

# A disk is delayed only by itself: the harness would wait for it too, if another fault wrote to it.
SLOW_KINDS = {
    "slow_disk": _define_kind(partial(delay_writes, False, False), 6, is_disk_fault=True),
    "stall_disk": _define_kind(partial(delay_writes, True, False), 6, is_disk_fault=True),
    "stall_all_disks": _define_kind(partial(delay_writes, True, True), 2, is_exclusive=True),
    "freeze_etcd": _define_kind(freeze_etcd, 2, is_exclusive=True, needs_namespaces=False),
    "slow_link": _define_kind(slow_link, 6, needs_peers=True),
    "refuse_connections": _define_kind(refuse_connections, 6, needs_peers=True),
    "answer_with_errors": _define_kind(answer_with_errors, 8, needs_peers=True, needs_namespaces=False),
    "cut_off_zone": _define_kind(cut_off_zone, 3, lease_counts=(0, 2), needs_peers=True, is_exclusive=True),
}

_define_stall = partial(_define_kind, weight=1, lease_counts=(3, 4), needs_namespaces=False, is_exclusive=True)

# Not in SLOW_KINDS, whose seeds would then draw other faults.
STALL_KINDS = {
    "stall_grantors": _define_stall(partial(stall_repeatedly, "grantor", (0.6, 3.5)), needs_peers=True),
    "stall_grantors_without_leader": _define_stall(stall_grantors_without_leader, needs_peers=True),
    "stall_controllers": _define_stall(partial(stall_repeatedly, "controller", (0.6, 3.5))),
}
