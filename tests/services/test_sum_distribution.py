"""Sums and changed models between real reducers and sum loaders, in several rows of nodes, in simulated time.

`load_version` compares every node's accumulators with a sum that it computes by itself.
"""

import asyncio
import functools
import random

import pyarrow as pa
import pytest

from benchmarks.harness.simulated_network import SimulatedLoop
from benchmarks.harness.simulated_reducers import SLOW_BYTES_PER_SECOND, Models, SimulatedCluster
from expunge.config import Config, EnsembleConfig, ModelConfig
from expunge.control.replicas import get_layout
from expunge.errors import OverloadedError, UnreadableModelsError
from expunge.services.predictor import sum_loader
from expunge.services.reducer import partial_sums, server
from expunge.services.reducer.known_voters import MAX_WAIT_SECONDS, KnownVoters
from expunge.services.sums import reducer_client, stripes
from expunge.services.sums.protocol import UnknownVotersError, VoterDelta

SHARD_COUNT = 40
# Three rows of four, and a node that has no column.
NODE_COUNT = 13
BYTES_PER_SECOND = 45e6


@pytest.fixture(autouse=True)
def shorten_rows(monkeypatch):
    monkeypatch.setattr(reducer_client, "MAX_STRIPE_COUNT", 4)
    monkeypatch.setattr("expunge.services.reducer.sum_service.MAX_STRIPE_COUNT", 4)


@pytest.fixture
def models():
    model = ModelConfig("benchmarks.harness.large_model:LargeLinearModel", options={"megabytes": 0.07})
    config = Config(ensemble=EnsembleConfig(SHARD_COUNT, aggregation="mean_logit"), model=model)
    tables = [pa.table({"text": [str(index)], "label": [1]}) for index in range(5)]
    return Models(config, tables, seed=1)


def run_in_simulated_time(test):
    @functools.wraps(test)
    def run_test(*arguments, **fixtures):
        with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
            runner.get_loop().is_cpu_simulated = False
            runner.run(asyncio.wait_for(test(*arguments, **fixtures), 600))

    return run_test


async def start_cluster(models, node_count=NODE_COUNT):
    cluster = SimulatedCluster(models, node_count, BYTES_PER_SECOND)
    await cluster.load_version()
    return cluster


@run_in_simulated_time
async def test_busiest_node_sends_a_fenced_model_twice_at_any_node_count(models):
    for node_count in (4, 16, 40):
        cluster = await start_cluster(models, node_count)
        model_bytes = cluster.voters[3].reference.size
        cluster.change_voters([3], [])
        costs = await cluster.load_version()
        assert costs["max_sent_mb"] * 1e6 < 2.6 * model_bytes
        assert costs["max_calls"] == 4


@run_in_simulated_time
async def test_only_the_first_caller_of_a_reducer_that_lacks_the_voters_must_send_them(models):
    voters, known_voters = frozenset([models.create_voter(0)]), KnownVoters()
    name = VoterDelta(KnownVoters().resolve_delta(VoterDelta(added=voters)).digest)
    first_call, second_call = (asyncio.create_task(known_voters.wait_for_voters(name)) for _ in range(2))
    with pytest.raises(UnknownVotersError):
        await first_call
    await asyncio.sleep(MAX_WAIT_SECONDS)
    known_voters.resolve_delta(VoterDelta(added=voters))
    assert (await second_call).voters == voters


@run_in_simulated_time
async def test_whole_sum_costs_calls_to_one_row_and_one_column(models):
    cluster = await start_cluster(models, 24)
    cluster.change_voters([], list(range(SHARD_COUNT)))
    # Three owners, three relays, and either five rows or the root.
    assert (await cluster.load_version())["max_calls"] == 11


@pytest.mark.parametrize("faulty_index", range(NODE_COUNT))
@run_in_simulated_time
async def test_dead_node_delays_each_kind_of_version_once(models, faulty_index):
    cluster = await start_cluster(models)
    cluster.network.nodes[f"node-{faulty_index}"].is_dead = True
    for dropped_indexes, retrained_indexes, max_ms in [([3], [], 200), ([], range(20), 1500), ([], range(20), 100)]:
        cluster.change_voters(dropped_indexes, list(retrained_indexes))
        assert (await cluster.load_version())["last_node_ms"] < max_ms


@pytest.mark.parametrize("node_count", [9, NODE_COUNT, 17])
@run_in_simulated_time
async def test_sums_continue_without_a_zone(models, node_count):
    cluster = await start_cluster(models, node_count)
    for node in cluster.nodes:
        cluster.network.nodes[node.host].is_dead = node.zone == "zone-0"
    for dropped_indexes, retrained_indexes in [([3], []), ([], range(20)), ([4], [5])]:
        cluster.change_voters(dropped_indexes, list(retrained_indexes))
        assert (await cluster.load_version())["last_node_ms"] < 2500


@run_in_simulated_time
async def test_slow_link_does_not_delay_the_fence_of_its_own_model(models):
    cluster = await start_cluster(models)
    owner_name = get_layout(cluster.nodes).rank_nodes("shard-3")[0]
    cluster.network.nodes[owner_name].bytes_per_second = SLOW_BYTES_PER_SECOND / 100
    cluster.change_voters([3], [])
    assert (await cluster.load_version())["last_node_ms"] < 200


@run_in_simulated_time
async def test_fence_of_a_lost_model_falls_back_to_the_whole_sum(models):
    cluster = await start_cluster(models)
    cluster.lost_keys.add(cluster.voters[3].reference.key)
    for reducer in cluster.reducers.values():
        reducer._models.drop_idle_models(0)
    cluster.change_voters([3], [])
    assert (await cluster.load_version())["max_calls"] > 4


