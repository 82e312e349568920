"""The gateway's HTTP contract: tokens, bad input, and the identity of an erasure."""

import http.client
import socket
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from expunge.api import ARROW_CONTENT_TYPE
from expunge.cluster.temporary import TemporaryCluster
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS

pytestmark = pytest.mark.xdist_group("gateway_routes")

RECORD = {"user_id": "valid", "text": "secret words", "label": 1}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with TemporaryCluster(tmp_path_factory.mktemp("gateway"), create_config(min_slice_seconds=0.2)) as cluster:
        with cluster.create_client() as client:
            client.ingest(create_records())
            client.wait_until_settled(WAIT_SECONDS)
        yield cluster


@pytest.fixture
def call(cluster):
    description = cluster.read_description()

    def call_gateway(method, path, body=None, headers=None, token="token", node_index=0):
        url = description.gateway_urls[node_index]
        return send_request(url, method, path, getattr(description, token or "", token), body, headers)

    return call_gateway


@pytest.mark.parametrize(
    ("method", "path", "allowed_token"),
    [
        ("POST", "/v1/records", "ingest_token"),
        ("POST", "/v1/erasures", "erase_token"),
        ("GET", "/v1/erasures/0", "erase_token"),
        ("GET", "/v1/predictors", "predict_token"),
        ("GET", "/v1/status", "token"),
        ("GET", "/v1/versions/1", "token"),
        ("GET", "/v1/shards/0/records", "token"),
        ("POST", "/v1/shards/9/audit", "token"),
        ("DELETE", "/v1/nodes/unknown", "token"),
    ],
)
def test_route_accepts_only_its_own_token_and_the_admin_token(call, method, path, allowed_token):
    assert [call(method, path, token=token).status for token in (None, "wrong")] == [401, 401]
    for token in ("token", "predict_token", "ingest_token", "erase_token"):
        assert (call(method, path, token=token).status != 403) == (token in ("token", allowed_token))


@pytest.mark.parametrize(
    ("invalid_fields", "field"),
    [
        ({"label": 2}, "label"),
        ({"user_id": 1.5}, "user_id"),
        ({"text": "x" * 65537}, "text"),
        ({"created_at": "soon"}, "created_at"),
    ],
)
def test_invalid_record_refuses_the_whole_request(call, invalid_fields, field):
    batch_number = call("POST", "/v1/records", {"records": []}).body["batch_number"]
    reply = call("POST", "/v1/records", {"records": [RECORD, RECORD | invalid_fields]})
    assert (reply.status, reply.body["code"]) == (400, "invalid_input")
    assert f"record 1, field {field}" in reply.body["error"]
    assert "secret" not in reply.body["error"]
    assert call("POST", "/v1/records", {"records": []}).body["batch_number"] == batch_number


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"{",
        b"\xff",
        {},
        {"user_ids": "u1"},
        {"user_ids": [1.0]},
        {"user_ids": [""]},
        {"users": ["u1"]},
        {"records": [{"user_id": "u1"}]},
        {"user_ids": ["u"] * 100_001},
    ],
    ids=range(10),
)
def test_invalid_erasure_is_refused(call, body):
    reply = call("POST", "/v1/erasures", body)
    assert (reply.status, reply.body["code"]) == (400, "invalid_input")


def test_limits_and_unknown_resources_get_their_statuses(call, cluster):
    assert call("POST", "/v1/records", b"not arrow", {"Content-Type": ARROW_CONTENT_TYPE}).status == 400
    assert call("POST", "/v1/records", None, {"Content-Length": str(2**40)}).status == 413
    assert call("GET", "/v1/erasures/" + "0" * 32).status == 404
    assert call("GET", "/v1/erasures/0?wait=done").status == 400
    assert call("GET", f"/v1/versions/{2**70}").status == 404
    assert call("GET", "/v1/versions/0").status == 404
    assert call("GET", "/v1/unknown").body["code"] == "not_found"
    assert call("PUT", "/v1/status").status == 405
    address = urlsplit(cluster.read_description().gateway_urls[0])
    with socket.create_connection((address.hostname, address.port), timeout=WAIT_SECONDS) as connection:
        connection.sendall(b"GET /health/live HTTP/1.1\r\nLong: " + b"x" * 66_000)
        assert connection.recv(12) == b"HTTP/1.1 400"


