"""A predictor stays fair, bounds each event-loop iteration, and refuses excess load. No test measures wall time."""

import asyncio
import itertools
import json
import math
import random
import threading
import time
from collections import Counter
from unittest.mock import Mock

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.models.base import count_inputs, unpack_texts
from expunge.models.fused_ensemble import SummedEnsemble
from expunge.models.validation import create_probe_input
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.services.predictor import predict_route, scoring, scoring_queue
from expunge.services.predictor.connections import STEP_REQUEST_COUNT, HttpLimits, HttpServer
from tests.support.fake_serving import create_config, encode_request, read_response, start_predictor
from tests.support.waiting import wait_until_async

# A built-in model whose voters are not summed. It scores in the predictor's process, where a test can slow it down.
UNFUSED = EnsembleConfig(aggregation="mean_probability")


def slow_down_model(monkeypatch):
    """Make each input take 1 ms for each voter. Return the list of the threads that score requests."""
    threads, compute_scores = [], VoterEnsemble.compute_scores

    def compute_slowly(ensemble, inputs):
        if unpack_texts(inputs) != unpack_texts(create_probe_input(EnsembleConfig())):
            threads.append(threading.current_thread())
        time.sleep(0.001 * count_inputs(inputs) * ensemble.voter_count)
        return compute_scores(ensemble, inputs)

    monkeypatch.setattr(VoterEnsemble, "compute_scores", compute_slowly)
    return threads


async def test_short_requests_overtake_long_ones_which_never_run_on_the_event_loop(tmp_path, monkeypatch):
    texts = [f"free {index}" for index in range(1024)]
    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running:
        expected_scores = running.plane.compute_scores(texts)
        threads = slow_down_model(monkeypatch)
        long_requests = [asyncio.create_task(running.predict_texts(texts, min_version=0)) for _ in range(4)]
        await wait_until_async(lambda: sum(task.done() for task in long_requests) == 2)
        version = running.plane.commit_version({0: None})
        assert (await running.predict_texts()).parse_json()["version"] == version
        assert [task.result().status for task in long_requests if task.done()] == [429, 429]
        predictions = [reply.parse_json() for reply in await asyncio.gather(*long_requests) if reply.status == 200]
        assert [(item["version"], item["scores"]) for item in predictions] == [(1, expected_scores)] * 2
        assert threading.current_thread() not in threads


async def test_excess_short_requests_get_429_and_later_ones_are_answered(tmp_path, monkeypatch):
    async def send_burst():
        async with running.connect() as (reader, writer):
            writer.write(encode_request({"texts": ["hello"]}, Expunge_Min_Version=0) * 200)
            return [await read_response(reader) for _ in range(200)]

    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running:
        threads = slow_down_model(monkeypatch)
        replies = [reply for burst in await asyncio.gather(*(send_burst() for _ in range(10))) for reply in burst]
        assert {(reply.status, reply.headers.get("retry-after")) for reply in replies} == {(200, None), (429, "1")}
        assert (await running.predict_texts()).status == 200
        assert threading.current_thread() not in threads


async def test_batches_of_a_model_with_quick_calls_stay_on_the_event_loop(tmp_path, monkeypatch):
    """The scorer's clock advances 0.1 ms for each input, so the burst and the long request each need many batches."""
    batches, compute_scores = [], VoterEnsemble.compute_scores

    def record_batch(ensemble, inputs):
        batches.append((threading.current_thread(), count_inputs(inputs)))
        return compute_scores(ensemble, inputs)

    monkeypatch.setattr(VoterEnsemble, "compute_scores", record_batch)
    monkeypatch.setattr(scoring, "time", Mock(perf_counter=lambda: sum(count for _, count in batches) * 0.0001))
    async with (
        start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running,
        running.connect() as (reader, writer),
    ):
        writer.write(encode_request({"texts": ["hello"]}, Expunge_Min_Version=0) * 200)
        assert {(await read_response(reader)).status for _ in range(200)} == {200}
        assert (await running.predict_texts(["hello"] * 1024, min_version=0)).status == 200
    threads, input_counts = zip(*batches[scoring.PROBE_COUNT :], strict=True)
    assert set(threads) == {threading.current_thread()}
    assert max(input_counts) <= 100


