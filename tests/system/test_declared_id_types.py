"""Running clusters whose ids have a declared type or pattern."""

import pytest

from expunge.errors import InvalidInputError
from tests.support.commands import get_json_output
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


def create_id_config(settings):
    return create_config().replace("[ensemble]\n", f"[ensemble]\n{settings}\n")


def test_cluster_of_phone_numbers_erases_every_spelling_and_stores_no_number_without_its_sign(start_cluster, tmp_path):
    cluster = start_cluster(create_id_config('user_id_type = "phone"\nrecord_id_type = "email"'), node_count=1)
    connection, path = ("--data-directory", cluster.data_directory), tmp_path / "records.csv"
    path.write_text("user_id,record_id,text,label\n+15035550143,M1@chat.example,a,0\n+1 (503) 555-0143,,b,1\n")
    get_json_output("import", path, "--wait", *connection)
    assert get_json_output("check-ids", *connection)["ids"] == []
    path.write_text("user_id,text,label\n15035550143,c,0\n")
    assert "type phone" in get_json_output("import", path, *connection, expected_status=1)["error"]
    with cluster.create_client() as client:
        client.create_ensemble("second", {"ensemble": {"shard_count": 2}})
        client.wait_until_built("second", WAIT_SECONDS)
        assert client.erase(["tel:+1-503-555-0143"], wait="retrained").matched_records == 2


def test_pattern_can_be_added_and_check_ids_lists_the_older_ids(start_cluster):
    cluster, record = start_cluster(create_config(), node_count=1), {"text": "hello", "label": 0}
    with cluster.create_client() as client:
        client.ingest(record | {"user_id": user_id} for user_id in ("u1", "ann", "15035550143", "+15035550143"))
    arguments = ("check-ids", "--data-directory", cluster.data_directory)
    assert [item["user_id"] for item in get_json_output(*arguments, expected_status=1)["ids"]] == ["15035550143"]
    cluster.config_text = create_id_config(r"user_id_pattern = 'u[0-9]+|\+[0-9]+'")
    cluster.start()
    stored_ids = get_json_output(*arguments, expected_status=1)["ids"]
    assert [item["user_id"] for item in stored_ids] == ["15035550143", "ann"]
    with cluster.create_client() as client:
        with pytest.raises(InvalidInputError, match="user_id_pattern"):
            client.ingest([record | {"user_id": "bob"}], verbatim_ids=True)
        with pytest.raises(InvalidInputError, match="verbatim_ids"):
            client.erase(["ann"])
        assert client.erase(["ann"], wait="retrained", verbatim_ids=True).matched_records == 1