def test_pipelined_head_does_not_count_the_body_before_it(cluster):
    description = cluster.read_description()
    address = urlsplit(description.gateway_urls[0])
    body = b'{"user_ids": ["pipelined"]}'.ljust(70_000)
    head = f"POST /v1/erasure-previews HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {description.token}\r\n"
    with socket.create_connection((address.hostname, address.port), timeout=WAIT_SECONDS) as connection:
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body + b"GET /health/live HTTP/1.1")
        for remainder in (b"", b"\r\nHost: gateway\r\n\r\n"):
            connection.sendall(remainder)
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.status == 200, response.read()
            response.read()


def test_bodies_with_too_many_values_are_refused_before_they_are_decoded(call):
    for path, field in (("/v1/erasures", "user_ids"), ("/v1/erasure-previews", "user_ids"), ("/v1/records", "records")):
        reply = call("POST", path, {field: [1] * 300_000})
        assert reply.status == 400 and "JSON values" in reply.body["error"]


def test_upgrade_offer_chunks_and_expectation_follow_http(cluster):
    description = cluster.read_description()
    address, body = urlsplit(description.gateway_urls[0]), b'{"user_ids": ["unknown"]}'
    connection = http.client.HTTPConnection(address.hostname, address.port, timeout=WAIT_SECONDS)
    cases = [
        ({"Connection": "Upgrade, HTTP2-Settings", "Upgrade": "h2c", "HTTP2-Settings": ""}, body, 200),
        ({"Connection": "Upgrade", "Upgrade": "h2c"}, iter([body[:5], body[5:]]), 200),
        ({"Content-Length": "0" * 5000 + str(len(body))}, body, 200),
        ({"Authorization": "Bearer wrong"}, body, 401),
        ({"Expect": "100-continue"}, body, 200),
        ({"Expect": "100-continue", "Content-Length": "10", "Authorization": "Bearer wrong"}, None, 401),
    ]
    with closing(connection):
        for headers, data, expected_status in cases:
            headers = {"Authorization": f"Bearer {description.token}"} | headers
            connection.request("POST", "/v1/erasure-previews", data, headers)
            response = connection.getresponse()
            assert response.status == expected_status, response.read()
            response.read()
            assert response.will_close == (data is None)


def test_other_preference_is_not_taken_for_respond_async(call):
    reply = call("POST", "/v1/erasures", {"user_ids": ["u7"]}, {"Prefer": "no-respond-async"})
    assert reply.status == 200


def test_repeated_erasure_is_the_same_erasure_at_any_gateway_before_and_after_its_purge(call):
    first = call("POST", "/v1/erasures", {"user_ids": ["u5", 12345]})
    repeat = call("POST", "/v1/erasures", {"user_ids": ["12345", "u5", "u5"]}, node_index=1)
    assert (first.status, repeat.status) == (200, 200)
    for field in ("id", "received_at", "acknowledged_at", "first_clean_version"):
        assert repeat.body[field] == first.body[field] is not None
    purged = call("GET", f"/v1/erasures/{first.body['id']}?wait=purged", node_index=2).body
    assert (purged["state"], purged["matched_records"], purged["unmatched_count"]) == ("purged", 1, 1)
    assert call("POST", "/v1/erasures", {"user_ids": ["u5", 12345]}).body == purged


def test_only_an_asynchronous_caller_gets_a_queued_erasure(call):
    body = {"user_ids": [f"u{index}" for index in range(60, 180)]}
    queued = call("POST", "/v1/erasures", body, {"Prefer": "respond-async"})
    assert (queued.status, queued.body["state"], queued.body["first_clean_version"]) == (202, "queued", None)
    acknowledged = call("POST", "/v1/erasures", body)
    assert (acknowledged.status, acknowledged.body["id"]) == (200, queued.body["id"])
    assert acknowledged.body["first_clean_version"] is not None


@pytest.mark.parametrize("path", ["/v1/versions/{}", "/v1/shards/{}/records"])
def test_path_integer_of_5000_digits_is_not_found(call, path):
    assert call("GET", path.format("1" * 5000)).status == 404
