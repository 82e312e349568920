"""A predictor and the real process of its plug-in, against a scripted leader."""

import asyncio
import functools
import gc
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.config import EnsembleConfig, ModelConfig
from expunge.models.base import TextsWithFeatures, count_inputs, pack_texts, select_inputs, unpack_texts
from expunge.models.fingerprints import compute_file_digests
from expunge.models.pins import add_pin
from expunge.services.plug_ins import serving_process
from expunge.services.plug_ins.serving_messages import decode_inputs, encode_inputs
from expunge.services.predictor import (
    ensemble_loader,
    remote_ensembles,
    scoring_queue,
    server,
    suspect_inputs,
    versions,
)
from tests.services.test_predictor_versions import isolate_shared_models  # noqa: F401
from tests.support.fake_serving import FakeControlPlane, create_config, encode_request, read_response, start_predictor
from tests.support.model_plugins import ByteModel
from tests.support.plug_in_faults import is_running
from tests.support.waiting import WAIT_SECONDS, wait_until_async

wait_until = functools.partial(wait_until_async, timeout_seconds=WAIT_SECONDS)
each_aggregation = pytest.mark.parametrize("aggregation", ["mean_logit", "mean_weights"])
pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the memory files are listed in /proc")
# The first request of a connection may get a batch of its own.
CRASHING_BATCH = ["hello", "lunch", "crash"]


class PanicException(BaseException):
    """As a Rust library raises it."""


class CommandedModel(ByteModel):
    """An input can name a fault. The file `pid` has the last process id, and `scale` is an undeclared file."""

    def __init__(self, specification):
        directory = Path(specification.model.options["directory"])
        if sys.argv[0].endswith("serving_child.py"):  # The scripted leader constructs it too.
            (directory / "pid").write_text(str(os.getpid()))
        self.scale = float((directory / "scale").read_text())
        self.directory = directory

    def compute_logits(self, weights, inputs):
        texts = unpack_texts(inputs)
        if "panic" in texts:
            raise PanicException("panic")
        if "crash" in texts:
            signal.raise_signal(signal.SIGSEGV)
        if "kill" in texts:
            signal.raise_signal(signal.SIGKILL)
        if "hang" in texts:
            signal.raise_signal(signal.SIGSTOP)
        if "block" in texts:
            (self.directory / "blocked").touch()
            while not (self.directory / "unblocked").exists():
                time.sleep(0.01)
        return self.scale * super().compute_logits(weights, inputs)


class PerByteModel(CommandedModel):
    def compute_logits(self, weights, inputs):
        time.sleep(20e-6 * len(inputs.data))
        return super().compute_logits(weights, inputs)


class PerInputModel(CommandedModel):
    """Each input takes 1 ms for each voter."""

    def compute_logits(self, weights, inputs):
        time.sleep(0.001 * count_inputs(inputs))
        return super().compute_logits(weights, inputs)


class GatedModel(PerInputModel):
    """Logs each voter's call with a text `gate ...`, and blocks it until the file of that name exists."""

    def compute_logits(self, weights, inputs):
        for text in [text for text in unpack_texts(inputs) if text.startswith("gate ")]:
            with (self.directory / "calls").open("a") as file:
                print(text, file=file)
            while not (self.directory / text).exists():
                time.sleep(0.01)
        return super().compute_logits(weights, inputs)


class LazyModel(CommandedModel):
    def compute_logits(self, weights, inputs):
        if "lazy" in unpack_texts(inputs) and not hasattr(self, "is_loaded"):
            time.sleep(1.5)
            self.is_loaded = True
        return super().compute_logits(weights, inputs)


def create_plug_in_config(directory, aggregation="mean_logit", model_class=CommandedModel):
    (directory / "scale").write_text("1")
    model = ModelConfig(f"{__name__}:{model_class.__name__}", {"directory": str(directory)})
    return create_config(ensemble=EnsembleConfig(aggregation=aggregation), model=model)


def read_pid(directory):
    return int((directory / "pid").read_text())


def list_weight_inodes(pid):
    return {line.split()[4] for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "expunge-weights" in line}


async def wait_for_scores(running, **options):
    async with asyncio.timeout(WAIT_SECONDS):
        while (reply := await running.predict_texts(["free money"], **options)).status != 200:
            assert reply.status == 503
            await asyncio.sleep(0.05)
    return reply.parse_json()["scores"]


