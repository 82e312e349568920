"""How the consumer turns messages into requests, and how it handles each error of the cluster."""

import asyncio
import json
import random
import time
from datetime import UTC, datetime
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from expunge.api import ACCEPTED_ITEM, ErasureItemResults, IngestResult, ItemResult
from expunge.client.failover import CertificateError
from expunge.config import EnsembleConfig
from expunge.consumer import archive_watcher, retries
from expunge.consumer.delivery import Sender, create_erasure_deliveries, create_record_deliveries
from expunge.consumer.messages import Payload
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_REASON
from expunge.errors import (
    DamagedIdError,
    ExpungeError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    OverloadedError,
    RequestTooLargeError,
    UnavailableError,
)
from expunge.privacy.bodies import ArchiveCheck, DamagedId
from expunge.services.gateway.erasure_items import separate_erasure_items


class RecordingClient:
    """Accepts every item, unless `find_error` returns an exception for the request's items."""

    def __init__(self, find_error=lambda items: None):
        self.requests = []
        # The states of the next erasures' replies.
        self.states = []
        self.needs_search = False
        self._find_error = find_error

    def _record_request(self, options, **lists):
        lists = json.loads(msgspec.json.encode(lists))
        if error := self._find_error([item for items in lists.values() for item in items]):
            raise error
        self.requests.append(SimpleNamespace(**lists, **options))

    async def ingest_items(self, records):
        self._record_request({}, records=records)
        return IngestResult(len(records), 0, 0, 1, items=[ACCEPTED_ITEM] * len(records))

    async def submit_items(self, user_ids, records, **options):
        self._record_request(options, user_ids=user_ids, records=records)
        erasure = SimpleNamespace(id="e1", state=self.states.pop(0) if self.states else "acknowledged")
        results = [ACCEPTED_ITEM] * len(user_ids), [ACCEPTED_ITEM] * len(records)
        return ErasureItemResults(erasure, *results), self.needs_search


class ValidatingClient:
    """Judges the items of an erasure as a gateway does."""

    def __init__(self):
        self.erased_user_ids = set()

    async def submit_items(self, user_ids, records, **options):
        items = separate_erasure_items(
            msgspec.json.encode({"user_ids": user_ids, "records": records}), EnsembleConfig()
        )
        self.erased_user_ids.update(items.valid_body.user_ids if items.valid_body else ())
        return items.create_reply(None), False


async def run_deliveries(create_deliveries, client, payloads):
    sender, results = Sender(client), {}
    watcher = asyncio.create_task(sender.archive.check_until_cancelled())
    try:
        for delivery in create_deliveries(sender, payloads):
            await delivery.submit_messages()
            await delivery.confirm_messages()
            results |= delivery.results
    finally:
        watcher.cancel()
    return [results[index] for index in range(len(payloads))]


deliver_erasures = partial(run_deliveries, create_erasure_deliveries)
deliver_records = partial(run_deliveries, create_record_deliveries)


def create_payloads(*values, created_at=1000.0):
    return [Payload(json.dumps(value).encode(), created_at) for value in values]


def list_statuses(results):
    return [result.status for result in results]


@pytest.mark.parametrize(
    ("message", "expected_user_ids", "expected_records"),
    [
        ({"user_id": 7}, [7], []),
        ({"user_id": "u", "record_id": "r"}, [], [{"user_id": "u", "record_id": "r"}]),
        # The gateway refuses these two, and neither may become the erasure of a whole user.
        ({"user_id": "u", "record_id": None}, [], [{"user_id": "u", "record_id": None}]),
        ({"record_id": "r"}, [], [{"user_id": None, "record_id": "r"}]),
        ({"user_ids": ["u", "v"], "user_id": None, "record_id": None, "records": None}, ["u", "v"], []),
        ({"user_id": "u", "record_id": "r", "user_ids": [], "records": None}, [], [{"user_id": "u", "record_id": "r"}]),
        ({"user_ids": ["u"], "records": [{"user_id": "v", "record_id": 1}]}, ["u"], [{"user_id": "v", "record_id": 1}]),
    ],
)
async def test_erasure_message_names_its_items(message, expected_user_ids, expected_records):
    await deliver_erasures(client := RecordingClient(), create_payloads(message))
    assert [(item.user_ids, item.records) for item in client.requests] == [(expected_user_ids, expected_records)]


