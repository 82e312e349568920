"""A predictor of a fused ensemble, against fakes of the leader and a reducer."""

import asyncio
import random

import pytest

from expunge.errors import UnavailableError
from expunge.models.checksums import compute_checksum
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import decode_weights
from expunge.services.predictor.sum_loader import SumLoader
from expunge.services.sums.protocol import ProbeReducer, ReadModel
from expunge.services.sums.voter_sums import VoterSum, encode_sum
from tests.support.fake_serving import FakeControlPlane, create_config, start_predictor
from tests.support.waiting import wait_until_async


class FakeReducer:
    def __init__(self, plane):
        self.requests = []
        self.may_answer = asyncio.Event()
        self.may_answer.set()
        self.is_up, self.is_corrupting = True, False
        self._plane = plane

    async def call(self, host, port, request, timeout_seconds):
        if not self.is_up:
            raise UnavailableError("the reducer is down")
        if isinstance(request, ProbeReducer):
            return None
        if isinstance(request, ReadModel):
            return await self._plane.map(request.reference)
        self.requests.append(request)
        await self.may_answer.wait()
        weights = [decode_weights(self._plane.objects[voter.reference.key]) for voter in request.voters]
        accumulators = create_ensemble(self._plane.specification).replace_voters(dict(enumerate(weights))).accumulators
        checksum = compute_checksum(accumulators)
        accumulators["bias"] += self.is_corrupting << 32
        return encode_sum(VoterSum(request.voters, accumulators, checksum))


@pytest.fixture
def plane(monkeypatch):
    monkeypatch.setattr("expunge.services.predictor.sum_loader.DIRECT_HEDGE_SECONDS", 60)
    monkeypatch.setattr("expunge.services.sums.peers.LEVEL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr("expunge.services.predictor.sum_loader.MAX_REDUCER_OUTAGE_SECONDS", 0.1)
    plane = FakeControlPlane(create_config())
    plane.stores = FakeReducer(plane)
    plane.commit_version({index: plane.create_model(index) for index in range(12)})
    return plane


async def check_version(running, changes):
    version = running.plane.commit_version(changes)
    await wait_until_async(lambda: running.plane.confirmed_version == version)
    reply = (await running.predict_texts(min_version=version)).parse_json()
    assert reply["scores"] == running.plane.compute_scores(["free money"])
    assert reply["voting_shards"] == len(running.plane.voters)


async def test_start_and_each_announced_group_take_one_sum_and_no_model(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        models = [plane.create_model(100 + index) for index in range(6)]
        prefetch_number = plane.announce_models(models)
        await wait_until_async(lambda: plane.loaded_prefetch_number == prefetch_number)
        await check_version(running, dict(enumerate(models)))
        assert (len(plane.stores.requests), plane.mapped_keys) == (2, [])


async def test_fence_overtakes_an_announced_sum_and_is_then_subtracted_from_it(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        plane.stores.may_answer.clear()
        models = [plane.create_model(100 + index) for index in range(6)]
        prefetch_number = plane.announce_models(models)
        await wait_until_async(lambda: len(plane.stores.requests) == 2)
        await check_version(running, {9: None})
        plane.stores.may_answer.set()
        await wait_until_async(lambda: plane.loaded_prefetch_number == prefetch_number)
        await check_version(running, dict(enumerate(models)))
        assert len(plane.stores.requests) == 2


async def test_fence_of_a_model_that_is_already_swept_takes_a_sum(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        del plane.objects[plane.voters[3].key]
        await check_version(running, {3: None})


@pytest.mark.parametrize("is_store_up", [False, True], ids=["down", "corrupting"])
async def test_predictor_sums_the_models_itself_if_no_reducer_returns_the_right_sum(tmp_path, plane, is_store_up):
    plane.stores.is_up, plane.stores.is_corrupting = is_store_up, True
    async with start_predictor(tmp_path, plane=plane) as running:
        await check_version(running, {index: plane.create_model(100 + index) for index in range(5)})


async def test_scores_match_their_version_while_loads_finish_in_any_order(tmp_path, plane, monkeypatch):
    monkeypatch.setattr("expunge.services.predictor.sum_loader.MAX_VERSION_WAIT_SECONDS", 0.005)
    generator, loop = random.Random(7), asyncio.get_running_loop()
    async with start_predictor(tmp_path, plane=plane) as running:
        expected_scores, seen_version = {1: plane.compute_scores(["free money"])}, 1
        for step in range(1, 40):
            indexes = generator.sample(range(1, 16), generator.randint(1, 4))
            changes = {i: plane.create_model(100 * step + i) if generator.random() < 0.6 else None for i in indexes}
            for model in filter(None, changes.values()):
                plane.map_gates[model.key] = asyncio.Event()
                loop.call_later(generator.random() * 0.1, plane.map_gates[model.key].set)
            version = plane.commit_version(changes)
            expected_scores[version] = plane.compute_scores(["free money"])
            reply = (await running.predict_texts(min_version=0)).parse_json()
            assert reply["version"] >= seen_version
            seen_version = reply["version"]
            assert reply["scores"] == expected_scores[seen_version]
        await check_version(running, {0: None})


async def test_small_announcement_is_loaded_beside_an_earlier_group(tmp_path, plane, monkeypatch):
    loaded_voter_counts, prefetch_sum = [], SumLoader._prefetch_sum

    async def record_prefetch(loader, voters):
        await prefetch_sum(loader, voters)
        loaded_voter_counts.append(len(voters))

    monkeypatch.setattr(SumLoader, "_prefetch_sum", record_prefetch)
    async with start_predictor(tmp_path, plane=plane) as running:
        plane.stores.may_answer.clear()
        models = [plane.create_model(100 + index) for index in range(7)]
        plane.announce_models(models[:6])
        await wait_until_async(lambda: len(plane.stores.requests) == 2)
        plane.announce_models(models)
        await wait_until_async(lambda: loaded_voter_counts)
        del plane.objects[plane.voters[6].key]
        await check_version(running, {6: models[6]})


@pytest.mark.parametrize("is_intact", [True, False])
async def test_fence_uses_the_file_on_its_own_node_only_if_that_is_intact(tmp_path, plane, is_intact):
    key = plane.voters[3].key
    (tmp_path / "objects" / key).parent.mkdir(parents=True)
    (tmp_path / "objects" / key).write_bytes(plane.objects[key] if is_intact else plane.objects[key][:-1] + b"\x55")
    async with start_predictor(tmp_path, plane=plane) as running:
        await check_version(running, {3: None})
        assert plane.mapped_keys == ([] if is_intact else [key])
