"""How the consumer turns messages into requests, and how it handles each error of the cluster."""

import json
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import pytest

from expunge.api import ACCEPTED_ITEM, IngestResult
from expunge.client.async_client import ErasedItems
from expunge.client.failover import CertificateError
from expunge.consumer import delivery
from expunge.consumer.delivery import Payload, deliver_erasures, deliver_records
from expunge.errors import (
    DamagedIdError,
    ExpungeError,
    ForbiddenError,
    InvalidInputError,
    OverloadedError,
    RequestTooLargeError,
    UnavailableError,
)


class RecordingClient:
    """Accepts every item, unless `find_error` returns an exception for the request's items."""

    def __init__(self, find_error=lambda items: None):
        self.requests = []
        self._find_error = find_error

    def _record_request(self, options, **lists):
        lists = json.loads(msgspec.json.encode(lists))
        if error := self._find_error([item for items in lists.values() for item in items]):
            raise error
        self.requests.append(SimpleNamespace(**lists, **options))

    async def ingest_items(self, records):
        self._record_request({}, records=records)
        return IngestResult(len(records), 0, 0, 1, items=[ACCEPTED_ITEM] * len(records))

    async def erase_items(self, user_ids, records, **options):
        self._record_request(options, user_ids=user_ids, records=records)
        return ErasedItems(None, [ACCEPTED_ITEM] * len(user_ids), [ACCEPTED_ITEM] * len(records))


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
    monkeypatch.setattr(delivery, "RETRY_DELAY_SECONDS", 0)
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
