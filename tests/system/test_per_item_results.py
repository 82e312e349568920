"""Requests with `per_item=true`, and the report's count of repeated ids, on a real cluster."""

import itertools
import json
from datetime import UTC, datetime

import pyarrow as pa
import pytest

from expunge.api import ARROW_CONTENT_TYPE
from expunge.cluster.temporary import TemporaryCluster
from expunge.data.records.arrow_records import encode_arrow_records
from tests.support.serving import wait_until_serving
from tests.support.system import create_config, send_request

pytestmark = pytest.mark.xdist_group("per_item")


def create_record(user_id, **fields):
    return {"user_id": user_id, "text": "free money", "label": 1, "created_at": "2026-03-01T09:30:00Z"} | fields


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with TemporaryCluster(tmp_path_factory.mktemp("per_item"), create_config()) as cluster:
        wait_until_serving(cluster)
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


@pytest.fixture
def post_items(cluster):
    def post_body(path, body, headers=None):
        description = cluster.read_description()
        return send_request(
            description.gateway_urls[0], "POST", f"{path}?per_item=true", description.token, body, headers
        )

    return post_body


def list_outcomes(items):
    return [(item["status"], item.get("field")) for item in items]


def test_ingest_stores_exactly_the_valid_records(client, post_items):
    client.erase(["a-erased"])
    items = [
        (json.dumps(create_record("a0")), ("accepted", None)),
        (json.dumps(create_record("")), ("invalid", "user_id")),
        (json.dumps(create_record("a1", label=2)), ("invalid", "label")),
        ("null", ("invalid", None)),
        (json.dumps(create_record("a-erased")), ("suppressed", None)),
        (json.dumps(create_record("a2", created_at="yesterday")), ("invalid", "created_at")),
        (json.dumps(create_record("a3", weight=2)), ("invalid", "weight")),
        (json.dumps(create_record("a4", body="x")), ("invalid", None)),
        (json.dumps(create_record("a4", lable=0)), ("invalid", "lable")),
        (json.dumps(create_record(2**60)), ("invalid", "user_id")),
        ('{"user_id": "a5", "user_id": "a6", "text": "x", "label": 0}', ("invalid", "user_id")),
        (json.dumps(create_record("a7", text="cut \ud83d")), ("accepted", None)),
        ('{"user_id": "a8", "text": "\xff", "label": 0}', ("invalid", None)),
    ]
    body = f'{{"records": [{",".join(text for text, _ in items)}]}}'.encode("latin-1")
    reply = post_items("/v1/records", body)
    assert list_outcomes(reply.body["items"]) == [expected for _, expected in items]
    assert (reply.status, reply.body["accepted"], reply.body["suppressed"]) == (200, 2, 1)
    assert client.preview_erasure([f"a{index}" for index in range(9)]).matched_records == [1, 0, 0, 0, 0, 0, 0, 1, 0]


def test_arrow_stream_gets_a_result_for_each_row(client, post_items):
    table = pa.table({"user_id": ["b0", "7.0", "b2"], "text": ["x", "y", "z"], "label": [0, 1, None]})
    reply = post_items("/v1/records", bytes(encode_arrow_records(table)), {"Content-Type": ARROW_CONTENT_TYPE})
    assert list_outcomes(reply.body["items"]) == [("accepted", None), ("invalid", "user_id"), ("invalid", "label")]
    assert client.preview_erasure(["b0", "b2"]).matched_records == [1, 0]


def test_erasure_names_exactly_the_valid_items(client, post_items):
    client.ingest(create_record(f"c{index}", record_id=name) for index in range(4) for name in ("r0", "r1"))
    keys = [{"user_id": "c1", "record_id": "r0"}, {"user_id": "c2"}, {"user_id": "c3", "record_id": "NaN"}, "c3"]
    reply = post_items("/v1/erasures", {"user_ids": ["", "c0", "NaN", None, 1.5], "records": keys})
    assert [item["status"] for item in reply.body["user_ids"]] == ["invalid", "accepted", *["invalid"] * 3]
    expected = [("accepted", None), ("invalid", "record_id"), ("invalid", "record_id"), ("invalid", None)]
    assert list_outcomes(reply.body["records"]) == expected
    assert (reply.status, reply.body["erasure"]["id"]) == (200, client.erase(["c0"], keys[:1]).id)
    assert client.preview_erasure(["c0", "c1", "c2", "c3"]).matched_records == [0, 1, 2, 2]


