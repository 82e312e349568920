"""A substitute reads an owner's models only if the owner cannot sum them. All calls take simulated time."""

import asyncio
from collections import Counter

import pytest

from benchmarks.harness.simulated_reducers import Models, SimulatedCluster
from expunge.config import Config, EnsembleConfig
from expunge.errors import ObjectUnavailableError, UnreadableModelsError
from expunge.files.synthetic import SyntheticData
from expunge.services import model_reads
from expunge.services.reducer import partial_sums, substitute
from expunge.storage.objects.client import ObjectLostError
from tests.services.test_sum_distribution import BYTES_PER_SECOND, run_in_simulated_time

NODE_COUNT, SHARD_COUNT = 6, 60


@pytest.fixture
def models(monkeypatch):
    monkeypatch.setattr(partial_sums, "MIN_COLD_VOTER_COUNT", 2)
    return Models(Config(ensemble=EnsembleConfig(SHARD_COUNT)), [SyntheticData(0.001, 0).generate_chunk(0)], seed=1)


def create_cluster(models, interceptor):
    """Return the cluster, and its reads by key. Each read first awaits `interceptor(node_name, key)`."""
    cluster, read_counts = SimulatedCluster(models, NODE_COUNT, 100 * BYTES_PER_SECOND), Counter()
    for name, reducer in cluster.reducers.items():

        async def read_model(reference, name=name, read=reducer._models._read_model):
            read_counts[reference.key] += 1
            await interceptor(name, reference.key)
            return await read(reference)

        reducer._models._read_model = read_model
    return cluster, read_counts


@run_in_simulated_time
async def test_owner_that_is_late_after_a_start_reads_its_models_alone(models, monkeypatch):
    monkeypatch.setattr(model_reads, "MAX_CONCURRENT_READ_COUNT", SHARD_COUNT)
    cluster, read_counts = create_cluster(models, lambda name, _: asyncio.sleep(2.8 if name == "node-2" else 1))
    costs = await cluster.load_version()
    assert costs["last_node_ms"] > 2800
    assert set(read_counts.values()) == {1}


@run_in_simulated_time
async def test_owner_that_never_answers_is_replaced_after_a_start(models):
    cluster, _ = create_cluster(models, lambda name, _: asyncio.sleep(500 if name == "node-2" else 1))
    assert (await cluster.load_version())["last_node_ms"] < 1000 * (2 * substitute.OWNER_TO_OWN_TIME_RATIO + 4)


@pytest.mark.parametrize(("error_type", "max_read_count"), [(ObjectLostError, 1), (ObjectUnavailableError, 30)])
@run_in_simulated_time
async def test_lost_model_makes_no_substitute_read_the_others(models, monkeypatch, error_type, max_read_count):
    monkeypatch.setattr(model_reads, "RETRY_TO_SEARCH_TIME_RATIO", 1e9)
    monkeypatch.setattr(model_reads, "MAX_RETRY_DELAY_SECONDS", 600)

    async def fail_lost_read(_, key):
        await asyncio.sleep(0.01)
        if key == lost_key:
            raise error_type(key)

    cluster, read_counts = create_cluster(models, fail_lost_read)
    lost_key = cluster.voters[0].reference.key
    for _ in range(2):
        with pytest.raises(UnreadableModelsError) as error:
            await cluster.loaders["node-0"].load_ensemble(cluster.voters)
        assert error.value.list_keys() == [lost_key]
    assert read_counts.pop(lost_key) <= max_read_count
    assert set(read_counts.values()) == {1}


@run_in_simulated_time
async def test_model_that_only_its_owner_cannot_read_is_summed(models):
    async def fail_read(name, key):
        if name == "node-2":
            raise ObjectUnavailableError(key)

    await create_cluster(models, fail_read)[0].load_version()