@each_aggregation
async def test_process_that_ends_is_replaced_without_the_store(tmp_path, monkeypatch, aggregation):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, aggregation)) as running:
        expected_scores = running.plane.compute_scores(["free money"])
        running.plane.objects.clear()
        inodes = list_weight_inodes(read_pid(tmp_path))
        for text, expected_status in (("crash", 500), ("kill", 503), ("hang", 500)):
            assert await wait_for_scores(running) == expected_scores
            with monkeypatch.context() as patch:
                if text == "hang":
                    patch.setattr(remote_ensembles, "MIN_SCORING_TIMEOUT_SECONDS", 0.5)
                assert (await running.predict_texts([text])).status == expected_status
        assert await wait_for_scores(running) == expected_scores
        assert list_weight_inodes(read_pid(tmp_path)) == inodes != set(), "the new process must get no copies"
        await wait_until(running.predictor.is_serving)
    await wait_until(lambda: not is_running(read_pid(tmp_path)))


async def test_new_process_gets_voters_whose_files_are_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "count_sharing_slots", lambda connection_count: 0)
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        assert (await running.predict_texts(["crash"])).status == 500
        assert await wait_for_scores(running) == running.plane.compute_scores(["free money"])


async def test_panic_fails_only_its_own_request(tmp_path):
    config = create_plug_in_config(tmp_path)
    async with start_predictor(tmp_path, config) as running, running.connect() as (reader, writer):
        pid = read_pid(tmp_path)
        writer.write(b"".join(encode_request({"texts": [text]}) for text in ("hello", "panic", "lunch")))
        replies = [await read_response(reader) for _ in range(3)]
        assert ([reply.status for reply in replies], read_pid(tmp_path)) == ([200, 500, 200], pid)
        assert b"the model raised PanicException" in replies[1].body


@each_aggregation
async def test_both_processes_release_replaced_weights_without_a_collection(request, tmp_path, aggregation):
    gc.disable()  # A purge does not wait for a collection.
    request.addfinalizer(gc.enable)
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, aggregation)) as running:
        plane, pid = running.plane, read_pid(tmp_path)
        await wait_for_scores(running)
        assert (await running.predict_texts(["panic"])).status == 500
        old_inodes = list_weight_inodes(pid)
        assert old_inodes
        version = plane.commit_version({0: plane.create_model(7), 1: None, 5: None})
        assert await wait_for_scores(running, min_version=version) == plane.compute_scores(["free money"])
        await wait_until(lambda: old_inodes.isdisjoint(list_weight_inodes(pid) | list_weight_inodes(os.getpid())))


async def test_replacement_with_other_files_scores_nothing_until_they_are_restored(tmp_path, monkeypatch):
    monkeypatch.setattr(ensemble_loader, "MAX_MODEL_RETRY_SECONDS", 1)
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        scores, loader = await wait_for_scores(running), running.predictor._loader
        (tmp_path / "scale").write_text("2")
        assert await wait_for_scores(running) == scores
        await running.predict_texts(["crash"])
        await wait_until(lambda: "differs from the pin" in str(loader.list_model_errors()))
        assert ((await running.predict_texts()).status, running.predictor.is_serving()) == (503, False)
        (tmp_path / "scale").write_text("1")
        assert await wait_for_scores(running) == scores


async def test_version_whose_pin_has_empty_logits_is_not_served_before_they_are_pinned(tmp_path, monkeypatch):
    config = create_plug_in_config(tmp_path)
    plane, proposals = FakeControlPlane(config), []
    (ensemble,), call = plane.catalog.ensembles, plane.call

    async def record_proposal(request, *arguments):
        return proposals.append(request) if isinstance(request, protocol.PinModel) else await call(request, *arguments)

    monkeypatch.setattr(plane, "call", record_proposal)
    ensemble = replace(ensemble, serving_pin=replace(ensemble.serving_pin, probe_logits=b""))
    plane.catalog = replace(plane.catalog, ensembles=(ensemble,), cluster_version=2)
    plane.commit_version({0: plane.create_model(0)})
    async with start_predictor(tmp_path, config, plane, waits_for_lease=False) as running:
        await wait_until(lambda: len(proposals) > 2)
        assert not running.predictor.is_serving()
        plane.catalog = replace(plane.catalog, ensembles=(add_pin(ensemble, "serving", proposals[0].fingerprint),))
        plane.commit_version({})
        assert await wait_for_scores(running) == plane.compute_scores(["free money"])


async def test_alias_of_a_built_in_model_is_summed_like_it(tmp_path):
    config = create_config(model=ModelConfig("expunge.models.logistic:LogisticModel"))
    async with start_predictor(tmp_path, config) as running:
        assert await wait_for_scores(running) == running.plane.compute_scores(["free money"])
        assert running.plane.reducers.requests