def test_exact_integer_of_one_item_does_not_vouch_for_the_rounded_one_of_another(post_items):
    user_ids = [1234567890123456800, 1234567890123456801]
    for items in (
        post_items("/v1/records", {"records": list(map(create_record, user_ids))}).body["items"],
        post_items("/v1/erasures", {"user_ids": user_ids}).body["user_ids"],
    ):
        assert list_outcomes(items) == [("invalid", "user_id"), ("accepted", None)]


def test_id_is_not_accepted_on_the_evidence_of_an_invalid_item(post_items):
    keys = [{"user_id": f"12345678901234{digit}0000", "record_id": "r"} for digit in (5, 6)]
    keys.append({"user_id": "1234567890123456789", "record_id": ""})
    reply = post_items("/v1/erasures", {"records": keys})
    assert list_outcomes(reply.body["records"]) == [*[("invalid", "user_id")] * 2, ("invalid", "record_id")]
    assert (reply.status, reply.body["erasure"]) == (200, None)


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/erasures", b'{"user_ids": ["d0"], "user_ids": ["d1"]}'),
        ("/v1/erasures", b'{"user_ids": ["d0"], "dry_run": true}'),
        ("/v1/erasures", b'{"user_ids": ["d0"], "requested_at": "1960-01-01T00:00:00Z"}'),
        ("/v1/erasures", b'{"user_ids": "d0"}'),
        ("/v1/erasures", b'{"user_ids": []}'),
        ("/v1/erasures", b'["d0"]'),
        ("/v1/records", b'{"records": [{"user_id": "d0"'),
        ("/v1/records", b"{}"),
        ("/v1/records", b'{"records": [%s]}' % b",".join([b"0"] * 10_001)),
        ("/v1/records", b'{"records": [%s]}' % (b"[" * 5000 + b"]" * 5000)),
    ],
    ids=itertools.count(),
)
def test_fault_outside_the_items_refuses_the_request(client, post_items, path, body):
    assert post_items(path, body).status == 400
    assert client.preview_erasure(["d0", "d1"]).is_already_erased == [False, False]


def test_sdk_answers_for_values_without_a_json_form_across_chunks(client):
    records = [create_record("e0", text=f"text {index}") for index in range(10_003)]
    records[5], records[10_001], records[10_002] = create_record(float("nan")), create_record("e1", label=7), "e2"
    result = client.ingest_items(iter(records))
    assert [index for index, item in enumerate(result.items) if item.status == "invalid"] == [5, 10_001, 10_002]
    assert (result.accepted, len(result.items)) == (10_000, 10_003)
    assert "records[5].user_id must be a string or an integer" in result.items[5].reason
    items = client.erase_items([None, "e0", "\ud800", 1.0], [{"user_id": "e1"}], wait="retrained")
    assert [item.status for item in items.user_ids + items.records] == ["invalid", "accepted", *["invalid"] * 3]
    assert items.erasure.matched_records == 10_000
    assert client.erase_items([""]).erasure is None


def test_report_counts_a_user_once_however_the_requests_were_batched(client):
    user_ids = [f"f{index}" for index in range(300)]
    client.ingest(map(create_record, user_ids[1:]))
    since = datetime.now(UTC)
    first_erasures = [client.erase(user_ids[start : start + 100], wait="retrained") for start in (0, 100, 200)]
    replay_time = datetime.now(UTC)
    for start in (0, 150):
        client.erase(user_ids[start : start + 150], wait="retrained")
    report = client.get_erasure_report(since)
    assert (report.erasure_count, report.id_count, report.repeated_id_count) == (5, 300, 300)
    assert [(item.id, item.unmatched_count) for item in report.no_matches] == [(first_erasures[0].id, 1)]
    assert (report.matched_records, client.get_erasure_report(replay_time).id_count) == (299, 0)
