"""The predictor's side of I5 to I7, against real grantors and fakes of the leader and the stores."""

import asyncio
import random
import threading
import time
import weakref
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.config import EnsembleConfig, ModelConfig
from expunge.control.quorum.lease import RELEASED_VERSION
from expunge.formats import VoterPage
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.protocol import PollVersion, ReleasePredictor, VersionUpdate
from expunge.services.clock import LEASE_CLOCK, read_lease_clock
from expunge.services.predictor import batcher, scoring
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.versions import VersionLoader
from expunge.services.predictor.weight_sharing import open_shared_file
from expunge.storage.objects.interface import compute_digest
from tests.support.fake_serving import (
    GRANTOR_NAMES,
    FakeControlPlane,
    create_config,
    encode_request,
    read_response,
    start_predictor,
)
from tests.support.waiting import wait_until_async

UNFUSED = EnsembleConfig(aggregation="mean_probability")


@pytest.fixture(autouse=True)
def isolate_shared_models(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The predictor of a concurrent test with an equal model would otherwise pass it on, and nothing would be read."""

    def open_private_file(digest: bytes, *arguments: Any) -> Any:
        return open_shared_file(compute_digest(digest + bytes(tmp_path)), *arguments)

    monkeypatch.setattr("expunge.services.predictor.model_loader.open_shared_file", open_private_file)


async def test_pushed_drop_is_applied_and_confirmed_without_the_metadata_store(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=60)) as running:
        plane = running.plane
        read_count = plane.read_count
        version = plane.commit_version({5: None})
        await wait_until_async(lambda: plane.confirmed_version == version)
        response = await running.predict_texts(["free money", "hello"], min_version=0)
        scores = plane.compute_scores(["free money", "hello"])
        assert response.parse_json() == {
            "version": version,
            "scores": scores,
            "labels": [int(score >= 0.5) for score in scores],
            "voting_shards": 2,
            "total_shards": 16,
            "ensemble": "default",
        }
        assert response.headers["expunge-version"] == str(version)
        assert plane.read_count == read_count


async def test_predictor_gets_no_grant_before_it_has_loaded_a_version(tmp_path: Path) -> None:
    config = create_config()
    plane = FakeControlPlane(config)
    model = plane.create_model(1)
    plane.commit_version({0: model})
    gate = plane.map_gates[model.key] = asyncio.Event()
    async with start_predictor(tmp_path, config, plane, waits_for_lease=False) as running:
        assert (await running.predict_texts(min_version=0)).status == 503
        assert (await running.send_request(encode_request(path="/health/ready", token=None))).status == 503
        assert {request.confirmed_version for request, _ in plane.rounds} == {-1}
        gate.set()
        await wait_until_async(running.predictor.is_serving)
        assert plane.confirmed_version == 1


async def test_version_is_confirmed_only_when_it_is_loaded(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        model = plane.create_model(9)
        gate = plane.map_gates[model.key] = asyncio.Event()
        version = plane.commit_version({0: model})
        await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].known_version == version)
        waiting = [asyncio.create_task(running.predict_texts(min_version=token)) for token in (version, None)]
        assert (await running.predict_texts(min_version=1)).parse_json()["version"] == 1
        assert plane.confirmed_version == 1
        gate.set()
        assert [(await task).parse_json()["version"] for task in waiting] == [version, version]
        await wait_until_async(lambda: plane.confirmed_version == version)


async def test_predictor_whose_requests_all_wait_confirms_the_required_version_and_holds_older_tokens(tmp_path) -> None:
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        gate = plane.map_gates[(model := plane.create_model(9)).key] = asyncio.Event()
        version = plane.commit_version({0: model})
        plane.activate_version(version, min_version=version)
        waiting = [asyncio.create_task(running.predict_texts(min_version=version))]
        await wait_until_async(lambda: plane.confirmed_version == version)
        waiting.append(asyncio.create_task(running.predict_texts(min_version=1)))
        await wait_until_async(lambda: running.predictor._batcher.waiting_request_count == 2)
        gate.set()
        assert [(await task).parse_json()["version"] for task in waiting] == [version, version]


async def test_predictor_keeps_its_version_for_a_client_that_still_uses_it(tmp_path, monkeypatch) -> None:
    # Only the clock of the batcher is replaced, so that a pause of this process cannot look like a silent client.
    now = read_lease_clock()
    monkeypatch.setattr(batcher, "read_lease_clock", lambda: now)
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        gate = plane.map_gates[(model := plane.create_model(9)).key] = asyncio.Event()
        version = plane.commit_version({0: model})
        plane.activate_version(version, min_version=version)
        waiting = asyncio.create_task(running.predict_texts(min_version=version))
        await wait_until_async(lambda: running.predictor._lease.min_version == version)
        for _ in range(5):
            now += 0.6 * batcher.PROMISE_DELAY_SECONDS
            assert (await running.predict_texts(min_version=1)).parse_json()["version"] == 1
            running.predictor._batcher.check_waiting_requests()
        assert plane.confirmed_version == 1
        gate.set()
        assert (await waiting).parse_json()["version"] == version


async def test_slow_batch_delays_the_confirmation_but_not_other_requests(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    started, may_finish = threading.Event(), threading.Event()
    pack_inputs = scoring.pack_inputs
    slow_texts = [f"{word} " * 10_000 for word in ("free", "money", "hello")]

    def pack_slowly(inputs: list[Any]) -> Any:
        if inputs[0] in slow_texts:
            started.set()
            may_finish.wait(30)
        return pack_inputs(inputs)

    monkeypatch.setattr(scoring, "pack_inputs", pack_slowly)
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        old_scores = plane.compute_scores(slow_texts)
        slow_request = asyncio.create_task(running.predict_texts(slow_texts))
        await wait_until_async(started.is_set)
        version = plane.commit_version({0: None})
        assert (await running.predict_texts()).parse_json()["version"] == version
        await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].known_version == version)
        assert plane.confirmed_version == 1
        may_finish.set()
        prediction = (await slow_request).parse_json()
        assert (prediction["version"], prediction["scores"]) == (1, old_scores)
        await wait_until_async(lambda: plane.confirmed_version == version)


async def test_model_failure_is_a_500_that_quotes_no_input(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    async with start_predictor(tmp_path) as running:
        with monkeypatch.context() as patch:
            patch.setattr(scoring, "pack_inputs", lambda inputs: int(inputs[0]))
            response = await running.predict_texts(["secret"])
        assert response.status == 500
        assert "secret" not in response.body.decode() + caplog.text
        assert (await running.predict_texts()).status == 200


async def test_predictions_continue_and_stay_monotonic_without_a_leader(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=2)) as running:
        plane = running.plane
        plane.is_leader_up = False
        for seed in range(10, 16):
            version = plane.commit_version({seed: plane.create_model(seed)})
            prediction = (await running.predict_texts(min_version=version if seed % 2 else None)).parse_json()
            assert (prediction["version"], prediction["scores"]) == (version, plane.compute_scores(["free money"]))
            await asyncio.sleep(0.4)


async def test_loaded_version_is_neither_proposed_nor_served_until_it_is_active(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        version = plane.commit_version({0: None}, is_active=False)
        await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].loaded_versions == (version,))
        later_version = plane.commit_version({1: None}, is_active=False)
        await wait_until_async(lambda: later_version in plane.list_requests(PollVersion)[-1].loaded_versions)
        assert (await running.predict_texts()).parse_json()["version"] == 1
        assert max(request.proposed_version for request, _ in plane.rounds) == 1
        plane.activate_version(version)
        prediction = (await running.predict_texts()).parse_json()
        assert (prediction["version"], prediction["voting_shards"]) == (version, 2)


async def test_request_without_token_overtakes_a_stale_round(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        plane.is_leader_up = False
        plane.round_gates.append(asyncio.Event())
        first = asyncio.create_task(running.predict_texts())
        await wait_until_async(lambda: not plane.round_gates)
        version = plane.commit_version({0: None})
        assert (await running.predict_texts()).parse_json()["version"] == version
        assert (await first).status == 200


async def test_waiting_requests_share_rounds(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        round_count = len(running.plane.rounds)
        writer.write(encode_request({"texts": ["hello"]}) * 200)
        assert {(await read_response(reader)).status for _ in range(200)} == {200}
        assert 1 <= len(running.plane.rounds) - round_count <= 10


@pytest.mark.parametrize("fault", ["stopped", "requires an unloadable version"])
async def test_round_calls_one_majority_and_replaces_its_failed_member(tmp_path: Path, fault: str) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=60)) as running:
        plane, round_count = running.plane, len(running.plane.rounds)
        assert (await running.predict_texts()).status == 200
        failing_name, _ = plane.rounds[round_count][1]
        if fault == "stopped":
            plane.stopped_grantor_names.add(failing_name)
        else:
            plane.grantors[failing_name].raise_versions(2)
        assert (await running.predict_texts()).status == 200
        round_count = len(plane.rounds)
        assert (await running.predict_texts()).status == 200
        assert set(plane.rounds[round_count][1]) == set(GRANTOR_NAMES) - {failing_name}


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [("cut off", "no majority of the grantors answers"), ("unloadable", "the grantors require version 2")],
)
async def test_predictor_that_stops_logs_and_reports_why_and_then_returns(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, fault: str, expected_reason: str
) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=1)) as running:
        plane, model = running.plane, running.plane.create_model(9)
        gate = plane.map_gates[model.key] = asyncio.Event()
        plane.stopped_grantor_names.update(GRANTOR_NAMES[:2] if fault == "cut off" else ())
        version = plane.commit_version({0: model})
        plane.activate_version(version, min_version=version)
        await wait_until_async(lambda: expected_reason in (plane.list_requests(PollVersion)[-1].stop_reason or ""))
        assert expected_reason in caplog.text
        response = await running.predict_texts(min_version=0)
        assert (response.status, response.headers["retry-after"]) == (503, "1")
        plane.stopped_grantor_names.clear()
        gate.set()
        await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].stop_reason is None)
        assert (await running.predict_texts(min_version=0)).parse_json()["version"] == version


async def test_prefetched_model_is_reported_and_mapped_once(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running:
        plane = running.plane
        model = plane.create_model(9)
        prefetch_number = plane.announce_models([model])
        await wait_until_async(lambda: plane.loaded_prefetch_number == prefetch_number)
        assert model.key in plane.mapped_keys
        version = plane.commit_version({0: model})
        await wait_until_async(lambda: plane.confirmed_version == version)
        assert plane.mapped_keys.count(model.key) == 1


def test_announcement_is_completed_with_the_repeated_models_of_the_last_one() -> None:
    loader, ensemble_loader = VersionLoader(create_config(), Mock(), Mock()), Mock()
    loader._loaders[0] = ensemble_loader
    for number, voters, repeated_indexes in [(1, {0: "a", 1: "b"}, ()), (2, {2: "c"}, (1,)), (3, {0: None}, (1, 2))]:
        loader.prefetch_models(VersionUpdate(Mock(), {}, number, [], voters, repeated_indexes=repeated_indexes))
    assert ensemble_loader.prefetch_models.call_args.args[0].announced_voters == {0: None, 1: "b", 2: "c"}


async def test_prefetch_is_reported_while_a_later_one_is_loading(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        models, prefetch_numbers = [plane.create_model(8), plane.create_model(9)], []
        for model in models:
            plane.map_gates[model.key] = asyncio.Event()
            prefetch_numbers.append(plane.announce_models([model]))
            await wait_until_async(
                lambda: plane.list_requests(PollVersion)[-1].known_prefetch_number == prefetch_numbers[-1]
            )
        for model, prefetch_number in zip(models, prefetch_numbers, strict=True):
            assert plane.loaded_prefetch_number < prefetch_number
            plane.map_gates[model.key].set()
            await wait_until_async(lambda expected=prefetch_number: plane.loaded_prefetch_number == expected)


async def test_swept_model_causes_a_read_of_the_latest_version_that_keeps_loaded_models(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=60, ensemble=UNFUSED)) as running:
        plane = running.plane
        swept_model, kept_model = plane.create_model(8), plane.create_model(9)
        del plane.objects[swept_model.key]
        plane.commit_version({0: swept_model, 1: kept_model})
        await wait_until_async(lambda: kept_model.key in plane.mapped_keys)
        request = asyncio.create_task(running.predict_texts())
        plane.is_leader_up = False
        version = plane.commit_version({0: None})
        await wait_until_async(lambda: running.predictor.get_version() == version, timeout_seconds=10)
        assert ((await request).status, plane.mapped_keys.count(kept_model.key)) == (200, 1)


async def test_dropped_and_never_committed_models_are_unmapped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    map_voter, mappings = VoterEnsemble.map_voter, []

    def record_mapping(ensemble: VoterEnsemble, file: Any) -> Any:
        mappings.append((weakref.ref(weights := map_voter(ensemble, file)), file))
        return weights

    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running:
        monkeypatch.setattr(VoterEnsemble, "map_voter", record_mapping)
        plane = running.plane
        models = [plane.create_model(8), plane.create_model(9)]
        plane.announce_models(models)
        version = plane.commit_version({2: models[0]})
        await wait_until_async(lambda: plane.confirmed_version == version and plane.loaded_prefetch_number)
        assert len(mappings) == 2
        plane.commit_version({2: None})
        await wait_until_async(lambda: all(weights() is None and file.closed for weights, file in mappings))


async def test_scores_match_their_version_during_random_swaps(tmp_path: Path) -> None:
    generator = random.Random(7)
    async with start_predictor(tmp_path) as running:
        plane = running.plane
        expected_scores = {1: plane.compute_scores(["free money"])}

        async def check_predictions(uses_token: bool) -> None:
            version = 0
            while version < 40:
                min_version = version if uses_token else plane.header.version
                prediction = (await running.predict_texts(min_version=version if uses_token else None)).parse_json()
                version = prediction["version"]
                assert version >= min_version
                assert prediction["scores"] == expected_scores[version]

        async with asyncio.TaskGroup() as tasks:
            for uses_token in (True, False):
                tasks.create_task(check_predictions(uses_token))
            for step in range(1, 40):
                indexes = generator.sample(range(1, 16), generator.randint(1, 6))
                changes = {i: plane.create_model(100 * step + i) if generator.random() < 0.6 else None for i in indexes}
                for model in filter(None, changes.values()):
                    gate = plane.map_gates[model.key] = asyncio.Event()
                    asyncio.get_running_loop().call_later(generator.random() * 0.05, gate.set)
                version = plane.commit_version(changes)
                expected_scores[version] = plane.compute_scores(["free money"])
                await asyncio.sleep(generator.random() * 0.01)


async def test_empty_vote_is_refused_with_its_code(tmp_path: Path) -> None:
    config = create_config()
    async with start_predictor(tmp_path, config, FakeControlPlane(config)) as running:
        response = await running.predict_texts()
        assert (response.status, response.parse_json()["code"]) == (503, "no_clean_model")


async def test_waiting_is_bounded_in_count_and_time(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, wait_limits=WaitLimits(timeout_seconds=2, max_request_count=1)) as running:
        responses = await asyncio.gather(*(running.predict_texts(min_version=token) for token in (98, 99)))
        assert sorted(response.status for response in responses) == [429, 503]
        assert (await running.predict_texts()).status == 200


async def test_stop_drains_before_it_releases(tmp_path: Path) -> None:
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        plane = running.plane
        round_count = len(plane.rounds)
        plane.stopped_grantor_names.update(GRANTOR_NAMES)
        writer.write(encode_request({"texts": ["hello"]}))
        await wait_until_async(lambda: len(plane.rounds) > round_count)
        running.stop.set()
        await wait_until_async(lambda: not running.predictor.is_serving())
        await asyncio.sleep(0.4)
        assert not plane.list_requests(ReleasePredictor)
        plane.stopped_grantor_names.clear()
        assert (await read_response(reader)).status == 200
        await running.task
        assert (len(plane.list_requests(ReleasePredictor)), plane.confirmed_version) == (1, RELEASED_VERSION)


@pytest.mark.parametrize("aggregation", ["mean_logit", "mean_probability"])
@pytest.mark.parametrize("dropped_count", [1, 4])
async def test_model_that_is_corrupted_while_mapped_changes_no_score(
    tmp_path: Path, aggregation: Any, dropped_count: int
) -> None:
    config = create_config(ensemble=EnsembleConfig(aggregation=aggregation))
    plane = FakeControlPlane(config)
    models = {index: plane.create_model(index) for index in range(6)}
    mapped_files = [bytearray(plane.objects[model.key]) for model in models.values()]
    intact_objects = dict(plane.objects)
    plane.objects.update(zip((model.key for model in models.values()), mapped_files, strict=True))
    plane.commit_version(models)
    async with start_predictor(tmp_path, config, plane) as running:
        plane.objects.update(intact_objects)
        for data in mapped_files:
            data[1024:] = b"\x01" * (len(data) - 1024)
        for changes in ({5: models[5]}, dict.fromkeys(range(dropped_count))):
            version = plane.commit_version(changes)
            reply = (await running.predict_texts(["free money"], min_version=version)).parse_json()
            assert reply["scores"] == plane.compute_scores(["free money"])


async def test_nan_score_fails_only_its_own_request(tmp_path: Path) -> None:
    config = create_config(model=ModelConfig("tests.support.model_plugins:OverflowingModel"))
    async with start_predictor(tmp_path, config) as running, running.connect() as (reader, writer):
        writer.write(b"".join(encode_request({"texts": [text]}) for text in ("hello", "overflow", "lunch")))
        assert [(await read_response(reader)).status for _ in range(3)] == [200, 500, 200]


async def test_pause_that_stopped_the_monotonic_clock_ends_the_lease(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with start_predictor(tmp_path) as running:
        running.plane.stopped_grantor_names.update(GRANTOR_NAMES)
        assert (await running.predict_texts(min_version=0)).status == 200
        monkeypatch.setattr(LEASE_CLOCK, "_read_wall_clock", lambda: time.time() + 31)
        assert (await running.predict_texts(min_version=0)).status == 503


async def test_swept_model_of_a_superseded_version_is_not_retried_while_the_newest_loads(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=60)) as running:
        plane = running.plane
        swept_model, slow_model = plane.create_model(8), plane.create_model(9)
        del plane.objects[swept_model.key]
        plane.map_gates[slow_model.key] = asyncio.Event()
        map_object, loads = plane.map, {}

        async def record_load(reference: Any) -> memoryview:
            loads[reference.key] = asyncio.current_task()
            return await map_object(reference)

        plane.map = record_load
        plane.commit_version({0: swept_model})
        await wait_until_async(lambda: swept_model.key in loads)
        plane.commit_version({0: slow_model})
        await wait_until_async(loads[swept_model.key].done)


async def test_deleted_ensemble_that_a_restore_has_promoted_replaces_the_served_one(tmp_path: Path) -> None:
    async with start_predictor(tmp_path, create_config(lease_seconds=60)) as running:
        plane = running.plane
        first, second = (EnsembleDefinition(index, f"name-{index}", plane.specification) for index in (0, 1))
        # A fake leader's first page has the first shard of each ensemble.
        get_page, second_voters = plane._get_page, {second.shard_indexes[0]: plane.create_model(7)}
        plane._get_page = lambda index: VoterPage(get_page(index).voters | (second_voters if index == 0 else {}))
        for ensemble in (second, first):
            plane.catalog = Catalog(plane.header.version + 1, second.id, ensemble.id, (ensemble,))
            version = plane.commit_version({0: plane.create_model(8 + ensemble.id)})
            await wait_until_async(lambda: plane.confirmed_version == version)  # noqa: B023
            reply = (await running.predict_texts(min_version=0)).parse_json()
            assert (reply["version"], reply["ensemble"]) == (version, ensemble.name)