async def send_requests(running, texts):
    """Send one request for each of `texts` in one write. Return the replies."""
    async with running.connect() as (reader, writer):
        writer.write(b"".join(encode_request({"texts": [text]}, Expunge_Min_Version=0) for text in texts))
        return [await read_response(reader) for _ in texts]


async def send_batch(running, texts):
    return [reply.status for reply in await send_requests(running, texts)]


async def test_timeout_grows_with_the_length_of_a_text(tmp_path, monkeypatch):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=PerByteModel)) as running:
        await wait_for_scores(running)
        monkeypatch.setattr(remote_ensembles, "MIN_SCORING_TIMEOUT_SECONDS", 0)
        monkeypatch.setattr(remote_ensembles, "SCORING_TIMEOUT_RATIO", 0)
        assert (await running.predict_texts(["word " * 6000])).status == 200


async def test_lazy_load_that_exceeds_the_timeout_finishes_in_a_later_process(tmp_path, monkeypatch):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=LazyModel)) as running:
        statuses = []
        while 200 not in statuses and len(statuses) < 5:
            await wait_for_scores(running)
            with monkeypatch.context() as patch:
                patch.setattr(remote_ensembles, "MIN_SCORING_TIMEOUT_SECONDS", 0.5)
                patch.setattr(remote_ensembles, "SCORING_TIMEOUT_RATIO", 0)
                statuses.append((await running.predict_texts(["lazy"])).status)
        assert (statuses[0], statuses[-1]) == (500, 200)


async def test_probe_without_a_process_does_not_calibrate(tmp_path):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=PerInputModel)) as running:
        (tmp_path / "scale").write_text("no number")
        os.kill(read_pid(tmp_path), signal.SIGKILL)
        await wait_until(running.predictor._loader.list_model_errors)
        assert (await running.predict_texts()).status == 503
        (tmp_path / "scale").write_text("1")
        await wait_for_scores(running)
        assert running.predictor._batcher._queue._scorer.call_seconds >= 0.003


async def test_suspended_process_is_replaced_without_a_request(tmp_path, monkeypatch):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        pid = read_pid(tmp_path)
        monkeypatch.setattr(serving_process, "PING_TIMEOUT_SECONDS", 0.5)
        os.kill(pid, signal.SIGSTOP)
        version = running.plane.commit_version({0: None})
        await wait_until(lambda: running.predictor.get_version() == version)
        monkeypatch.undo()
        assert await wait_for_scores(running) == running.plane.compute_scores(["free money"])
        assert not is_running(pid)


async def test_repeated_request_that_crashed_a_shared_batch_gets_500(tmp_path, caplog):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        await wait_for_scores(running)
        # The repetition is scored alone at once, and so crashes one process instead of two.
        for crash_count in (2, 3):
            assert await send_batch(running, CRASHING_BATCH) == [200, 200, 500]
            await wait_for_scores(running)
            assert caplog.text.count("cannot load the model") == crash_count


async def test_crash_in_a_shared_batch_fails_only_its_own_request(tmp_path):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        await wait_for_scores(running)
        assert await send_batch(running, CRASHING_BATCH) == [200, 200, 500]


async def test_isolated_requests_do_not_run_beside_later_ones(tmp_path, monkeypatch):
    monkeypatch.setattr(scoring_queue, "STALLED_BATCH_SECONDS", WAIT_SECONDS)
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        await wait_for_scores(running)
        batch = asyncio.create_task(send_batch(running, ["hello", "crash", "block"]))
        await wait_until((tmp_path / "blocked").exists)
        later_request = asyncio.create_task(running.predict_texts(["crash"]))
        await asyncio.sleep(0.2)
        (tmp_path / "unblocked").touch()
        assert (await batch, (await later_request).status) == ([200, 500, 200], 500)


async def send_concurrent_requests(running, directory, blocked_texts, fatal_texts):
    """Return the statuses of both requests. The second crashes the process while the first is in a call."""
    await wait_for_scores(running)
    (directory / "blocked").unlink(missing_ok=True)
    blocked_request = asyncio.create_task(running.predict_texts(blocked_texts))
    await wait_until((directory / "blocked").exists)
    fatal_reply = await running.predict_texts(fatal_texts)
    return (await blocked_request).status, fatal_reply.status