class LoopingClient(asyncio.Transport):
    """The transport of a connection whose client sends its next request as soon as it has a reply."""

    REQUEST = encode_request({"texts": ["hello"]}, Expunge_Min_Version=0)

    def __init__(self, running, status_counts):
        super().__init__()
        self._status_counts, self._is_closed = status_counts, False
        self._connection = running.predictor._http.create_connection()
        self._connection.connection_made(self)
        self._connection.data_received(self.REQUEST)

    def write(self, response):
        self._status_counts[int(response[9:12])] += 1
        asyncio.get_running_loop().call_soon(lambda: self._is_closed or self._connection.data_received(self.REQUEST))

    def is_closing(self):
        return self._is_closed

    def abort(self):
        self._is_closed = True

    def get_write_buffer_size(self):
        return 0


def start_looping_clients(running):
    """Return the clients, and the number of their replies by status."""
    status_counts = Counter()
    return [LoopingClient(running, status_counts) for _ in range(4096)], status_counts


async def test_refusals_leave_most_of_the_cpu_time_to_the_model(tmp_path, monkeypatch):
    input_counts, compute_scores = [], VoterEnsemble.compute_scores

    def compute_for_100_microseconds_an_input(ensemble, inputs):
        end_time = time.thread_time() + 0.0001 * count_inputs(inputs)
        scores = compute_scores(ensemble, inputs)
        while time.thread_time() < end_time:
            pass
        input_counts.append(count_inputs(inputs))
        return scores

    monkeypatch.setattr(VoterEnsemble, "compute_scores", compute_for_100_microseconds_an_input)
    monkeypatch.setattr(scoring, "time", Mock(perf_counter=lambda: sum(input_counts) * 0.0001))
    async with start_predictor(tmp_path, create_config(ensemble=UNFUSED), http_limits=HttpLimits(5000)) as running:
        assert (await running.predict_texts(min_version=0)).status == 200
        clients, status_counts = start_looping_clients(running)
        await wait_until_async(lambda: status_counts[429])
        status_counts.clear()
        start_time = time.thread_time()
        await wait_until_async(lambda: time.thread_time() > start_time + 1)
        model_share = status_counts[200] * 0.0001 / (time.thread_time() - start_time)
        for client in clients:
            client.abort()
    assert status_counts.keys() == {200, 429}
    assert model_share > 0.4, status_counts


async def test_saturated_built_in_model_answers_few_requests_in_each_iteration(tmp_path):
    """Applying a version and renewing the lease take many iterations."""
    async with start_predictor(tmp_path, http_limits=HttpLimits(5000)) as running:
        assert (await running.predict_texts(min_version=0)).status == 200
        clients, status_counts = start_looping_clients(running)
        answer_counts = []
        while status_counts[200] < 20_000:
            answer_counts.append(status_counts[200])
            await asyncio.sleep(0)
        for client in clients:
            client.abort()
    assert max(after - before for before, after in itertools.pairwise(answer_counts)) <= 256
    assert status_counts.keys() <= {200, 429}


async def test_long_requests_that_have_not_started_hold_no_version(tmp_path, monkeypatch):
    has_started, may_finish, compute_scores = threading.Event(), threading.Event(), VoterEnsemble.compute_scores
    input_counts = []

    def compute_when_allowed(ensemble, inputs):
        if count_inputs(inputs) > 1:
            has_started.set()
            may_finish.wait()
        input_counts.append(count_inputs(inputs))
        return compute_scores(ensemble, inputs)

    monkeypatch.setattr(VoterEnsemble, "compute_scores", compute_when_allowed)
    monkeypatch.setattr(scoring, "time", Mock(perf_counter=lambda: sum(input_counts) * 0.001))
    async with (
        start_predictor(tmp_path, create_config(ensemble=UNFUSED)) as running,
        running.connect() as (reader, writer),
    ):
        writer.write(encode_request({"texts": ["hello"] * 64}, Expunge_Min_Version=0) * 6)
        try:
            await wait_until_async(has_started.is_set)
            version = running.plane.commit_version({0: None})
            await wait_until_async(lambda: running.predictor.get_version() == version)
        finally:
            may_finish.set()
        assert [(await read_response(reader)).parse_json()["version"] for _ in range(6)] == [1, 1, 2, 2, 2, 2]