@pytest.mark.parametrize(
    "value",
    [
        None,
        b"",
        b"u1",
        b'"u1"',
        b"{}",
        b'{"user_id": null}',
        b'{"user_id": "u", "recordId": "r"}',
        b'{"user_id": "u", "text": "a record on the wrong topic", "label": 1}',
        b'{"user_id": "u", "user_id": "v"}',
        b'{"user_id": "u", "records": [{"record_id": "r"}]}',
        b'{"user_id": "u", "records": [{"user_id": "u", "record_id": "r"}]}',
        b'{"user_id": "u", "records": ["r"]}',
        b'{"user_id": "u", "records": []}',
        b'{"user_id": "u", "records": null}',
        b'{"user_id": "u", "user_ids": ["v"]}',
        b'{"user_ids": ["u"], "record_id": "r"}',
        b'{"user_ids": ["u"], "records": [{"record_id": "r"}]}',
        b'{"user_ids": ["u"], "records": ["r"]}',
        b'{"user_id": "u", "requested_at": "2026-03-01T00:00:00"}',
        b'{"user_id": "u", "\xff": 1}',
        b'{"user_id": %s}' % (b"[" * 100_000),
    ],
    ids=lambda value: repr(value)[:60],
)
async def test_malformed_erasure_message_erases_nothing(value):
    client = RecordingClient()
    results = await deliver_erasures(client, [Payload(value, 1000.0), *create_payloads({"user_id": "valid"})])
    assert list_statuses(results) == ["invalid", "accepted"]
    assert [request.user_ids for request in client.requests] == [["valid"]]


async def test_record_message_cannot_add_items_to_the_request():
    values = [b'{"a": 1}, {"b": 2}', b'{"a": 1}], "verbatim_ids": true, "x": [', b'\xef\xbb\xbf {"c": "\\ud83d"}\n']
    results = await deliver_records(client := RecordingClient(), [Payload(value, None) for value in values])
    assert list_statuses(results) == ["invalid", "invalid", "accepted"]
    assert [request.records for request in client.requests] == [[{"c": "\ufffd"}]]


async def test_erasures_share_a_request_only_within_a_second_and_with_equal_options():
    payloads = [
        *create_payloads({"user_id": "a"}, created_at=1000.9),
        *create_payloads({"user_id": "b"}, {"user_id": "c", "verbatim_ids": True}, created_at=1000.25),
        *create_payloads(
            {"user_id": "d", "reference": "T-1"}, {"user_id": "e", "requested_at": "1970-01-01T00:00:05Z"}
        ),
        *create_payloads({"user_id": "f"}, created_at=1001.0),
        *create_payloads({"user_id": "g"}, created_at=None),
    ]
    await deliver_erasures(client := RecordingClient(), payloads)
    assert [
        (item.user_ids, item.requested_at and item.requested_at.timestamp(), item.verbatim_ids, item.reference)
        for item in client.requests
    ] == [
        (["a", "b"], 1000.25, False, None),
        (["c"], 1000.25, True, None),
        (["d"], 1000, False, "T-1"),
        (["e"], 5, False, None),
        (["f"], 1001, False, None),
        (["g"], None, False, None),
    ]


async def test_message_time_in_the_future_does_not_make_an_erasure_invalid():
    await deliver_erasures(
        client := RecordingClient(), create_payloads({"user_id": "a"}, created_at=time.time() * 1000)
    )
    assert client.requests[0].requested_at <= datetime.now(UTC)


@pytest.mark.parametrize("error_type", [InvalidInputError, RequestTooLargeError, DamagedIdError])
async def test_refusal_of_a_whole_request_affects_only_its_cause(error_type):
    client = RecordingClient(lambda items: error_type("refused") if 5 in items else None)
    results = await deliver_erasures(client, create_payloads(*({"user_id": index} for index in range(9))))
    assert [index for index, status in enumerate(list_statuses(results)) if status == "invalid"] == [5]
    assert [user_id for request in client.requests for user_id in request.user_ids] == [0, 1, 2, 3, 4, 6, 7, 8]


async def test_failure_of_the_cluster_is_retried_and_makes_no_message_invalid(monkeypatch):
    monkeypatch.setattr(retries, "RETRY_DELAY_SECONDS", 0)
    errors = [UnavailableError("down"), OverloadedError("full"), ExpungeError("failed")]
    client = RecordingClient(lambda items: errors.pop() if errors else None)
    assert list_statuses(await deliver_records(client, create_payloads({"a": 1}))) == ["accepted"]
    assert (errors, len(client.requests)) == ([], 1)


def create_certificate_error():
    error = InvalidInputError("certificate has expired")
    error.__cause__ = CertificateError("certificate has expired")
    return error