@pytest.mark.parametrize(("blocked_count", "fatal_count"), [(2, 1), (1, 2)], ids=["long", "short"])
async def test_crash_beside_another_call_gives_500_only_to_a_repeated_input(
    tmp_path, monkeypatch, blocked_count, fatal_count
):
    monkeypatch.setattr(remote_ensembles, "MIN_SCORING_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(suspect_inputs, "RETENTION_SECONDS", 600)
    monkeypatch.setattr(scoring_queue.ScoringQueue, "_get_long_seconds", lambda _: 0)  # Two inputs are a long request.
    blocked_texts, fatal_texts = ["block"] * blocked_count, ["crash"] * fatal_count
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        assert await send_concurrent_requests(running, tmp_path, blocked_texts, fatal_texts) == (503, 503)
        await wait_for_scores(running)
        (tmp_path / "unblocked").touch()
        assert (await running.predict_texts(blocked_texts)).status == 200
        (tmp_path / "unblocked").unlink()
        assert await send_concurrent_requests(running, tmp_path, blocked_texts, fatal_texts) == (503, 500)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/serving-fatal-input-restarts-plug-in.md")
async def test_crash_does_not_fail_the_next_request(tmp_path):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        await wait_for_scores(running)
        (tmp_path / "scale").unlink()  # No new process can start, however late the next request is.
        await running.predict_texts(["crash"])
        assert (await running.predict_texts()).status == 200


async def test_long_request_outlasts_erasures_and_repeats_only_the_changed_voters(tmp_path, monkeypatch):
    monkeypatch.setattr(versions, "PIN_REVOCATION_LEASE_FRACTION", 1)
    monkeypatch.setattr(remote_ensembles, "MIN_SCORING_TIMEOUT_SECONDS", 600)
    # Each chunk has one input, and each attempt ends at another one.
    monkeypatch.setattr(scoring_queue.ScoringQueue, "_get_batch_seconds", lambda _: 1e-9)
    monkeypatch.setattr(scoring_queue.ScoringQueue, "_get_chunk_seconds", lambda _: 1e-9)
    monkeypatch.setattr(scoring_queue.ScoringQueue, "_get_long_seconds", lambda _: 0)
    texts, calls_path = [f"gate {index}" for index in range(scoring_queue.MAX_RESTART_COUNT + 3)], tmp_path / "calls"
    calls_path.touch()
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=GatedModel)) as running:
        plane, request = running.plane, asyncio.create_task(running.predict_texts(texts))
        for index, text in enumerate(texts):
            await wait_until(lambda text=text: text in calls_path.read_text() or request.done())
            version = plane.commit_version({0: plane.create_model(8 + index)})
            plane.activate_version(version, min_version=version)
            await wait_until(lambda: plane.confirmed_version == plane.active_version)
            (tmp_path / text).touch()
        reply = (await request).parse_json()
        # Three voters at first, and the replaced one in each later attempt.
        assert calls_path.read_text().count(texts[0]) == 3 + len(texts)
        assert (reply["version"], reply["scores"]) == (version, plane.compute_scores(texts))


async def test_short_requests_overtake_a_call_that_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(remote_ensembles, "MIN_SCORING_TIMEOUT_SECONDS", 600)
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        blocked_request = asyncio.create_task(running.predict_texts(["block"]))
        try:
            await wait_until((tmp_path / "blocked").exists)
            assert ((await running.predict_texts()).status, blocked_request.done()) == (200, False)
        finally:
            (tmp_path / "unblocked").touch()
        assert (await blocked_request).status == 200


async def test_short_requests_overtake_long_ones_which_keep_their_version(tmp_path):
    texts = [f"free {index}" for index in range(1024)]
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=PerInputModel)) as running:
        expected_scores = running.plane.compute_scores(texts)
        long_requests = [asyncio.create_task(running.predict_texts(texts, min_version=0)) for _ in range(4)]
        await wait_until(lambda: sum(task.done() for task in long_requests) == 2)
        version = running.plane.commit_version({0: None})
        assert (await running.predict_texts()).parse_json()["version"] == version
        assert [task.result().status for task in long_requests if task.done()] == [429, 429]
        predictions = [reply.parse_json() for reply in await asyncio.gather(*long_requests) if reply.status == 200]
        assert [(item["version"], item["scores"]) for item in predictions] == [(1, expected_scores)] * 2


async def test_excess_short_requests_get_429_and_later_ones_are_answered(tmp_path):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=PerInputModel)) as running:
        bursts = await asyncio.gather(*(send_requests(running, ["hello"] * 200) for _ in range(10)))
        results = {(reply.status, reply.headers.get("retry-after")) for burst in bursts for reply in burst}
        assert results == {(200, None), (429, "1")}
        assert (await running.predict_texts()).status == 200


