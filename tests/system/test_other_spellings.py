"""No path overlooks a user's second valid spelling, and the erasure of a record reports on that record."""

from unittest.mock import Mock

import pyarrow as pa
import pytest

from expunge.cli import main
from expunge.client.sync_client import Client
from expunge.cluster.temporary import TemporaryCluster
from expunge.data.records.arrow_records import VERBATIM_METADATA, encode_arrow_records
from expunge.errors import DamagedIdError, InvalidInputError, NotFoundError
from tests.support.commands import get_json_output
from tests.support.system import create_config, send_request

pytestmark = pytest.mark.xdist_group("other_spellings")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("spellings") / "expunge-data"
    with TemporaryCluster(directory, create_config(), node_count=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


def create_record(user_id, record_id="m1"):
    return {"user_id": user_id, "record_id": record_id, "text": "hello", "label": 0}


def run_command(cluster, *arguments, expected_status=0):
    return get_json_output(*arguments, "--data-directory", cluster.data_directory, expected_status=expected_status)


def test_erasure_of_a_record_reports_that_record_under_the_other_sign(cluster, client):
    client.ingest([create_record("+15035550101"), create_record("+15035550101", "m2"), create_record("15035550101")])
    keys = [{"user_id": user_id, "record_id": "m1"} for user_id in ("+15035550101", "15035550101")]
    assert run_command(cluster, "erase", "+15035550101", "--record-id", "m2")["damaged_ids"] == []
    result = run_command(cluster, "erase", "+15035550101", "--record-id", "m1", expected_status=1)
    assert result["damaged_ids"] == [{"user_id": "15035550101", "record_count": 1}]
    for erase in (client.erase, client.erase_items):
        with pytest.raises(DamagedIdError, match="1 records remain"):
            erase(records=keys[:1])
    description = cluster.read_description()
    reply = send_request(description.gateway_urls[0], "POST", "/v1/erasures", description.token, {"records": keys[:1]})
    assert reply.status == 409
    client.erase(records=keys, wait="queued")


def test_list_with_both_spellings_gets_no_receipt_while_one_has_records(cluster, client):
    client.ingest(map(create_record, user_ids := ["+15035550102", "15035550102"]))
    client.erase(user_ids[:1], verbatim_ids=True)
    with pytest.raises(InvalidInputError, match="records remain under a damaged spelling"):
        client.get_user_receipts(user_ids)
    assert user_ids[1] in [item["user_id"] for item in run_command(cluster, "check-ids", expected_status=1)["ids"]]


@pytest.mark.parametrize(
    ("erased_id", "other_id"),
    [("+15035550103", "15035550103"), ("15035550104", "+15035550104"), ("ΝΙΚΟΣ.Π@EXAMPLE.GR", "νικος.π@example.gr")],
)
def test_other_spelling_is_not_stored_after_an_erasure(cluster, client, tmp_path, erased_id, other_id):
    client.ingest([create_record(erased_id)])
    client.erase([erased_id])
    records, message = [create_record("ann"), create_record(other_id)], "has been erased in another spelling"
    with pytest.raises(InvalidInputError, match=f"field user_id: the id {message}"):
        client.ingest(records)
    with pytest.raises(InvalidInputError, match=message):
        client.ingest_arrow(bytes(encode_arrow_records(table := pa.Table.from_pylist(records))))
    assert [item.status for item in client.ingest_items(records).items] == ["accepted", "invalid"]
    (path := tmp_path / "records.csv").write_text(f"user_id,text,label\nann,a,0\n{other_id},a,0\n")
    assert "line 3, field user_id" in run_command(cluster, "import", path, expected_status=1)["error"]
    assert client.preview_erasure([other_id]).matched_records == [0]
    # The flag declares another user.
    assert client.ingest(records, verbatim_ids=True).accepted == 2
    assert client.ingest_arrow(bytes(encode_arrow_records(table.replace_schema_metadata(VERBATIM_METADATA)))).accepted
    assert run_command(cluster, "import", path, "--verbatim-ids")["accepted"] == 2
    client.erase([other_id])
    assert client.ingest(records).suppressed == 1


def test_exit_status_of_a_record_erasure_follows_the_record(cluster, client):
    client.ingest(create_record("bo", record_id) for record_id in ("m1", "m2", "m3"))
    run_command(cluster, "erase", "bo", "--record-id", "M1", "--wait", "acknowledged", expected_status=3)
    run_command(cluster, "erase", "bo", "--record-id", "m1", "--record-id", "m2", "--wait", "acknowledged")
    assert run_command(cluster, "erase", "bo", "--record-id", "m1")["has_match"]


def test_search_without_ids_finds_nothing(cluster):
    """The SDK of 0.8.0 sends it after an erasure of records."""
    description, body = cluster.read_description(), {"user_ids": [], "verbatim_ids": False}
    reply = send_request(description.gateway_urls[0], "POST", "/v1/damaged-id-searches", description.token, body)
    assert reply.status == 200


def test_record_that_matches_nothing_is_reported_without_a_preview(cluster, client, monkeypatch):
    client.ingest([create_record("cy")])
    monkeypatch.setattr(Client, "preview_records", Mock(side_effect=NotFoundError("release 0.8.0")))
    arguments = ["erase", "cy", "--data-directory", str(cluster.data_directory), "--record-id"]
    assert main.run_command([*arguments, "typo"]) == 3
    assert main.run_command([*arguments, "m1"]) == 0
    assert Client.preview_records.call_count == 2