def delay_method(monkeypatch, name, delay_seconds):
    """Return the set of the tasks that are within the delay."""
    method, waiting_tasks = getattr(sum_loader.SumLoader, name), set()

    async def call_late(*arguments):
        waiting_tasks.add(task := asyncio.current_task())
        try:
            await asyncio.sleep(delay_seconds)
        finally:
            waiting_tasks.remove(task)
        return await method(*arguments)

    monkeypatch.setattr(sum_loader.SumLoader, name, call_late)
    return waiting_tasks


@run_in_simulated_time
async def test_late_changed_model_is_used_while_the_whole_sum_is_slower(models, monkeypatch):
    cluster = await start_cluster(models)
    delay_method(monkeypatch, "_fetch_model", 1.5 * sum_loader.CHANGE_TIMEOUT_SECONDS)
    sum_tasks = delay_method(monkeypatch, "_load_whole_sum", 10)
    cluster.change_voters([3], [])
    await asyncio.wait_for(cluster.load_version(), 3 * sum_loader.CHANGE_TIMEOUT_SECONDS)
    assert not sum_tasks


@run_in_simulated_time
async def test_whole_sum_overtakes_and_cancels_a_late_changed_model(models, monkeypatch):
    cluster = await start_cluster(models)
    fetch_tasks = delay_method(monkeypatch, "_fetch_model", 10)
    cluster.change_voters([3], [])
    await asyncio.wait_for(cluster.load_version(), 2 * sum_loader.CHANGE_TIMEOUT_SECONDS)
    assert not fetch_tasks


@pytest.mark.parametrize("is_large", [False, True])
@run_in_simulated_time
async def test_changed_model_is_fetched_beside_the_whole_sum_unless_that_is_large(models, monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr(sum_loader, "MAX_COPIED_SUM_BYTES", 0)
    cluster = await start_cluster(models)
    fetch_tasks, sum_tasks = (delay_method(monkeypatch, name, 10) for name in ("_fetch_model", "_load_whole_sum"))
    cluster.change_voters([3], [])
    load = asyncio.create_task(cluster.load_version())
    await asyncio.sleep(5)
    assert (len(sum_tasks), len(fetch_tasks)) == (NODE_COUNT, 0 if is_large else NODE_COUNT)
    await load


@run_in_simulated_time
async def test_late_changed_model_is_awaited_for_a_limited_time_if_the_whole_sum_is_refused(models, monkeypatch):
    cluster = await start_cluster(models)
    for loader in cluster.loaders.values():
        loader._whole_sums.max_running_count = 0
    delay_method(monkeypatch, "_fetch_model", 2)
    cluster.change_voters([3], [])
    await cluster.load_version()
    delay_method(monkeypatch, "_fetch_model", 2)
    cluster.change_voters([4], [])
    with pytest.raises(OverloadedError):
        await loader.load_ensemble(cluster.voters)


@pytest.mark.parametrize("retrained_count", [2, 20])
@run_in_simulated_time
async def test_lost_models_are_named_through_rows_and_roots(models, retrained_count):
    cluster = await start_cluster(models)
    cluster.change_voters([], list(range(retrained_count)))
    cluster.lost_keys = {cluster.voters[index].reference.key for index in (0, 1)}
    loads = (loader.load_ensemble(cluster.voters) for loader in cluster.loaders.values())
    for error in await asyncio.gather(*loads, return_exceptions=True):
        assert isinstance(error, UnreadableModelsError)
        assert error.list_keys() == sorted(cluster.lost_keys)
    cluster.change_voters([0, 1], [])
    await cluster.load_version()


@pytest.mark.parametrize("has_large_model", [False, True], ids=["small", "large"])
@pytest.mark.parametrize("seed", range(3))
@run_in_simulated_time
async def test_sums_are_exact_while_nodes_fail_and_disagree_about_members(models, monkeypatch, has_large_model, seed):
    if has_large_model:
        monkeypatch.setattr(stripes, "MAX_PART_BYTES", 50_000)
        monkeypatch.setattr(sum_loader, "MAX_COPIED_SUM_BYTES", 0)
        monkeypatch.setattr(models.fusion, "keeps_accumulators", False, raising=False)
        monkeypatch.setattr(server, "MAX_CACHED_MODEL_BYTES", 0)
        monkeypatch.setattr(partial_sums, "MAX_SUM_BYTES", 0)
        monkeypatch.setattr(partial_sums, "MAX_BATCH_BYTES", 0)
    cluster, generator = await start_cluster(models), random.Random(seed)
    for _ in range(8):
        for node in cluster.network.nodes.values():
            node.is_dead = False
        generator.choice(list(cluster.network.nodes.values())).is_dead = True
        members = generator.sample(cluster.nodes, generator.choice([7, NODE_COUNT - 1, NODE_COUNT]))
        generator.choice(list(cluster.reducers.values()))._reducers.set_nodes(members)
        indexes = generator.sample(range(SHARD_COUNT), generator.choice([1, 2, 15]))
        cluster.change_voters(indexes[:1], indexes[1:])
        await cluster.load_version()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/sums-wait-for-slow-link.md")
@run_in_simulated_time
async def test_slow_link_delays_only_the_first_whole_sums_of_the_other_nodes(models):
    cluster = await start_cluster(models)
    cluster.network.nodes["node-0"].bytes_per_second = SLOW_BYTES_PER_SECOND / 10
    for _ in range(5):
        cluster.change_voters([], list(range(SHARD_COUNT)))
        costs = await cluster.load_version()
    # It is 7 ms without the slow link.
    assert costs["last_node_ms"] < 100
