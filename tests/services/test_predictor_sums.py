"""A predictor of a fused ensemble, against fakes of the leader and a reducer."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from expunge.config import ClusterConfig, EnsembleConfig
from expunge.errors import UnavailableError
from expunge.protocol import PollVersion
from expunge.services.predictor import sum_loader
from expunge.services.reducer.known_voters import KnownVoters
from tests.support.fake_serving import FakeControlPlane, create_config, start_predictor
from tests.support.waiting import wait_until_async


@pytest.fixture
def plane():
    plane = FakeControlPlane(create_config())
    plane.commit_version({index: plane.create_model(index) for index in range(12)})
    return plane


async def check_version(running, changes):
    version = running.plane.commit_version(changes)
    await wait_until_async(lambda: running.plane.confirmed_version == version)
    reply = (await running.predict_texts(min_version=version)).parse_json()
    assert reply["scores"] == running.plane.compute_scores(["free money"])
    assert reply["voting_shards"] == len(running.plane.voters)


async def test_start_and_each_announced_group_take_one_sum(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        models = [plane.create_model(100 + index) for index in range(6)]
        prefetch_number = plane.announce_models(models)
        await wait_until_async(lambda: plane.loaded_prefetch_number == prefetch_number)
        await check_version(running, dict(enumerate(models)))
        assert len(plane.reducers.requests) == 2


async def test_fence_overtakes_an_announced_sum(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        models = [plane.create_model(100 + index) for index in range(6)]
        gate = plane.map_gates[models[0].key] = asyncio.Event()
        plane.announce_models(models)
        await wait_until_async(lambda: len(plane.reducers.requests) == 2)
        await check_version(running, {9: None})
        gate.set()
        await check_version(running, dict(enumerate(models)))


async def test_fence_does_not_need_the_fenced_model(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        del plane.objects[plane.voters[3].key]
        await check_version(running, {3: None})


async def test_fence_whose_model_fails_once_does_not_report_an_unrelated_lost_model(tmp_path, plane, monkeypatch):
    fetch_model, errors = sum_loader.SumLoader._fetch_model, [UnavailableError("no reducer answers")]

    async def fail_once(*arguments):
        if errors:
            raise errors.pop()
        return await fetch_model(*arguments)

    async with start_predictor(tmp_path, plane=plane) as running:
        monkeypatch.setattr(sum_loader.SumLoader, "_fetch_model", fail_once)
        del plane.objects[plane.voters[0].key]
        version = plane.commit_version({3: None})
        await wait_until_async(lambda: plane.confirmed_version == version)
        assert (await running.predict_texts()).parse_json()["voting_shards"] == 11
        assert not errors and not any(poll.unreadable_keys for poll in plane.list_requests(PollVersion))


async def test_wrong_sum_is_replaced_by_that_of_another_reducer(tmp_path, plane):
    (node,) = create_config().cluster.nodes
    config = create_config(cluster=ClusterConfig(nodes=(node, replace(node, name="other", host="other"))))
    plane.reducers.corrupt_hosts.add(node.host)
    async with start_predictor(tmp_path, config, plane) as running:
        await check_version(running, {3: None})


async def test_fence_avoids_a_reducer_that_answers_only_pings(tmp_path, plane):
    (node,) = create_config().cluster.nodes
    config = create_config(cluster=ClusterConfig(nodes=(node, replace(node, name="other", host="other"))))
    async with start_predictor(tmp_path, config, plane) as running:
        sum_count = len(plane.reducers.requests)
        plane.reducers.isolated_hosts.add(node.host)
        await check_version(running, {3: None})
        assert len(plane.reducers.requests) == sum_count


@pytest.mark.parametrize("aggregation", ["mean_logit", "mean_probability"], ids=["fused", "unfused"])
async def test_all_unreadable_models_are_reported_until_a_version_without_them_loads(tmp_path, aggregation):
    async with start_predictor(tmp_path, create_config(ensemble=EnsembleConfig(aggregation=aggregation))) as running:
        plane, loader = running.plane, running.predictor._loader
        models = {index: plane.create_model(100 + index) for index in range(4)}
        lost_keys = (models[1].key, models[2].key)
        for key in lost_keys:
            del plane.objects[key]
        plane.commit_version(models)
        await wait_until_async(lambda: loader.unreadable_keys == lost_keys)
        await check_version(running, {1: None, 2: None})
        assert loader.unreadable_keys == ()


async def test_scores_match_their_version_while_loads_finish_in_any_order(tmp_path, plane):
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


async def test_small_announcement_is_loaded_beside_an_earlier_group(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane):
        models = [plane.create_model(100 + index) for index in range(7)]
        plane.map_gates[models[0].key] = asyncio.Event()
        plane.announce_models(models[:6])
        await wait_until_async(lambda: len(plane.reducers.requests) == 2)
        plane.announce_models(models)
        await wait_until_async(lambda: models[6].key in plane.mapped_keys)
        del plane.objects[models[6].key]
        version = plane.commit_version({6: models[6]})
        await wait_until_async(lambda: plane.confirmed_version == version)


async def test_fence_and_retrained_model_take_no_sum(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        await check_version(running, {3: None})
        await check_version(running, {3: plane.create_model(103), 4: plane.create_model(104)})
        assert len(plane.reducers.requests) == 1


async def test_group_is_named_by_its_changes_until_the_reducer_restarts(tmp_path, plane):
    plane.commit_version({index: plane.create_model(index) for index in range(12, 16)})
    async with start_predictor(tmp_path, plane=plane) as running:
        await check_version(running, {index: plane.create_model(100 + index) for index in range(5)})
        plane.reducers.known_voters = KnownVoters()
        await check_version(running, {index: plane.create_model(200 + index) for index in range(5)})
        assert [len(request.voters.added) for request in plane.reducers.requests] == [16, 5, 5, 16]


async def test_fence_overtakes_superseded_versions_and_cancels_their_loads(tmp_path, plane):
    async with start_predictor(tmp_path, plane=plane) as running:
        served_voters, loader = dict(plane.voters), running.predictor._loader._loaders[0]
        for request_count in (2, 3):
            changes = {index: plane.create_model(100 * request_count + index) for index in range(6)}
            plane.map_gates[changes[0].key] = asyncio.Event()
            plane.commit_version(changes, is_active=False)
            await wait_until_async(lambda count=request_count: len(plane.reducers.requests) == count)
        await check_version(running, served_voters | {9: None})
        assert not loader._running_loads


async def test_fence_of_a_group_in_progress_starts_no_second_sum(tmp_path, plane, monkeypatch):
    monkeypatch.setattr(sum_loader, "CHANGE_TIMEOUT_SECONDS", 600)
    async with start_predictor(tmp_path, plane=plane) as running:
        changes = {index: plane.create_model(100 + index) for index in range(6)}
        gate = plane.map_gates[changes[0].key] = asyncio.Event()
        plane.commit_version(changes, is_active=False)
        await wait_until_async(lambda: len(plane.reducers.requests) == 2)
        version = plane.commit_version({9: None})
        await wait_until_async(lambda: running.predictor._loader.get_known_version() == version)
        gate.set()
        await check_version(running, {})
        assert len(plane.reducers.requests) == 2
