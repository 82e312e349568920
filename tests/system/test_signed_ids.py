"""In a default cluster, a phone number with and without its + are each other's damaged spelling."""

import shutil

import pytest

from expunge.errors import DamagedIdError, InvalidInputError
from tests.support.commands import get_json_output
from tests.support.system import create_config, send_request


def test_erasure_reports_the_other_sign_before_and_after_a_recovery(start_cluster, tmp_path):
    cluster, path = start_cluster(create_config(), node_count=1), tmp_path / "records.csv"
    connection = ("--data-directory", cluster.data_directory)
    for sign in ("+", ""):
        path.write_text(f"user_id,text,label\n{sign}15035550143,hello,0\n{sign}15035550177,free money,1\n")
        get_json_output("import", path, "--wait", *connection)
    result = get_json_output("erase", "+15035550143", *connection, expected_status=1)
    assert (result["matched_records"], result["damaged_ids"]) == (1, [{"user_id": "15035550143", "record_count": 1}])
    cluster.stop()
    shutil.rmtree(cluster.data_directory / "metadata")
    get_json_output("restore", "--from-disks", *connection)
    cluster.start()
    with cluster.create_client() as client:
        with pytest.raises(InvalidInputError, match="records remain under a damaged spelling"):
            client.get_receipt(user_id="+15035550143")
        with pytest.raises(DamagedIdError, match="1 records remain"):
            client.erase(["15035550177"])
        client.erase(["15035550143", "+15035550177"])
        assert client.get_receipt(user_id="+15035550143").receipt.user_id == "+15035550143"


def test_signs_pass_between_the_gateways_of_a_cluster_with_etcd(start_cluster):
    cluster = start_cluster(create_config(), node_count=3, metadata="etcd")
    description = cluster.read_description()
    body = {"records": [{"user_id": "15035550143", "text": "hello", "label": 0}]}
    assert send_request(description.gateway_urls[0], "POST", "/v1/records", description.token, body).status == 200
    for user_id, status in (("+15035550143", 409), ("15035550177", 200)):
        body = {"user_ids": [user_id]}
        assert (
            send_request(description.gateway_urls[1], "POST", "/v1/erasures", description.token, body).status == status
        )
