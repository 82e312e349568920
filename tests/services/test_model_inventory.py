"""After a crash of all nodes, the leader finds the lost models itself, with one call to each store."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

import pytest

from expunge.control.quorum.lease import NO_VERSION
from expunge.control.versions.predictors import MAX_UNREADABLE_SECONDS, PREDICTOR_TIMEOUT_SECONDS
from expunge.errors import UnavailableError
from expunge.protocol import PollSweep
from expunge.services.controller import model_inventory
from expunge.storage.objects.inventory import create_inventory
from tests.services.store.test_buffered_objects import MODEL_KEY, put_model, run_buffering_cluster
from tests.support.control import TICK_SECONDS, ControlDriver, create_version_poll

NODE_COUNT = 48
SHARD_COUNT = 96


class CrashedCluster:
    """A new leader, and predictors that have not finished a sum. Each remaining model is on two stores."""

    def __init__(self, lost_count, stopped_count=0, has_lease=False):
        self.driver = driver = ControlDriver(SHARD_COUNT, NODE_COUNT, node_count=NODE_COUNT, min_voting_share=0.75)
        driver.replace_leader()
        self.nodes, self.call_counts = driver.config.cluster.nodes, Counter()
        self._stored_keys = {node.name: set() for node in self.nodes[stopped_count:]}
        for index, shard in list(enumerate(driver.machine.shards))[lost_count:]:
            for node in (self.nodes[(index + offset) % NODE_COUNT] for offset in (0, NODE_COUNT // 2)):
                self._stored_keys.get(node.name, set()).add(shard.record.model.reference.key)
        driver.run_iteration(*(PollSweep(node, node.name) for node in self.nodes))
        self._has_lease = has_lease
        self.advance_time(PREDICTOR_TIMEOUT_SECONDS)

    def advance_time(self, seconds):
        driver = self.driver
        driver.now += seconds
        for index, node in enumerate(self.nodes):
            poll = create_version_poll(NO_VERSION, node.name, node.name, has_lease=self._has_lease and not index)
            driver.machine.record_serving_poll(poll, driver.now)
        driver.advance_time(0)
        driver.machine.advance_serving(driver.now)

    async def call(self, host, port, request, timeout_seconds):
        """The nodes of a ControlDriver share one address, so each round's calls are identified by their order."""
        name = self.nodes[self.call_counts.total() % NODE_COUNT].name
        self.call_counts[name] += 1
        if name not in self._stored_keys:
            raise UnavailableError("the connection was refused")
        return create_inventory(request, self._stored_keys[name])

    async def inspect_stores(self, monkeypatch):
        """Run `watch_models` on the driver's clock, until its first result."""
        machine, results = self.driver.machine, []
        record_absent_keys = machine.predictors.record_absent_keys

        def record_result(keys, now):
            results.append(keys)
            record_absent_keys(keys, now)
            task.cancel()

        monkeypatch.setattr(model_inventory, "time", SimpleNamespace(monotonic=lambda: self.driver.now))
        monkeypatch.setattr(machine.predictors, "record_absent_keys", record_result)
        task = asyncio.create_task(model_inventory.watch_models(machine, self))
        with contextlib.suppress(asyncio.CancelledError):
            await task
        assert len(results) == 1
        self.advance_time(TICK_SECONDS)

    def is_active_version_loadable(self):
        active = self.driver.machine.activation.list_activatable_snapshots()[0]
        return set(active.iterate_promoted_keys()) <= set().union(*self._stored_keys.values())


@pytest.mark.parametrize("stopped_count", [0, 1])
async def test_lost_models_leave_the_active_version_after_one_call_to_each_store(monkeypatch, stopped_count):
    cluster = CrashedCluster(lost_count=8, stopped_count=stopped_count)
    assert not cluster.is_active_version_loadable()
    await cluster.inspect_stores(monkeypatch)
    assert cluster.call_counts == Counter(node.name for node in cluster.nodes)
    assert cluster.driver.list_dropped_shards() == list(range(8))
    assert cluster.is_active_version_loadable()


async def test_vote_floor_holds_for_a_limited_time_while_all_lost_models_retrain(monkeypatch):
    cluster = CrashedCluster(lost_count=SHARD_COUNT - 1)
    await cluster.inspect_stores(monkeypatch)
    cluster.advance_time(MAX_UNREADABLE_SECONDS - 1)
    assert cluster.driver.list_dropped_shards() == []
    assert len(cluster.driver.list_jobs()) == NODE_COUNT
    cluster.advance_time(1)
    assert cluster.driver.list_dropped_shards() == list(range(SHARD_COUNT - 1))
    assert cluster.is_active_version_loadable()


@pytest.mark.parametrize("options", [{"has_lease": True}, {"stopped_count": NODE_COUNT // 2}], ids=str)
async def test_no_model_is_lost_while_a_predictor_serves_or_half_of_the_stores_do_not_answer(monkeypatch, options):
    cluster = CrashedCluster(lost_count=8, **options)
    await cluster.inspect_stores(monkeypatch)
    assert (cluster.driver.list_dropped_shards(), cluster.driver.list_jobs()) == ([], [])


async def test_model_that_is_only_in_the_memory_of_real_stores_is_present(tmp_path, monkeypatch):
    async with run_buffering_cluster(tmp_path) as cluster:
        await put_model(cluster, 0)
        assert not cluster.list_holders(MODEL_KEY)
        monkeypatch.setattr(model_inventory, "INSPECTION_TIMEOUT_SECONDS", 60)
        keys = {MODEL_KEY, "shard-1/1-model"}
        assert await model_inventory.find_absent_keys(cluster.pool, cluster.nodes, 3, keys) == keys - {MODEL_KEY}