async def test_request_of_evaluate_is_scored_in_small_chunks_beside_short_requests(tmp_path, monkeypatch):
    """The scorer's clock advances 1.5 µs for each input, as for a built-in model."""
    input_counts, compute_scores = [], SummedEnsemble.compute_scores

    def record_batch(ensemble, inputs):
        input_counts.append(count_inputs(inputs))
        return compute_scores(ensemble, inputs)

    monkeypatch.setattr(SummedEnsemble, "compute_scores", record_batch)
    monkeypatch.setattr(
        scoring, "time", Mock(perf_counter=lambda: sum(input_counts) * 15e-7 + len(input_counts) * 5e-5)
    )
    monkeypatch.setattr(scoring_queue, "SHORT_TRAFFIC_SECONDS", math.inf)
    async with start_predictor(tmp_path) as running:
        for _ in range(20):
            for texts in (["hello"], ["hello"] * 1024):
                assert (await running.predict_texts(texts, min_version=0)).status == 200
    assert max(input_counts) <= 300


async def test_pipelined_requests_are_parsed_round_robin_over_many_iterations():
    bodies = []

    def handle_request(connection, index, body):
        bodies.append(bytes(body))
        connection.send_response(index, b"")

    server = HttpServer(lambda *head: handle_request, HttpLimits(10), Mock())
    transports = [Mock(is_closing=lambda: False) for _ in range(3)]
    for transport, body, count in zip(transports, (b"first", b"second", b"single"), (400, 400, 1), strict=True):
        connection = server.create_connection()
        connection.connection_made(transport)
        connection.data_received(encode_request(body) * count)
    assert [transport.pause_reading.call_count for transport in transports] == [1, 1, 0]
    await wait_until_async(lambda: len(bodies) == 801)
    assert bodies.index(b"single") == 2
    assert abs(bodies[:400].count(b"second") - 200) <= STEP_REQUEST_COUNT
    assert [transport.resume_reading.call_count for transport in transports] == [1, 1, 0]


@pytest.mark.parametrize("feature_count", [0, 100])
async def test_body_that_is_decoded_in_parts_keeps_its_scores_and_limits(tmp_path, feature_count):
    generator = random.Random(0)
    texts = ["".join(generator.choices(["free ", '","', "\\", "]}", "é"], k=500)) for _ in range(1025)]
    name, inputs = ("features", [[generator.random()] * 100 for _ in texts]) if feature_count else ("texts", texts)
    async with start_predictor(
        tmp_path, create_config(ensemble=EnsembleConfig(feature_count=feature_count))
    ) as running:
        reply = await running.send_request(encode_request({name: inputs[:1024]}))
        assert reply.parse_json()["scores"] == running.plane.compute_scores(inputs[:1024])
        for body in ({name: inputs}, {name: [*inputs[:1000], None]}, {name: inputs[:1000], "other": 1}):
            assert (await running.send_request(encode_request(body))).status == 400


def test_parts_of_a_damaged_body_are_valid_only_if_the_whole_is(monkeypatch):
    def decode_parts(parts):
        try:
            return [text for part in parts for text in predict_route.decode_texts(part)[0]]
        except InvalidInputError:
            return None

    monkeypatch.setattr(predict_route, "DECODE_STEP_BYTES", 3)
    generator = random.Random(0)
    for _ in range(5000):
        body = bytearray(json.dumps({"texts": ["a,b", '"]', "\\", "", "c"]}).encode())
        index = generator.randrange(len(body) + 1)
        body[index : index + generator.randrange(3)] = generator.choices(b'[]{}",\\ x', k=generator.randrange(3))
        assert decode_parts(predict_route.split_body(body)) == decode_parts([body]), body


@pytest.mark.parametrize("names", list(itertools.permutations(["texts", "features", "ensemble"])))
def test_body_with_null_features_is_split_in_any_order_of_its_fields(monkeypatch, names):
    monkeypatch.setattr(predict_route, "DECODE_STEP_BYTES", 3)
    fields = {"texts": ["first", "second", "third"], "features": None, "ensemble": "next"}
    body = json.dumps({name: fields[name] for name in names}).encode()
    parts = list(map(predict_route.decode_texts, predict_route.split_body(body)))
    assert ([texts for texts, _ in parts], parts[-1][1]) == ([["first"], ["second"], ["third"]], "next")
