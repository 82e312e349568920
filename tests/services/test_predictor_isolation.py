"""One request, error or lost peer must not stop a predictor that has a valid version."""

import asyncio
import errno
import resource
import threading
import time
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from expunge.config import EnsembleConfig, ModelConfig
from expunge.control.quorum.grantor import Grantor
from expunge.formats import EARLIER_VERSIONS_KEY
from expunge.models.kernels.aggregation import RULES
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.protocol import PollVersion
from expunge.services.clock import LEASE_CLOCK, read_clock
from expunge.services.predictor import rounds, scoring, versions
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.connections import HttpLimits
from expunge.services.predictor.scoring_queue import BURST_SECONDS, MAX_RESTART_COUNT, ScoringQueue
from expunge.services.predictor.server import RESERVED_FILE_COUNT
from expunge.services.predictor.weight_sharing import DESCRIPTORS_PER_SHARED_MODEL
from tests.services.test_predictor_versions import UNFUSED, isolate_shared_models  # noqa: F401
from tests.support.fake_serving import (
    GRANTOR_NAMES,
    FakeControlPlane,
    create_config,
    encode_request,
    read_response,
    start_predictor,
)
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import wait_until_async

OVERFLOWING_MODEL = ModelConfig("tests.support.model_plugins:OverflowingModel")


@pytest.mark.parametrize("aggregation", RULES)
async def test_nan_logit_is_an_error_under_every_aggregation(tmp_path, aggregation):
    config = create_config(ensemble=EnsembleConfig(aggregation=aggregation), model=OVERFLOWING_MODEL)
    async with start_predictor(tmp_path, config) as running:
        assert [(await running.predict_texts([text])).status for text in ("overflow", "hello")] == [500, 200]


def test_model_that_omits_a_score_gives_an_error():
    ensemble = Mock(compute_scores=lambda inputs: np.zeros(1))
    assert (
        str(scoring.Scorer().compute_scores(ensemble, EnsembleConfig(), ["a", "b"], 2))
        == "the model returned 1 scores for 2 inputs"
    )


@pytest.mark.parametrize("is_inline", [True, False])
async def test_model_error_fails_only_the_requests_that_cause_it(tmp_path, monkeypatch, is_inline):
    pack_inputs = scoring.pack_inputs

    def pack_or_raise(inputs):
        if "invalid" in inputs:
            raise ValueError
        return pack_inputs(inputs)

    monkeypatch.setattr(scoring, "pack_inputs", pack_or_raise)
    monkeypatch.setattr(scoring.Scorer, "can_run_inline", lambda *_: is_inline)
    requests = [["hello"], ["invalid"], ["free", "money"], ["lunch"], ["free", "invalid"], ["money"]]
    async with start_predictor(tmp_path) as running, running.connect() as (reader, writer):
        writer.write(b"".join(encode_request({"texts": texts}) for texts in requests))
        for texts in requests:
            response = await read_response(reader)
            expected = (500, None) if "invalid" in texts else (200, running.plane.compute_scores(texts))
            assert (response.status, response.parse_json().get("scores")) == expected


class BlockedScoring:
    """Blocks the scoring of `texts` by an ensemble until `release_ensemble` gets its voter count."""

    def __init__(self, monkeypatch, texts):
        self.blocked_voter_counts = set()
        self._gates = [threading.Event() for _ in range(16)]
        compute_scores = scoring.Scorer.compute_scores

        def block_and_compute_scores(scorer, ensemble, config, inputs, body_bytes):
            if texts[len(texts) // 2] in inputs:
                self.blocked_voter_counts.add(ensemble.voter_count)
                self._gates[ensemble.voter_count].wait(30)
            return compute_scores(scorer, ensemble, config, inputs, body_bytes)

        monkeypatch.setattr(scoring.Scorer, "compute_scores", block_and_compute_scores)
        monkeypatch.setattr(scoring.Scorer, "can_run_inline", lambda *_: False)

    def release_ensemble(self, voter_count):
        self._gates[voter_count].set()


RESTART_LIMIT_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/serving-slow-request-fails-under-erasures.md"
)


