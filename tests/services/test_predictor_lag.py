"""A predictor that is behind another. Each has its own fakes, and they share the reducers' relays."""

import asyncio
import contextlib
import weakref
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.config import ClusterConfig, EnsembleConfig
from expunge.errors import UnavailableError
from expunge.formats import EARLIER_VERSIONS_KEY
from expunge.models.checksums import compute_voter_checksum
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights
from expunge.services.predictor import ensemble_loader, peer_versions
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.sums.protocol import GetServedVersion
from expunge.services.sums.reducer_client import ReducerClient
from tests.support.fake_serving import FakeControlPlane, create_config, start_predictor
from tests.support.waiting import wait_until_async


class Pair:
    def __init__(self, directory, aggregation="mean_logit", cluster_version=2):
        nodes = tuple(replace(create_config().cluster.nodes[0], name=f"node-{index}") for index in range(2))
        self.config = create_config(
            ensemble=EnsembleConfig(aggregation=aggregation), cluster=ClusterConfig(nodes=nodes)
        )
        self.planes, self._directory = [FakeControlPlane(self.config) for _ in nodes], directory
        self.lagging_plane, self.relays = self.planes[0], self.planes[1].reducers.relays
        for plane in self.planes:
            plane.catalog = create_default_catalog(plane.specification, cluster_version)
            plane.reducers.relays = self.relays
        self.commit_version(dict(enumerate(range(12))))

    def commit_version(self, seeds, is_late=False, is_active=True):
        """With `is_late`, the lagging predictor's reducers never read the new models."""
        for plane in self.planes:
            changes = {index: None if seed is None else plane.create_model(seed) for index, seed in seeds.items()}
            for reference in filter(None, changes.values()):
                weights, specification = decode_weights(plane.objects[reference.key]), plane.specification
                if checksum := compute_voter_checksum(specification, load_model(specification), weights):
                    plane.checksums[reference.key] = checksum
            if is_late and plane is self.lagging_plane:
                plane.map_gates |= {model.key: asyncio.Event() for model in changes.values() if model}
            version = plane.commit_version(changes, is_active)
        return version

    def start_predictor(self, index, **options):
        (directory := self._directory / str(index)).mkdir(exist_ok=True)
        return start_predictor(directory, self.config, self.planes[index], node_index=index, **options)

    @contextlib.asynccontextmanager
    async def start_predictors(self, **options):
        async with self.start_predictor(1) as self.current, self.start_predictor(0, **options) as lagging:
            yield lagging

    async def check_reply(self, running):
        reply = (await running.predict_texts()).parse_json()
        assert reply.get("version") == running.plane.header.version, reply
        assert reply["scores"] == running.plane.compute_scores(["free money"])

    async def request_copy(self):
        """Return the reply of the current predictor, once it is polling."""
        relay = self.relays[self.config.cluster.nodes[1].get_port("reducer")]
        await wait_until_async(lambda: any(not poll.done() for poll in relay._polls))
        return await relay.get_version(GetServedVersion(0, {}))


@pytest.mark.parametrize("aggregation", ["mean_logit", "mean_probability"], ids=["fused", "unfused"])
async def test_lagging_predictor_answers_while_the_metadata_store_elects_a_leader(tmp_path, aggregation):
    pair = Pair(tmp_path, aggregation)
    async with pair.start_predictors(wait_limits=WaitLimits()) as lagging:
        lagging.plane.is_leader_up = lagging.plane.is_store_up = False
        pair.commit_version({0: None})
        await pair.check_reply(lagging)


async def test_predictor_answers_while_only_its_own_sum_is_late(tmp_path):
    pair = Pair(tmp_path)
    async with pair.start_predictors(wait_limits=WaitLimits()) as lagging:
        pair.commit_version({0: 100}, is_late=True)
        await pair.check_reply(lagging)
        assert not lagging.predictor._loader._loaders[0]._running_loads


