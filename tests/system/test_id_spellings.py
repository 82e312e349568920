"""On a running cluster, no erasure misses another spelling of its id silently, or reaches an unnamed cluster."""

import gzip
import json
import os
import pty
import re
import subprocess

import pytest

from expunge.api import MAX_JSON_BODY_BYTES
from expunge.cli.main import run_command
from expunge.cluster.temporary import EXPUNGE_COMMAND, TemporaryCluster
from expunge.errors import InvalidInputError
from tests.support.commands import get_json_output
from tests.support.system import create_config, send_request
from tests.support.unchecked_ids import create_unchecked_config, delete_id_scan, store_unchecked_users
from tests.support.waiting import WAIT_SECONDS, wait_until

pytestmark = pytest.mark.xdist_group("id_spellings")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with TemporaryCluster(tmp_path_factory.mktemp("ids") / "expunge-data", create_config(), node_count=1) as cluster:
        yield cluster


def create_user_records(*user_ids):
    return [{"user_id": user_id, "text": f"text {index}", "label": index % 2} for index, user_id in enumerate(user_ids)]


def test_new_cluster_treats_both_cases_of_an_address_as_one_user(cluster):
    with cluster.create_client() as client:
        client.ingest(create_user_records("sam@example.org", "Sam@example.org", "aB", "Ab"))
        assert client.preview_erasure(["SAM@example.org", "aB"]).matched_records == [2, 1]
        assert client.erase(["sam@EXAMPLE.org"], wait="retrained").matched_records == 2
        assert client.get_receipt(user_id="Sam@example.org").receipt.user_id == "sam@example.org"
        for call in (client.erase, client.preview_erasure, lambda ids: client.ingest(create_user_records(*ids))):
            with pytest.raises(InvalidInputError, match="converted to a float"):
                call(["81.0"])


def test_stored_damaged_id_is_found_reported_by_its_erasure_and_erasable(start_cluster, tmp_path):
    cluster, path = start_cluster(create_unchecked_config(), node_count=1), tmp_path / "records.csv"
    connection = ("--data-directory", cluster.data_directory)
    path.write_text("user_id,text,label,weight\n81,a,0,1\n81.0,b,1,1\n81.0,c,1,1\nSam@example.org,d,0,1\n82,e,1,1\n")
    assert get_json_output("import", path, "--verbatim-ids", *connection)["ignored_columns"] == ["weight"]
    delete_id_scan(cluster)
    cluster.start()
    stored_ids = get_json_output("check-ids", *connection, expected_status=1)["ids"]
    assert [(item["user_id"], item["record_count"]) for item in stored_ids] == [("81.0", 2), ("Sam@example.org", 1)]
    result = get_json_output("erase", "81", *connection, expected_status=1)
    assert (result["matched_records"], result["damaged_ids"]) == (1, [{"user_id": "81.0", "record_count": 2}])
    with cluster.create_client() as client:
        with pytest.raises(InvalidInputError, match="records remain under a damaged spelling"):
            client.get_receipt(user_id="81")
        arguments = ("81.0", "--verbatim-ids", *connection)
        assert get_json_output("erase", *arguments, "--results", tmp_path / "results.csv")["matched_records"] == 2
        assert client.get_receipt(user_id="81").receipt.user_id == "81"
        assert get_json_output("receipt", "--user-id", *arguments)["receipt"]["user_id"] == "81.0"


@pytest.mark.parametrize(
    ("arguments", "answer", "is_asked", "is_erased"),
    [(["t1", "t2"], "n", True, False), (["t3", "t4"], "y", True, True), (["t5", "t6", "--yes"], "n", False, True)],
)
def test_bulk_erasure_names_its_cluster_and_asks_on_a_terminal(cluster, arguments, answer, is_asked, is_erased):
    command = [*EXPUNGE_COMMAND, "erase", *arguments, "--data-directory", cluster.data_directory]
    controller, terminal = pty.openpty()
    with os.fdopen(controller, "wb", buffering=0) as keyboard, os.fdopen(terminal) as stdin:
        keyboard.write(f"{answer}\n".encode())
        result = subprocess.run(command, stdin=stdin, capture_output=True, text=True, timeout=WAIT_SECONDS)
    assert f"2 user(s) from {cluster.read_description().gateway_urls[0]}" in result.stderr
    assert ("[y/N]" in result.stderr, result.returncode) == (is_asked, 3 if is_erased else 1)
    with cluster.create_client() as client:
        assert client.preview_erasure(arguments[:2]).is_already_erased == [is_erased] * 2