@pytest.mark.parametrize("input_count", [1, 3])
@pytest.mark.parametrize(
    ("erasure_count", "expected_status"),
    [(1, 200), (MAX_RESTART_COUNT + 1, 503), pytest.param(MAX_RESTART_COUNT + 1, 200, marks=RESTART_LIMIT_BUG)],
)
async def test_slow_request_restarts_instead_of_ending_the_lease(
    tmp_path, monkeypatch, input_count, erasure_count, expected_status
):
    # The pin is revoked at the first refusal, so that the test needs no short lease.
    monkeypatch.setattr(versions, "PIN_REVOCATION_LEASE_FRACTION", 1)
    texts = [f"{word} " * 10_000 for word in ("free", "money", "hello")][:input_count]
    blocked = BlockedScoring(monkeypatch, texts)
    async with start_predictor(tmp_path) as running:
        plane, slow_request = running.plane, asyncio.create_task(running.predict_texts(texts))
        for index in range(erasure_count):
            await wait_until_async(lambda: len(plane.voters) in blocked.blocked_voter_counts)
            version = plane.commit_version({8 + index: plane.create_model(8 + index)})
            plane.activate_version(version, min_version=version)
            await wait_until_async(lambda: plane.confirmed_version == plane.active_version, timeout_seconds=20)
            assert running.predictor.is_serving() and not slow_request.done()
            blocked.release_ensemble(len(plane.voters) - 1)
        blocked.release_ensemble(len(plane.voters))
        response = await slow_request
        reply = response.parse_json()
        assert response.status == expected_status
        if expected_status == 503:
            assert "send fewer inputs" in reply["error"]
        else:
            assert (reply["version"], reply["scores"]) == (version, plane.compute_scores(texts))
        assert (await running.predict_texts()).status == 200


async def test_unexpected_error_in_a_load_is_retried_while_the_applied_version_is_served(tmp_path, monkeypatch):
    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running:
        with monkeypatch.context() as patch:
            patch.setattr(VoterEnsemble, "map_voter", map_voter := Mock(side_effect=OSError(errno.ENOMEM, "ENOMEM")))
            version = running.plane.commit_version({0: running.plane.create_model(8)})
            await wait_until_async(lambda: map_voter.call_count > 1 or running.task.done())
            assert not running.task.done()
            assert (await running.predict_texts(min_version=0)).parse_json()["version"] == 1
        assert (await running.predict_texts()).parse_json()["version"] == version


async def test_models_take_only_the_descriptors_that_the_connections_leave(tmp_path, monkeypatch):
    map_voter, files = VoterEnsemble.map_voter, []

    def record_file(ensemble, file):
        files.append(file)
        return map_voter(ensemble, file)

    monkeypatch.setattr(VoterEnsemble, "map_voter", record_file)
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    limits = HttpLimits(soft_limit - RESERVED_FILE_COUNT - DESCRIPTORS_PER_SHARED_MODEL)
    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED), http_limits=limits) as running:
        assert sorted(file.closed for file in files) == [False, True, True]
        assert (await running.predict_texts()).parse_json()["scores"] == running.plane.compute_scores(["free money"])


async def test_model_is_read_from_a_peer_after_a_local_read_error(tmp_path, monkeypatch):
    monkeypatch.setattr("expunge.storage.objects.client.map_file", Mock(side_effect=OSError(errno.EIO, "EIO")))
    async with run_store_cluster(tmp_path, 3) as cluster:
        reference = await cluster.open_objects(1).put("shard-0/1-model", b"weights")
        assert bytes(await cluster.open_objects(0).map(reference)) == b"weights"


@pytest.mark.parametrize("min_version", [None, 0])
async def test_request_waits_for_the_renewal_after_a_forward_clock_step(tmp_path, monkeypatch, min_version):
    monkeypatch.setattr(rounds, "RENEWAL_TIMEOUT_SECONDS", 20)
    async with start_predictor(tmp_path) as running:
        monkeypatch.setattr(LEASE_CLOCK, "_read_wall_clock", lambda: time.time() + 31)
        assert (await running.predict_texts(min_version=min_version)).status == 200