@pytest.mark.parametrize("error", [ForbiddenError("no scope"), create_certificate_error()])
async def test_fault_of_the_configuration_stops_the_delivery(error):
    with pytest.raises(type(error)):
        await deliver_records(RecordingClient(lambda items: error), create_payloads({"a": 1}))


ROUNDED_IDS = ["1234567890123450000", "1298765432109870000"]
# Exact, although each ends in zeros: .NET's ticks of whole milliseconds.
TICK_IDS = ["638712864011230000", "638712864574560000", "638712865237890000"]


@pytest.mark.parametrize("seed", range(20))
async def test_result_of_an_erasure_does_not_depend_on_its_neighbors(seed):
    generator, ids = random.Random(seed), [*ROUNDED_IDS, *TICK_IDS, "1111222233334444555", "ann", "7.0"]
    payloads = create_payloads(*({"user_ids": generator.sample(ids, generator.choice([1, 1, 2]))} for _ in range(5)))
    expected_results = []
    for payload in payloads:
        expected_results += await deliver_erasures(ValidatingClient(), [payload])
    assert await deliver_erasures(ValidatingClient(), payloads) == expected_results


DOUBLE_IDS = [str(int(float(1_234_567_890_123_456_789 + 7_777_777_777 * index))) for index in range(12)]
DOUBLE_IDS = [text for text in DOUBLE_IDS if not text.endswith("0")]


@pytest.mark.parametrize("rounded_ids", [ROUNDED_IDS, DOUBLE_IDS])
async def test_exact_neighbor_does_not_make_a_rounded_list_valid(rounded_ids):
    payloads = create_payloads({"user_ids": rounded_ids}, {"user_id": "1111222233334444555"})
    assert list_statuses(await deliver_erasures(client := ValidatingClient(), payloads)) == ["invalid", "accepted"]
    assert client.erased_user_ids == {"1111222233334444555"}


async def test_ids_that_look_rounded_only_together_are_erased():
    payloads = create_payloads(*({"user_id": user_id} for user_id in TICK_IDS))
    assert list_statuses(await deliver_erasures(client := ValidatingClient(), payloads)) == ["accepted"] * 3
    assert client.erased_user_ids == set(TICK_IDS)


@pytest.mark.parametrize(
    "reason",
    [ROUNDED_COLUMN_REASON, "every long id has only zeros after digit 15, as a spreadsheet rounds it; export the ids"],
    ids=["current", "0.8.0"],
)
async def test_records_that_look_rounded_only_together_are_stored(reason):
    async def ingest_items(records):
        result = ACCEPTED_ITEM if len(records) == 1 else ItemResult("invalid", reason, "user_id")
        return IngestResult(0, 0, 0, 1, items=[result] * len(records))

    payloads = create_payloads(*({"user_id": user_id} for user_id in TICK_IDS))
    assert (
        list_statuses(await deliver_records(SimpleNamespace(ingest_items=ingest_items), payloads)) == ["accepted"] * 3
    )


@pytest.mark.parametrize(
    ("checks", "states", "expected_request_count"),
    [
        ([ArchiveCheck([], []), UnavailableError("down"), ArchiveCheck(["e1"], [])], ["queued"], 1),
        ([ArchiveCheck([], ["e1"]), ArchiveCheck(["e1"], [])], ["queued", "queued"], 2),
        ([NotFoundError("release 0.8.0"), NotFoundError("release 0.8.0")], ["queued", "queued", "acknowledged"], 3),
    ],
)
async def test_erasure_is_confirmed_only_by_the_archive(monkeypatch, checks, states, expected_request_count):
    monkeypatch.setattr(archive_watcher, "SLOW_CHECK_INTERVAL_SECONDS", 0)
    client = RecordingClient()
    client.states, client.check_archive = list(states), AsyncMock(side_effect=checks)
    assert list_statuses(await deliver_erasures(client, create_payloads({"user_id": "u"}))) == ["accepted"]
    assert (client.check_archive.await_count, len(client.requests)) == (len(checks), expected_request_count)


@pytest.mark.parametrize("fields", [{}, {"record_id": "m1"}])
async def test_records_under_another_spelling_make_only_their_message_invalid(fields):
    async def find_damaged_ids(user_ids, records):
        return [DamagedId("5.0", 2)] if 5 in [*user_ids, *(record["user_id"] for record in records)] else []

    client = RecordingClient()
    client.needs_search, client.find_damaged_ids = True, find_damaged_ids
    results = await deliver_erasures(client, create_payloads(*({"user_id": index} | fields for index in range(9))))
    assert [index for index, status in enumerate(list_statuses(results)) if status == "invalid"] == [5]
    assert ("2 records remain" in results[5].reason, len(client.requests)) == (True, 1)