async def test_long_requests_that_have_not_started_hold_no_version(tmp_path):
    config = create_plug_in_config(tmp_path, model_class=PerInputModel)
    async with start_predictor(tmp_path, config) as running, running.connect() as (reader, writer):
        await wait_for_scores(running)
        writer.write(encode_request({"texts": ["block"] * 24}, Expunge_Min_Version=0) * 3)
        try:
            await wait_until((tmp_path / "blocked").exists)
            version = running.plane.commit_version({0: None})
            await wait_until(lambda: running.predictor.get_version() == version)
        finally:
            (tmp_path / "unblocked").touch()
        assert [(await read_response(reader)).parse_json()["version"] for _ in range(3)] == [1, 1, 2]


async def test_founding_plug_in_that_fails_its_background_checks_is_not_served(tmp_path):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path)) as running:
        plane, predictor = running.plane, running.predictor
        ensemble = replace(plane.catalog.ensembles[0], check_error="it fails (shard_isolation)")
        plane.catalog = replace(plane.catalog, ensembles=(ensemble,))
        scores = await wait_for_scores(running, min_version=plane.commit_version({}))
        plane.catalog = replace(plane.catalog, ensembles=(replace(ensemble, must_pass_checks=True),))
        assert (await running.predict_texts(min_version=plane.commit_version({}))).status == 503
        await wait_until(lambda: "shard_isolation" in str(predictor._loader.list_model_errors()))
        assert "`expunge ensemble unpin default`" in str(predictor._loader.list_model_errors())
        assert not predictor.is_serving()
        plane.catalog = replace(plane.catalog, ensembles=(ensemble,))
        assert await wait_for_scores(running, min_version=plane.commit_version({})) == scores


@each_aggregation
async def test_rejected_version_without_a_pin_is_applied_and_not_scored(tmp_path, aggregation):
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, aggregation)) as running:
        plane, predictor = running.plane, running.predictor
        scores, pinned_catalog = await wait_for_scores(running), plane.catalog
        ensemble = replace(plane.catalog.ensembles[0], check_error="it fails", must_pass_checks=True, serving_pin=None)
        plane.catalog = replace(plane.catalog, ensembles=(ensemble,))
        version = plane.commit_version({})
        await wait_until(lambda: predictor.get_version() == version)
        assert (await running.predict_texts(min_version=version)).status == 503
        await wait_until(predictor._loader.list_model_errors)
        assert not any(isinstance(request, protocol.PinModel) for request in plane.requests)
        plane.catalog = pinned_catalog
        assert await wait_for_scores(running, min_version=plane.commit_version({})) == scores


class DeclaredFileModel(CommandedModel):
    def __init__(self, specification):
        super().__init__(specification)
        self.model_files = {"base": self.directory / "base"}


ADDED_FILE_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/models-unpin-race-pins-old-file.md"
)


@pytest.mark.parametrize(
    ("old_name", "new_name"), [("base", "base"), pytest.param("base/old", "base/new", marks=ADDED_FILE_MARK)]
)
async def test_predictor_proposes_the_current_file_after_an_unpin(tmp_path, old_name, new_name):
    (tmp_path / old_name).parent.mkdir(exist_ok=True)
    (tmp_path / old_name).write_text("1")
    async with start_predictor(tmp_path, create_plug_in_config(tmp_path, model_class=DeclaredFileModel)) as running:
        plane = running.plane
        await wait_for_scores(running)
        (tmp_path / new_name).write_text("2")
        ensemble = replace(plane.catalog.ensembles[0], training_pin=None, serving_pin=None)
        plane.catalog = replace(plane.catalog, ensembles=(ensemble,))
        plane.requests.clear()
        plane.commit_version({})
        await wait_until(lambda: any(isinstance(request, protocol.PinModel) for request in plane.requests))
        proposal = next(request for request in plane.requests if isinstance(request, protocol.PinModel))
        assert proposal.fingerprint.file_digests == compute_file_digests(DeclaredFileModel(ensemble.specification))


def test_inputs_reach_the_process_unchanged():
    texts, features = pack_texts(["a", "", "привет"]), np.arange(6, dtype=np.float32).reshape(3, 2)
    for inputs in (texts, features, TextsWithFeatures(texts, features, np.array([True, False, True]))):
        decoded = decode_inputs(encode_inputs(selected := select_inputs(inputs, 1, 3)))
        assert repr(decoded) == repr(selected)