@pytest.mark.parametrize("has_served", [True, False])
async def test_predictor_that_reaches_no_majority_reports_it(tmp_path, has_served):
    config = create_config(lease_seconds=600)
    plane = FakeControlPlane(config)
    plane.commit_version({0: plane.create_model(0)})
    plane.stopped_grantor_names.update(() if has_served else GRANTOR_NAMES[:2])

    def get_stop_reason():
        return next((poll.stop_reason for poll in reversed(plane.list_requests(PollVersion))), None)

    async with start_predictor(tmp_path, config, plane, waits_for_lease=has_served) as running:
        plane.stopped_grantor_names.update(GRANTOR_NAMES[:2])
        running.predictor._rounds.request_round()
        await wait_until_async(lambda: get_stop_reason() == "no majority of the grantors answers", timeout_seconds=20)
        plane.stopped_grantor_names.clear()
        await wait_until_async(lambda: get_stop_reason() is None and running.predictor.is_serving())


@pytest.mark.parametrize("ensemble", [None, UNFUSED])
@pytest.mark.parametrize("is_active_at_failure", [True, False])
async def test_active_version_is_retried_although_a_later_one_is_known(
    tmp_path: Path, ensemble: EnsembleConfig | None, is_active_at_failure: bool
) -> None:
    async with start_predictor(tmp_path, create_config(ensemble=ensemble)) as running:
        plane = running.plane
        models = [plane.create_model(8), plane.create_model(9)]
        data = [plane.objects.pop(model.key) for model in models]
        for index, model in enumerate(models):
            plane.commit_version({index: model}, is_active=is_active_at_failure and index == 0)
            await wait_until_async(lambda key=model.key: key in plane.list_requests(PollVersion)[-1].unreadable_keys)
        plane.activate_version(2)
        plane.objects[models[0].key] = data[0]
        await wait_until_async(lambda: plane.confirmed_version == 2, timeout_seconds=20)
        assert (await running.predict_texts()).parse_json()["version"] == 2
        await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].unreadable_keys == (models[1].key,))


