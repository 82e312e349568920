"""An owner adds the models that trainers report to its partial sum before a version names them."""

import asyncio
from unittest.mock import Mock

from benchmarks.harness.simulated_reducers import Models, SimulatedCluster
from expunge.config import Config, EnsembleConfig
from expunge.files.synthetic import SyntheticData
from expunge.services.reducer import early_sums
from expunge.services.reducer.partial_sums import PartialSums
from expunge.services.sums.protocol import PrefetchModel
from tests.services.test_sum_distribution import BYTES_PER_SECOND, run_in_simulated_time

NODE_COUNT, SHARD_COUNT = 2, 100


async def start_cluster():
    tables = map(SyntheticData(0.001, 0).generate_chunk, range(3))
    models = Models(Config(ensemble=EnsembleConfig(SHARD_COUNT)), tables, seed=1)
    await (cluster := SimulatedCluster(models, NODE_COUNT, BYTES_PER_SECOND)).load_version()
    return cluster, models


async def report_models(cluster, voters):
    for voter in voters:
        await cluster.reducers["node-0"]._prefetch_model(PrefetchModel(voter))
        await asyncio.sleep(0.01)


def list_cached_sums(cluster):
    services = (reducer._services.results[0] for reducer in cluster.reducers.values())
    return [key for service in services for key in service._partial_sums.cache.results]


@run_in_simulated_time
async def test_last_sum_of_a_wave_adds_few_models(monkeypatch):
    cluster, _ = await start_cluster()
    cluster.change_voters([], list(range(SHARD_COUNT)))
    await report_models(cluster, cluster.voters.values())
    assert len(list_cached_sums(cluster)) <= 2 * NODE_COUNT
    add_models = Mock(wraps=PartialSums._add_models)
    monkeypatch.setattr(PartialSums, "_add_models", lambda *arguments: add_models(*arguments))
    await cluster.load_version()
    model_count = sum(len(call.args[2]) for call in add_models.call_args_list)
    assert model_count < 2 * early_sums.MIN_NEW_MODEL_COUNT * NODE_COUNT


@run_in_simulated_time
async def test_reported_models_that_are_discarded_or_lost_change_no_sum():
    cluster, models = await start_cluster()
    discarded_voters = [models.create_voter(index) for index in range(30)]
    cluster.lost_keys.add(discarded_voters[0].reference.key)
    await report_models(cluster, discarded_voters)
    cluster.change_voters([5], list(range(20, SHARD_COUNT)))
    await report_models(cluster, cluster.voters.values())
    await cluster.load_version()


@run_in_simulated_time
async def test_no_early_sum_keeps_the_models_of_an_old_request(monkeypatch):
    cluster, models = await start_cluster()
    monkeypatch.setattr(early_sums, "MAX_AGE_SECONDS", 0)
    await report_models(cluster, map(models.create_voter, range(50)))
    assert len(list_cached_sums(cluster)) == NODE_COUNT