async def test_predictor_whose_sums_never_arrive_answers_while_versions_keep_coming(tmp_path):
    pair = Pair(tmp_path)
    async with pair.start_predictors() as lagging:
        expected_scores, answered_versions = {}, set()

        async def commit_versions():
            while True:
                version = pair.commit_version({len(expected_scores) % 12: 100 + len(expected_scores)}, is_late=True)
                expected_scores[version] = lagging.plane.compute_scores(["free money"])
                await asyncio.sleep(0.05)

        commits = asyncio.create_task(commit_versions())
        await wait_until_async(lambda: expected_scores)
        while len(answered_versions) < 3:
            min_version = max(expected_scores)
            reply = (await lagging.predict_texts()).parse_json()
            assert reply["version"] >= min_version and reply["scores"] == expected_scores[reply["version"]]
            answered_versions.add(reply["version"])
        commits.cancel()


async def test_node_that_never_answers_does_not_delay_the_next_request_to_another(tmp_path, monkeypatch):
    pair, call_reducer, asked_names = Pair(tmp_path), ReducerClient.call_reducer, []

    async def refuse_or_block(client, node, request):
        if isinstance(request, GetServedVersion):
            asked_names.append(node.name)
            if len(asked_names) == 1:
                await asyncio.Event().wait()
            if len(asked_names) < 5:
                return None
        return await call_reducer(client, node, request)

    monkeypatch.setattr(peer_versions, "FETCH_TIMEOUT_SECONDS", 600)
    async with pair.start_predictors() as lagging:
        monkeypatch.setattr(ReducerClient, "call_reducer", refuse_or_block)
        pair.commit_version({0: 100}, is_late=True)
        await pair.check_reply(lagging)


async def test_version_that_is_promised_during_a_fetch_is_fetched_without_a_delay(tmp_path, monkeypatch):
    pair, call_reducer = Pair(tmp_path), ReducerClient.call_reducer
    has_copy, has_promised = asyncio.Event(), asyncio.Event()

    async def delay_copy(client, node, request):
        reply = await call_reducer(client, node, request)
        if isinstance(request, GetServedVersion) and reply:
            has_copy.set()
            await has_promised.wait()
        return reply

    monkeypatch.setattr(peer_versions, "FETCH_TIMEOUT_SECONDS", 600)
    async with pair.start_predictors(wait_limits=WaitLimits(timeout_seconds=600)) as lagging:
        monkeypatch.setattr(ReducerClient, "call_reducer", delay_copy)
        monkeypatch.setattr(peer_versions, "HEDGE_SECONDS", 600)
        pair.commit_version({0: 100}, is_late=True)
        await has_copy.wait()
        monkeypatch.setattr(peer_versions, "MIN_FETCH_DELAY_SECONDS", 600)
        version, lease = pair.commit_version({1: 101}, is_late=True), lagging.predictor._lease
        lagging.plane.activate_version(version, min_version=version)
        request = asyncio.create_task(pair.check_reply(lagging))
        await wait_until_async(lambda: lease.promised_version == version)
        has_promised.set()
        await wait_until_async(lease.has_kept_promise)
        await request


async def test_starting_predictor_gets_the_active_version_that_the_metadata_store_lacks(tmp_path):
    pair = Pair(tmp_path)
    async with pair.start_predictor(1):
        expected_scores, plane = pair.lagging_plane.compute_scores(["free money"]), pair.lagging_plane
        pair.commit_version({0: None}, is_active=False)
        del plane.values[EARLIER_VERSIONS_KEY]
        plane.is_leader_up = False
        async with pair.start_predictor(0) as running:
            reply = (await running.predict_texts()).parse_json()
            assert (reply["version"], reply["scores"]) == (1, expected_scores)


@pytest.mark.parametrize("fault", ["sum", "pages"])
async def test_wrong_copy_is_not_served(tmp_path, monkeypatch, fault):
    pair, copy_version, wrong_copies = Pair(tmp_path), peer_versions.PeerVersions._copy_version, []
    async with pair.start_predictors() as lagging:
        old_copy = await pair.request_copy()

        async def copy_wrong_version(*arguments):
            if (copy := await copy_version(*arguments)) and len(wrong_copies) < 2:
                wrong_copies.append(copy)
                return (
                    replace(copy, stripes=old_copy.stripes) if fault == "sum" else replace(copy, pages={}, stripes=[])
                )
            return copy

        monkeypatch.setattr(peer_versions.PeerVersions, "_copy_version", copy_wrong_version)
        lagging.plane.is_leader_up = lagging.plane.is_store_up = False
        pair.commit_version({0: 100}, is_late=True)
        await pair.check_reply(lagging)
        assert len(wrong_copies) == 2


