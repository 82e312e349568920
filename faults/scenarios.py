"""Scripted event orders for the first erasure of a run. Random faults produce each of them only by chance."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from faults.checks.health import HealthEvidence
from faults.cluster import Cluster, Node
from faults.history import PredictCall
from faults.injection import drop_packets, freeze_processes, isolate_from_peers, match_source
from faults.layouts import SECOND_LAYOUT_PREFIX, create_ensemble_config
from faults.scripted_erasure import ScriptedErasure

DEFAULT_LEASE_SECONDS = 2


def _has_scores(call: PredictCall) -> bool:
    return call.status == 200


def _has_reply(call: PredictCall) -> bool:
    return call.status != 0


def _freeze_trainers(nodes: Sequence[Node]) -> AbstractAsyncContextManager[object]:
    return freeze_processes([process for node in nodes for process in node.list_processes("trainer")])


async def predict_before_retraining(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """Every predictor answers after the acknowledgment, while all trainers are frozen."""
    async with _freeze_trainers(cluster.nodes):
        await erasure.submit_request()
        await erasure.wait_for_state("acknowledged")
        for node_index in range(len(cluster.nodes)):
            await erasure.predict_until(_has_scores, node_index)


async def query_archived_erasure(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """A gateway is asked for the erasure after the leader has moved it to the ledger."""
    await erasure.submit_request()
    await erasure.wait_for_state("purged")
    await cluster.wait_until_archived(erasure.id)
    await erasure.wait_for_state("purged")


async def predict_on_isolated_node(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """The last node misses the new version. It is asked with and without a token, and after the acknowledgment."""
    old_version = (await erasure.predict_until(_has_scores, -1)).version
    async with isolate_from_peers(cluster, cluster.nodes[-1]):
        await erasure.submit_request()
        new_version = (await erasure.predict_until(lambda call: call.version > old_version, 0)).version
        await asyncio.gather(*(erasure.predict_until(_has_reply, -1, token) for token in (None, new_version)))
        await erasure.wait_for_state("acknowledged")
        await erasure.predict_until(_has_reply, -1, 0)


async def predict_from_second_layout(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """The erasure is retrained in a promoted ensemble whose shard indexes are not those of the ledger."""
    name = SECOND_LAYOUT_PREFIX
    await erasure.sdk.create_ensemble(name, create_ensemble_config(cluster.config, name))
    await erasure.sdk.wait_until_built(name)
    await erasure.sdk.promote_ensemble(name)
    await erasure.submit_request()
    await erasure.wait_for_state("retrained")
    await erasure.predict_until(_has_scores, 0)


async def erase_with_unreachable_leader(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """No peer can connect to the leader's machine, whose own connections work, until the erasure is acknowledged."""
    leader_name = (await erasure.sdk.get_status()).leader_node
    (leader,) = (node for node in cluster.nodes if node.name == leader_name)
    matches = [match_source(node, leader) for node in cluster.nodes if node is not leader]
    async with drop_packets(leader, {leader_name: matches}):
        await erasure.submit_request()
        await erasure.wait_for_state("acknowledged")


async def erase_wave_after_corrections(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """The pipelined jobs of a wave also apply corrections. Only workers run them, so every read is remote."""
    await cluster.wait_until_ready()  # It starts the workers.
    worker_processes = [process for worker in cluster.workers for process in worker.list_processes()]
    async with _freeze_trainers(cluster.nodes):
        user_count = 2 * cluster.config.ensemble.shard_count
        await erasure.retrain_corrected_wave(user_count, lambda: freeze_processes(worker_processes))


async def send_requests_with_frozen_predictor(cluster: Cluster, erasure: ScriptedErasure) -> None:
    """One node fails its predictions until that rules out `healthy`, and then the other requests rule out `down`."""

    def has_evidence() -> bool:
        evidence = HealthEvidence(erasure.history, cluster.config)
        detection_time = min((item.replies[0].sent_at for item in evidence.list_failure_periods()), default=math.inf)
        return any(item.start_time >= detection_time for item in evidence.list_success_periods())

    await erasure.submit_request()
    await erasure.wait_for_state("acknowledged")
    async with freeze_processes(cluster.nodes[-1].list_processes("predictor")), asyncio.TaskGroup() as tasks:
        requests = tasks.create_task(erasure.repeat_requests())
        while not has_evidence():
            await asyncio.sleep(1)
        requests.cancel()


class Scenario(NamedTuple):
    run: Callable[[Cluster, ScriptedErasure], Awaitable[None]]
    min_node_count: int = 1
    lease_seconds: float = DEFAULT_LEASE_SECONDS
    needs_namespaces: bool = False
    has_ensembles: bool = False
    min_worker_count: int = 0
    min_shard_count: int = 1
    has_paced_training: bool = True


SCENARIOS = {
    "second_layout": Scenario(predict_from_second_layout, has_ensembles=True),
    "frozen_trainers": Scenario(predict_before_retraining),
    "frozen_predictor": Scenario(send_requests_with_frozen_predictor, min_node_count=3),
    "archived_erasure": Scenario(query_archived_erasure),
    "unreachable_leader": Scenario(erase_with_unreachable_leader, min_node_count=3, needs_namespaces=True),
    "corrected_wave": Scenario(
        erase_wave_after_corrections, min_worker_count=1, min_shard_count=64, has_paced_training=False
    ),
    # A fourth node holds no leader and no ledger, and its lease outlasts every step but the acknowledgment.
    "isolated_predictor": Scenario(predict_on_isolated_node, min_node_count=4, lease_seconds=30, needs_namespaces=True),
}