@pytest.mark.parametrize("is_known", [True, False])
async def test_active_version_is_loaded_after_a_later_one(tmp_path: Path, is_known: bool) -> None:
    """Without `is_known`, the predictor's poll misses version 2."""
    async with start_predictor(tmp_path) as running:
        plane, model = running.plane, running.plane.create_model(8)
        gate = plane.map_gates[model.key] = asyncio.Event()
        plane.commit_version({0: model}, is_active=False)
        expected_scores = plane.compute_scores(["free money"])
        if is_known:
            await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].known_version == 2)
        plane.commit_version({0: None, 5: None}, is_active=False)
        await wait_until_async(lambda: plane.list_requests(PollVersion)[-1].loaded_versions == (3,))
        plane.activate_version(2)
        gate.set()
        await wait_until_async(lambda: plane.confirmed_version == 2, timeout_seconds=20)
        prediction = (await running.predict_texts()).parse_json()
        assert (prediction["version"], prediction["scores"]) == (2, expected_scores)
        plane.activate_version(3)
        prediction = (await running.predict_texts()).parse_json()
        assert (prediction["version"], prediction["scores"]) == (3, plane.compute_scores(["free money"]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-restarted-grantors.md")
async def test_predictions_continue_if_the_nodes_of_two_grantors_restart_without_a_leader(tmp_path):
    async with start_predictor(tmp_path, wait_limits=WaitLimits()) as running:
        plane = running.plane
        plane.is_leader_up = False
        for name in GRANTOR_NAMES[:2]:
            plane.grantors[name] = Grantor(name, 30, read_clock())
        assert (await running.predict_texts()).status == 200


async def test_predictor_starts_without_a_leader_while_the_committed_version_is_inactive(tmp_path):
    config = create_config()
    plane = FakeControlPlane(config)
    plane.commit_version({0: plane.create_model(0)})
    plane.commit_version({1: plane.create_model(1)}, is_active=False)
    plane.is_leader_up = False
    async with start_predictor(tmp_path, config, plane, waits_for_lease=False) as running:
        await wait_until_async(lambda: running.predictor._lease.loaded_versions or running.predictor.is_serving())
        round_count = len(plane.rounds)
        await wait_until_async(lambda: len(plane.rounds) > round_count + 20 or running.predictor.is_serving())
        assert (response := await running.predict_texts()).status == 200
        assert response.parse_json()["version"] == max(grantor.max_version for grantor in plane.grantors.values()) == 1
        plane.activate_version(2, min_version=2)
        prediction = (await running.predict_texts()).parse_json()
        assert (prediction["version"], prediction["scores"]) == (2, plane.compute_scores(["free money"]))


async def test_predictor_starts_without_a_leader_and_a_peer_although_the_store_lacks_the_active_version(tmp_path):
    config = create_config()
    plane = FakeControlPlane(config)
    plane.grantors = {name: Grantor(name, 30, read_clock() - 60) for name in GRANTOR_NAMES}
    plane.activate_version(0)
    plane.commit_version({0: plane.create_model(0)})
    plane.commit_version({1: plane.create_model(1)}, is_active=False)
    del plane.values[EARLIER_VERSIONS_KEY]
    plane.is_leader_up = False
    async with start_predictor(tmp_path, config, plane, waits_for_lease=False) as running:
        await wait_until_async(running.predictor.is_serving)
        prediction = (await running.predict_texts()).parse_json()
        assert (prediction["version"], prediction["scores"]) == (2, plane.compute_scores(["free money"]))


async def test_requests_are_refused_while_a_bisection_exceeds_the_burst_time(tmp_path, monkeypatch):
    pack_inputs, started_batches, submitted_inputs = scoring.pack_inputs, [], []
    queue_requests = ScoringQueue._queue_short_requests
    gates = {"first": threading.Event(), "invalid": threading.Event()}

    def queue_and_record(queue, group, *arguments):
        queue_requests(queue, group, *arguments)
        submitted_inputs.extend(group.inputs)

    def pack_or_raise(inputs):
        started_batches.append(list(inputs))
        if len(inputs) == 1 and inputs[0] in gates:
            gates[inputs[0]].wait(30)
        if "invalid" in inputs:
            raise ValueError
        return pack_inputs(inputs)

    monkeypatch.setattr(scoring, "pack_inputs", pack_or_raise)
    monkeypatch.setattr(scoring.Scorer, "can_run_inline", lambda *_: False)
    monkeypatch.setattr(scoring.Scorer, "estimate_seconds", lambda *_: 1e-6)
    monkeypatch.setattr(ScoringQueue, "_queue_short_requests", queue_and_record)
    async with start_predictor(tmp_path) as running:
        calls = []

        async def submit_text(text):
            calls.append(asyncio.create_task(running.predict_texts([text])))
            await wait_until_async(lambda: text in submitted_inputs)

        # The two requests that queue behind the first share a batch.
        await submit_text("first")
        await wait_until_async(lambda: ["first"] in started_batches)
        await submit_text("invalid")
        await submit_text("hello")
        gates["first"].set()
        await wait_until_async(lambda: ["invalid"] in started_batches)
        await asyncio.sleep(2 * BURST_SECONDS)
        await submit_text("free")
        await submit_text("money")
        gates["invalid"].set()
        statuses = [response.status for response in await asyncio.gather(*calls)]
        assert statuses == [200, 500, 200, 200, 429]
        assert (await running.predict_texts()).status == 200


async def test_batch_with_many_failing_inputs_is_answered_or_refused_within_few_calls(tmp_path, monkeypatch):
    pack_inputs, failed_batches, may_start = scoring.pack_inputs, [], asyncio.Event()
    serve_requests, queues, texts = ScoringQueue._serve_short_requests, [], ["invalid", "hello"] * 16

    async def wait_and_serve(queue):
        queues.append(queue)
        await may_start.wait()
        await serve_requests(queue)

    def pack_or_raise(inputs):
        if "invalid" in inputs:
            failed_batches.append(inputs)
            time.sleep(BURST_SECONDS / 10)
            raise ValueError
        return pack_inputs(inputs)

    monkeypatch.setattr(scoring, "pack_inputs", pack_or_raise)
    monkeypatch.setattr(scoring.Scorer, "can_run_inline", lambda *_: False)
    monkeypatch.setattr(scoring.Scorer, "estimate_seconds", lambda *_: 1e-6)
    monkeypatch.setattr(ScoringQueue, "_serve_short_requests", wait_and_serve)
    async with start_predictor(tmp_path) as running:
        calls = asyncio.gather(*(running.predict_texts([text]) for text in texts))
        await wait_until_async(
            lambda: sum(len(group.inputs) for queue in queues for group, _ in queue._short_requests) == len(texts)
        )
        may_start.set()
        await calls
    # 30 calls take three times BURST_SECONDS.
    assert len(failed_batches) <= 30