async def test_copy_is_not_served_without_the_grantors_and_is_released_with_its_version(tmp_path):
    pair = Pair(tmp_path)
    async with pair.start_predictors() as lagging:
        loader, lease = lagging.predictor._loader, lagging.predictor._lease
        lagging.plane.stopped_grantor_names |= lagging.plane.grantors.keys()
        version = pair.commit_version({0: 100}, is_late=True)
        await wait_until_async(lambda: version in lease.loaded_versions)
        assert (await lagging.predict_texts(min_version=0)).parse_json()["version"] == version - 1
        lagging.plane.stopped_grantor_names.clear()
        await pair.check_reply(lagging)
        copied_ensemble = weakref.ref(loader.promoted.ensemble)
        pair.commit_version({0: None}, is_late=True)
        await pair.check_reply(lagging)
        await wait_until_async(lambda: copied_ensemble() is None)


async def test_copy_is_released_if_its_reply_fails(tmp_path, monkeypatch):
    class Stripes(list):
        """A list itself has no weak references."""

    pair, copies = Pair(tmp_path), []

    async def fail_reply(request):
        raise UnavailableError("the reducer has stopped")

    async def encode_sum():
        copies.append(weakref.ref(stripes := Stripes()))
        return stripes

    async with pair.start_predictor(1) as running:
        await pair.check_reply(running)
        monkeypatch.setattr(running.predictor._loader, "encode_applied_sum", encode_sum)
        monkeypatch.setattr(pair.relays[pair.config.cluster.nodes[1].get_port("reducer")], "forward_reply", fail_reply)
        request = asyncio.create_task(pair.request_copy())
        await wait_until_async(lambda: copies and copies[0]() is None)
        request.cancel()


async def test_predictor_without_a_lease_sends_no_version(tmp_path):
    pair = Pair(tmp_path)
    async with pair.start_predictor(1) as running:
        assert await pair.request_copy()
        running.predictor._lease.release_lease()
        assert await pair.request_copy() is None


async def test_no_version_is_copied_before_the_upgrade_is_finalized(tmp_path):
    pair = Pair(tmp_path, cluster_version=1)
    async with pair.start_predictors(wait_limits=WaitLimits(timeout_seconds=1)) as lagging:
        pair.commit_version({0: 100}, is_late=True)
        assert (await lagging.predict_texts()).status == 503
        assert all(not relay._polls for relay in pair.relays.values())


async def test_abandoned_loads_leave_a_slot_for_the_served_version(tmp_path, monkeypatch):
    monkeypatch.setattr(ensemble_loader.SumLoader, "is_load_cheap", Mock(return_value=False))
    pair = Pair(tmp_path, cluster_version=1)
    async with pair.start_predictor(0) as running:
        for request_count in (2, 3):
            pair.commit_version({index: 100 * request_count + index for index in range(6)}, is_late=True)
            await wait_until_async(lambda count=request_count: len(running.plane.reducers.requests) == count)
        pair.commit_version({index: 400 + index for index in range(6)})
        await pair.check_reply(running)


async def test_announcement_of_a_new_group_cancels_the_load_of_the_last(tmp_path, monkeypatch):
    monkeypatch.setattr(ensemble_loader, "MIN_REPLACING_MODEL_COUNT", 6)
    async with Pair(tmp_path).start_predictor(0) as running:
        plane = running.plane
        first_group, last_group = ([plane.create_model(seed + index) for index in range(6)] for seed in (100, 200))
        plane.map_gates[first_group[0].key] = asyncio.Event()
        plane.announce_models(first_group)
        await wait_until_async(lambda: len(plane.reducers.requests) == 2)
        prefetch_number = plane.announce_models(last_group)
        await wait_until_async(lambda: plane.loaded_prefetch_number == prefetch_number)
        assert not running.predictor._loader._loaders[0]._ensembles.list_running_keys()
