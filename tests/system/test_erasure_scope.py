"""An erasure request over HTTP ignores no parameter, and no stored spelling of its ids."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import DamagedIdError, InvalidInputError
from tests.support.commands import get_json_output
from tests.support.system import send_request
from tests.support.unchecked_ids import create_unchecked_config, store_unchecked_users

pytestmark = pytest.mark.xdist_group("erasure_scope")

NUMBER_FORMATS = {"2201.00", "2201.000", "2201.000000000000000000", "2201,00", "2,201", "2.201", "2,201.00"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = create_unchecked_config()
    with TemporaryCluster(tmp_path_factory.mktemp("scope") / "expunge-data", config, node_count=1) as cluster:
        store_unchecked_users(cluster, "2201.001", *NUMBER_FORMATS, "3301", "3301.0", "100000.0")
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


def ingest_users(client, *user_ids):
    client.ingest([{"user_id": user_id, "text": "hello", "label": 0} for user_id in user_ids], verbatim_ids=True)


def post_body(cluster, path, body):
    description = cluster.read_description()
    return send_request(description.gateway_urls[0], "POST", path, description.token, body)


@pytest.mark.parametrize(
    "path", ["erasures?dry_run=true", "erasures?dry_run", "erasures?record_id=r1", "shards/0/audit?ensembel=next"]
)
def test_unknown_query_parameter_is_refused(cluster, client, path):
    ingest_users(client, "ann")
    reply = post_body(cluster, f"/v1/{path}", {"user_ids": ["ann"]})
    assert reply.status == 400
    assert "unknown query parameter" in reply.body["error"]
    assert client.preview_erasure(["ann"]).matched_records == [1]


def test_ensemble_in_the_query_of_a_prediction_is_refused(cluster, client):
    description = cluster.read_description()
    url = description.predictor_urls[0]
    reply = send_request(url, "POST", "/v1/predict?ensemble=next", description.token, {"texts": ["hello"]})
    assert reply.status == 400 and "`ensemble` in the body" in reply.body["error"]


def test_other_number_formats_of_an_id_are_reported_and_block_its_receipt(cluster, client):
    result = get_json_output("erase", "2201", "--data-directory", cluster.data_directory, expected_status=1)
    assert {item["user_id"] for item in result["damaged_ids"]} == NUMBER_FORMATS
    with pytest.raises(InvalidInputError, match="records remain under a damaged spelling"):
        client.get_receipt(user_id="2201")
    client.erase(NUMBER_FORMATS, verbatim_ids=True)
    assert client.get_receipt(user_id="2201").receipt.user_id == "2201"


def test_http_erasure_does_not_succeed_while_a_damaged_spelling_has_records(cluster, client):
    with ThreadPoolExecutor(10) as pool:
        bodies = [{"user_ids": [user_id]} for user_id in range(3301, 3311)]
        replies = list(pool.map(lambda body: post_body(cluster, "/v1/erasures", body), bodies))
    assert [reply.status for reply in replies] == [409] + [200] * 9
    assert replies[0].body["code"] == "damaged_id"
    assert client.preview_erasure(["3301", "3301.0"], verbatim_ids=True).is_already_erased == [True, False]
    with pytest.raises(DamagedIdError, match="1 records remain"):
        client.erase(["3301"], wait="queued")
    erasure_id = client.erase(["3301"], verbatim_ids=True).id
    assert erasure_id in replies[0].body["error"]
    client.erase([item.user_id for item in client.find_damaged_ids(["3301"])], verbatim_ids=True)
    assert client.erase(["3301"]).id == erasure_id


def test_erasure_of_a_long_list_does_not_succeed_while_a_damaged_spelling_has_records(cluster, client):
    reply = post_body(cluster, "/v1/erasures", {"user_ids": list(range(100_000, 110_001))})
    assert reply.status != 200 or client.preview_erasure(["100000.0"], verbatim_ids=True).matched_records == [0]


@pytest.mark.parametrize(
    ("method", "path"), [("POST", "/v1/ensembles/default/promotion?revision"), ("PUT", "/v1/quorum/node-0?generation")]
)
def test_precondition_above_64_bits_is_refused(cluster, method, path):
    description = cluster.read_description()
    reply = send_request(description.gateway_urls[0], method, f"{path}={2**64}", description.token)
    assert reply.status == 400 and path.partition("?")[2] in reply.body["error"]