def test_gzip_bodies_are_bounded_and_null_is_an_absent_list(cluster):
    description = cluster.read_description()

    def post_body(path, body, encoding="gzip"):
        url, headers = description.gateway_urls[0], {"Content-Encoding": encoding}
        return send_request(url, "POST", path, description.token, body, headers)

    body = gzip.compress(json.dumps({"records": create_user_records("g1")}).encode())
    assert post_body("/v1/records", body).body["accepted"] == 1
    assert post_body("/v1/erasures", gzip.compress(b'{"user_ids": ["g1"], "records": null}')).status == 200
    assert (post_body("/v1/records", body[:-4]).status, post_body("/v1/records", body, "br").status) == (400, 400)
    assert post_body("/v1/records", gzip.compress(b" " * (MAX_JSON_BODY_BYTES // 64)) * 65).status == 413


@pytest.mark.parametrize(
    ("user_id", "line"),
    [
        *(
            (f"{4100 + index}", f"{{}}{separator}gdpr")
            for index, separator in enumerate([*" :|^~#/=¦；，", " - ", "::"])
        ),
        ("ann@example.org", "Ann Lee <{}>"),
        ("auth0|41", "{} 2026-01-04"),
        ("@bo:chat.example", "T-17^{}^closed"),
    ],
)
def test_list_with_a_second_field_is_refused(cluster, tmp_path, capsys, user_id, line):
    path, arguments = tmp_path / "list.txt", ["--data-directory", str(cluster.data_directory), "--no-header"]
    with cluster.create_client() as client:
        client.ingest(create_user_records(user_id))
    path.write_text(f"{line.format(user_id)}\n{line.format('unknown7')}\n")
    assert run_command(["erase", "--file", str(path), *arguments]) == 1
    assert re.search(r"line [12] (could|differs|has several)", capsys.readouterr().err)


def test_list_of_ids_that_hold_a_separator_is_erased_and_can_be_repeated(cluster, tmp_path):
    with cluster.create_client() as client:
        client.ingest(create_user_records("auth0|51", "Cy Ng", "Cy", "51"))
    (tmp_path / "list.txt").write_text("auth0|51\nCy Ng\nauth0|52\n")
    arguments = ("erase", "--file", tmp_path / "list.txt", "--count", 3, "--data-directory", cluster.data_directory)
    assert [get_json_output(*arguments)["matched_records"] for _ in range(2)] == [2, 2]


def test_list_is_erased_although_no_record_can_be_read(start_cluster, tmp_path):
    # The shard cannot be retrained, so the acknowledgment needs it dropped.
    cluster = start_cluster(create_config(extra="[erasure]\nmin_voting_share = 0.1\n"), node_count=1)
    (tmp_path / "list.txt").write_text("auth0|61\n")
    arguments = ("erase", "--file", tmp_path / "list.txt", "--data-directory", cluster.data_directory)
    with cluster.create_client() as client:
        client.ingest(create_user_records("auth0|61", *(f"u{index}" for index in range(40))))
        client.wait_until_settled(WAIT_SECONDS)
        for path in cluster.data_directory.glob("node-0/objects/shard-*/*-manifest"):
            path.unlink()
        result = get_json_output(*arguments, "--count", 1, "--wait", "acknowledged", "--timeout-seconds", 5)
        assert client.ingest(create_user_records("auth0|61")).suppressed == 1
        assert (result["state"], result["has_match"]) == ("acknowledged", None)


def test_edited_export_corrects_a_record_and_leaves_no_copy(cluster, tmp_path):
    user_id, path = "@dee:chat.example", tmp_path / "user.csv"
    connection = ("--data-directory", cluster.data_directory)
    with cluster.create_client() as client:
        client.ingest([{"user_id": user_id, "record_id": "01", "text": "@bo hi", "label": 1}])
        get_json_output("export", "--user-id", user_id, "--output", path, *connection)
        assert get_json_output("import", path, *connection)["conflict_count"] == 0
        path.write_text(path.read_text().replace('"1","undated","0"', '"0","undated","0"'))
        assert get_json_output("import", path, *connection)["conflict_count"] == 1
        path.write_text(path.read_text().replace('"0","undated","0"', '"0","undated","1"'))
        assert get_json_output("import", path, *connection)["conflict_count"] == 0
        assert client.preview_erasure([user_id, f"'{user_id}"], verbatim_ids=True).matched_records == [1, 0]


def test_erasure_reports_the_copy_that_the_previous_release_imported_from_its_export(start_cluster):
    cluster = start_cluster(create_unchecked_config("auto"), node_count=1)
    store_unchecked_users(cluster, "@eve:chat.example", "'@eve:chat.example")
    result = get_json_output(
        "erase", "@eve:chat.example", "--data-directory", cluster.data_directory, expected_status=1
    )
    assert result["damaged_ids"] == [{"user_id": "'@eve:chat.example", "record_count": 1}]


def test_json_body_may_start_with_a_byte_order_mark(cluster):
    description = cluster.read_description()

    def post_body(url, path, body):
        return send_request(url, "POST", path, description.token, json.dumps(body).encode("utf-8-sig"))

    reply = post_body(description.gateway_urls[0], "/v1/records", {"records": create_user_records("bom1", "bom2")})
    assert (reply.status, reply.body.get("accepted")) == (200, 2)
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
    assert post_body(description.predictor_urls[0], "/v1/predict", {"texts": ["hello"]}).status == 200
    assert post_body(description.gateway_urls[0], "/v1/erasures", {"user_ids": ["bom1"]}).status == 200


def test_access_request_leaves_an_audit_line_without_the_id(cluster, tmp_path):
    description = cluster.read_description()
    with cluster.create_client() as client:
        client.ingest(create_user_records("audited-a", "audited-a"))
    (log_path,) = cluster.data_directory.glob("*/logs/gateway.log")

    def read_audit_lines():
        return [json.loads(line) for line in log_path.read_text().splitlines() if "exported the records" in line]

    # The import of one user's file searches the user's records, which is no access request.
    (path := tmp_path / "user.csv").write_text("user_id,record_id,text,label\naudited-c,1,hello,0\n")
    line_count = len(read_audit_lines())
    get_json_output("import", path, "--data-directory", cluster.data_directory)
    for user_id in ("audited-a", "audited-b", "audited-a"):
        send_request(
            description.gateway_urls[0], "POST", "/v1/user-exports", description.export_token, {"user_id": user_id}
        )
    # A thread writes the log, so a line may appear after the reply to its request.
    wait_until(lambda: len(read_audit_lines()) >= line_count + 3)
    lines = read_audit_lines()[line_count:]
    assert [(line["record_count"], line["token_scope"], line["client_address"]) for line in lines] == [
        (count, "export", "127.0.0.1") for count in (2, 0, 2)
    ]
    assert lines[0]["user_pseudonym"] == lines[2]["user_pseudonym"] != lines[1]["user_pseudonym"]
    assert "audited-" not in log_path.read_text()
