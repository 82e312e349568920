"""Previews, results, receipts, reports and scheduled audits on real clusters."""

import csv
import json
import os
import shutil
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from expunge import Client
from expunge.cluster.credentials import read_secrets
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import InvalidInputError, NotFoundError
from expunge.privacy.receipt_page import verify_receipt
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import declare_disks_destroyed
from tests.support.in_memory_shard import create_record
from tests.support.restores import unmount_archive
from tests.support.system import (
    SHARD_COUNT,
    create_config,
    create_records,
    get_settled_digests,
    get_shard_index,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

pytestmark = pytest.mark.xdist_group("privacy")

RECORDS = create_records()
RECORD_COUNTS = Counter(record["user_id"] for record in RECORDS)


def load_records(cluster):
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each test erases its own users, all below u100."""
    with TemporaryCluster(tmp_path_factory.mktemp("privacy"), create_config()) as cluster:
        load_records(cluster)
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


@pytest.fixture
def run_command(cluster):
    """Run a command with nothing but the erase token."""
    description = cluster.read_description()
    environment = {"EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls), "EXPUNGE_TOKEN": description.erase_token}

    def run_with_erase_token(*arguments, expected_status=0):
        result = run_expunge(*arguments, environment=environment)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout

    return run_with_erase_token


def read_results(path):
    assert path.stat().st_mode & 0o777 == 0o600
    with path.open(encoding="utf-8-sig", newline="") as file:
        return [(row["user_id"], row["result"], int(row["matched_records"])) for row in csv.DictReader(file)]


def test_preview_erases_nothing_and_agrees_with_the_results(client, run_command, tmp_path):
    client.erase(["u3"], wait="retrained")
    path, results_path = tmp_path / "requests.csv", tmp_path / "results.csv"
    path.write_text("Ticket;User ID\r\n1;u0\r\n2;u1\r\n3;u3\r\n4;@nobody\r\n5;u0\r\n", encoding="utf-8-sig")
    sequence = client.get_status().erasure_sequence
    unmatched = [("u3", "already_erased", 0), ("'@nobody", "no_match", 0)]

    assert "2 match 11 records" in run_command("erase", "--file", path, "--dry-run", "--results", results_path)
    assert read_results(results_path) == [("u0", "would_erase", 6), ("u1", "would_erase", 5), *unmatched]
    assert client.get_status().erasure_sequence == sequence

    for _ in range(2):  # A repeat joins the erasure, and so has its results.
        assert "Records removed: 11" in run_command("erase", "--file", path, "--count", 5, "--results", results_path)
        assert read_results(results_path) == [("u0", "erased", 6), ("u1", "erased", 5), *unmatched]


def test_preview_counts_new_records_once_and_omits_erased_records(client):
    client.erase(records=[{"user_id": "u6", "record_id": "r0"}])
    client.ingest([create_record("u6", 2, record_id="new"), *(item for item in RECORDS if item["user_id"] == "u6")])
    matches = client.preview_erasure(["u6", "u6"])
    assert (matches.matched_records, matches.total_matched_records, matches.is_already_erased[0]) == ([6, 6], 6, False)
    user_ids = [f"u{index}" for index in range(100, 1000)]
    assert client.preview_erasure(user_ids).matched_records == [RECORD_COUNTS[user_id] for user_id in user_ids]


def test_user_receipt_of_a_bulk_erasure_shows_only_that_user(client):
    user_ids = [f"u{index}" for index in range(10, 40)]
    erasure = client.erase(user_ids, wait="purged")
    digests = get_settled_digests(client)
    (whole,) = client.get_receipt(erasure.id).receipt.erasures
    assert (whole.id_count, whole.matched_records) == (30, sum(RECORD_COUNTS[user_id] for user_id in user_ids))
    assert [shard.model_digest for shard in whole.shards] == digests
    for name in ("received_at", "acknowledged_at", "retrained_at", "purged_at", "first_clean_version"):
        assert getattr(whole, name) == getattr(erasure, name) is not None
    for user_id in user_ids:
        (part,) = client.get_receipt(user_id=user_id).receipt.erasures
        shard_index, count = get_shard_index(user_id), RECORD_COUNTS[user_id]
        assert (part.id, part.scope, part.id_count, part.matched_records) == (erasure.id, "user", 1, count)
        assert [(shard.index, shard.matched_records) for shard in part.shards] == [(shard_index, count)]
        assert part.shards[0].model_digest == digests[shard_index]
    with pytest.raises(InvalidInputError, match=r"user_ids\[1\]"):
        client.get_erasure_results(erasure.id, ["u10", "u100"])


def test_version_check_follows_several_erasures_of_one_user(client):
    def check_version(version):
        check = client.get_receipt(user_id="u42", check_version=version).receipt.version_check
        return check.could_include_user, check.reason

    first_version = client.wait_until_settled(WAIT_SECONDS).version
    assert check_version(first_version) == (True, "not_erased")
    with pytest.raises(NotFoundError):
        client.get_receipt(user_id="u42")
    records = [{"user_id": "u42", "record_id": record_id} for record_id in ("r0", "r1", "missing")]
    client.erase(records=records, wait="retrained")
    second_version = client.get_status().version
    assert check_version(second_version) == (True, "records_only")
    erasure = client.erase(["u42"], records=[{"user_id": "u42", "record_id": "r2"}], wait="retrained")
    client.erase(["u42", "u43"], wait="retrained")

    assert check_version(first_version) == check_version(second_version) == (True, "before_erasure")
    assert check_version(erasure.first_clean_version) == (False, "after_first_clean_version")
    parts = client.get_receipt(user_id="u42").receipt.erasures
    expected = [("records", 3, 2, 1), ("user", 1, 4, 0), ("user", 1, 0, 1)]
    assert [(part.scope, part.id_count, part.matched_records, part.unmatched_count) for part in parts] == expected
    with pytest.raises(NotFoundError):
        check_version(client.get_status().version + 1000)


def test_saved_receipts_verify_without_a_cluster(cluster, client, run_command, tmp_path):
    client.erase(["u50"], wait="purged")
    key_path, paths = tmp_path / "key.pem", [tmp_path / "receipt.html", tmp_path / "receipt.json"]
    key_path.write_text(run_command("receipt-key"))
    assert "Backups" in run_command("receipt", "--user-id", "u50", "--output", paths[0], "--output", paths[1])
    for path in paths:
        assert path.stat().st_mode & 0o777 == 0o600
        assert get_json_output("receipt", "--verify", path, "--public-key", key_path)["receipt"]["user_id"] == "u50"
        assert run_expunge("receipt", "--verify", path).returncode == 1
        path.write_text(path.read_text().replace("u50", "u51", 1))
        error = get_json_output("receipt", "--verify", path, "--public-key", key_path, expected_status=1)
        assert error["code"] == "invalid_receipt"
    assert not [path for path in cluster.data_directory.rglob("*.log") if "u50" in path.read_text()]


def test_receipt_without_a_match_says_so_first(client, run_command, tmp_path):
    version = client.erase(["misspelled"], wait="purged").first_clean_version
    path = tmp_path / "receipt.html"
    text = run_command("receipt", "--user-id", "misspelled", "--check-version", version, "--output", path)
    assert text.splitlines()[1].startswith("No records matched")
    for document in (text, path.read_text()):
        assert "Complete" not in document and "did not include this user" not in document
    assert verify_receipt(path.read_bytes(), client.get_receipt_key().public_key_pem.encode()).user_id == "misspelled"


def test_list_gets_a_separate_receipt_for_each_erased_user(client, run_command, tmp_path):
    client.erase(records=[{"user_id": "u72", "record_id": "r0"}])
    client.erase(["u70", "u71", "u72", "../x"], wait="purged")
    user_ids, directory = ["u72", "u100", "u70", "../x"], tmp_path / "receipts"
    (tmp_path / "users.csv").write_text("\n".join(["user_id", *user_ids]))
    arguments = ("receipt", "--file", tmp_path / "users.csv", "--output", directory)
    assert "Wrote 3 receipts" in run_command(*arguments, expected_status=1)
    with (directory / "index.csv").open(encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    assert [row["result"] for row in rows] == ["purged", "not_erased", "purged", "no_match"]
    assert [path.stat().st_mode & 0o777 for path in directory.iterdir()] == [0o600] * 4
    public_key = client.get_receipt_key().public_key_pem.encode()
    receipts = [verify_receipt((directory / row["receipt"]).read_bytes(), public_key) for row in rows if row["receipt"]]
    counts = [(receipt.user_id, [part.matched_records for part in receipt.erasures]) for receipt in receipts]
    assert counts == [("u72", [1, 5]), ("u70", [2]), ("../x", [0])]
    assert "not an empty" in run_command(*arguments, "--json", expected_status=1)


def test_export_token_reads_the_remaining_records_of_one_user_and_nothing_else(cluster, client, tmp_path):
    client.erase(records=[{"user_id": "u78", "record_id": "r1"}])
    new_record = create_record("u78", 9, record_id="new") | {"text": "=1+1"}
    client.ingest([new_record])
    secrets, url = read_secrets(cluster.data_directory / "secrets.json"), cluster.read_description().gateway_urls[0]

    def run_export(file_name, *flags):
        environment = {"EXPUNGE_GATEWAY_URLS": url, "EXPUNGE_TOKEN": secrets.export_token}
        return run_expunge("export", "--output", tmp_path / file_name, *flags, environment=environment)

    for file_name in ("a.parquet", "a.csv", "a.json"):
        assert "Wrote 6 records" in run_export(file_name, "--user-id", "u78").stdout
    expected = [item for item in [*RECORDS, new_record] if item["user_id"] == "u78" and item["record_id"] != "r1"]
    assert pq.read_table(tmp_path / "a.parquet", columns=list(new_record)).to_pylist() == expected
    assert json.loads((tmp_path / "a.json").read_text())[-1]["text"] == "=1+1"
    assert "'=1+1" in (tmp_path / "a.csv").read_text()
    assert "Wrote 0 records" in run_export("b.jsonl", "--user-id", "nobody").stdout
    assert "export scope" in run_export("all.parquet").stderr
    assert send_request(url, "GET", "/v1/shards/0/records", secrets.export_token).status == 403
    assert send_request(url, "POST", "/v1/user-exports", secrets.erase_token, {"user_id": "u78"}).status == 403


def test_report_shows_the_time_of_the_request_from_the_first_caller(client, run_command):
    requested_at = datetime(2020, 3, 1, 10, tzinfo=UTC)
    run_command("erase", "u80", "--requested-at", "2020-03-01T12:00+02:00", "--wait", "purged")
    erasure = client.erase(["u80"], requested_at=datetime.now(UTC))
    report = client.get_erasure_report()
    assert [(item.id, item.requested_at) for item in report.request_times] == [(erasure.id, requested_at)]
    assert (erasure.requested_at, report.deadline_misses) == (requested_at, [])
    assert f"{erasure.id}  2020-03-01 10:00:00" in run_command("report")


def test_report_covers_exactly_its_period(client, run_command):
    client.erase(["u60"], wait="purged")
    since = datetime.now(UTC)
    erasures = [client.erase(user_ids, wait="purged") for user_ids in (["u61"], ["u62", "unknown"], ["u63"])]
    until = datetime.now(UTC)
    client.erase(["u64"])
    report = client.get_erasure_report(since, until)
    durations = sorted((erasure.acknowledged_at - erasure.received_at).total_seconds() for erasure in erasures)
    assert (report.erasure_count, report.id_count, report.matched_records, report.purged.count) == (3, 4, 12, 3)
    assert [report.acknowledged.median_seconds, report.acknowledged.worst_seconds] == pytest.approx(
        durations[1:], abs=1e-5
    )
    assert ([item.id for item in report.no_matches], report.deadline_misses) == ([erasures[1].id], [])
    assert erasures[1].id in run_command("report", "--since", f"{since:%Y-%m}")
    assert "Erasures: 0." in run_command("report", "--until", "2001-01-31")


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status"),
    [
        ("POST", "/v1/receipts", {}, 400),
        ("POST", "/v1/receipts", {"erasure_id": "0" * 32, "check_version": 1}, 400),
        ("POST", "/v1/receipts", {"user_id": 1.5}, 400),
        ("POST", "/v1/receipts", {"erasure_id": "0" * 32}, 404),
        ("POST", "/v1/erasure-previews", {"user_ids": []}, 400),
        ("POST", "/v1/erasure-previews?part_index=1", {"user_ids": ["u1"]}, 400),
        ("POST", "/v1/erasure-previews", {"user_ids": ["u1"] * 100_001}, 400),
        ("POST", "/v1/erasures/unknown/results", {"user_ids": ["u1"]}, 404),
        ("GET", "/v1/erasure-report?since=yesterday", None, 400),
        ("GET", "/v1/erasure-report?since=2026-02-01T00:00:00Z&until=2026-01-01T00:00:00Z", None, 400),
        ("POST", "/v1/user-receipts", {"user_ids": ["u1"] * 20_001}, 400),
        ("POST", "/v1/erasures", {"user_ids": ["u81"], "requested_at": "2999-01-01T00:00:00Z"}, 400),
        ("POST", "/v1/erasures", {"user_ids": ["u81"], "requested_at": "2020-01-01T00:00:00"}, 400),
        ("GET", "/v1/receipt-key", None, 200),
    ],
)
def test_routes_need_the_erase_scope_and_valid_input(cluster, method, path, body, expected_status):
    description = cluster.read_description()
    url = description.gateway_urls[0]
    assert send_request(url, method, path, description.erase_token, body).status == expected_status
    assert send_request(url, method, path, description.ingest_token).status == 403


def test_receipts_and_reports_show_an_overdue_erasure_and_survive_a_restart(start_cluster):
    extra = "[erasure]\ndeadline_seconds = 7\n"
    cluster = start_cluster(create_config(extra=extra))
    load_records(cluster)
    with cluster.create_client() as client:
        key = client.get_receipt_key()
        with unmount_archive(cluster):
            erasure = client.erase(["u0"], wait="queued")
            (miss,) = wait_until(lambda: client.get_erasure_report().deadline_misses)
            (part,) = client.get_receipt(user_id="u0").receipt.erasures
        assert (miss.id, miss.acknowledged_at) == (erasure.id, None)
        assert (part.state, part.first_clean_version) == ("queued", None)
        erasure.wait_until("purged", WAIT_SECONDS)
        expected = client.get_receipt(user_id="u0").receipt.erasures
    # A later, longer deadline does not apply to the erasure.
    cluster.config_text = create_config()
    cluster.start()
    description = cluster.read_description()
    with Client(description.gateway_urls[1:], description.erase_token) as client:
        assert (client.get_receipt(user_id="u0").receipt.erasures, client.get_receipt_key()) == (expected, key)
        assert [miss.acknowledged_at for miss in client.get_erasure_report().deadline_misses] == [
            erasure.acknowledged_at
        ]


def wait_for_audits(client, since):
    def get_audits():
        audits = client.get_erasure_report().audits
        return all(audit.last_audit_at and audit.last_audit_at > since for audit in audits) and audits

    return [audit.result for audit in wait_until(get_audits)]


def test_scheduled_audits_repeat_and_pass_beside_erasures_and_ingest(start_cluster):
    cluster = start_cluster(create_config(extra="audit_interval_seconds = 0.2\n"), node_count=1)
    load_records(cluster)
    with cluster.create_client() as client:
        for index in range(4):
            client.ingest([create_record(f"new{index}-{offset}", offset % 6) for offset in range(20)])
            client.erase([f"u{index}"], records=[{"user_id": f"u{10 + index}", "record_id": "r5"}])
            assert wait_for_audits(client, datetime.now(UTC)) == ["passed"] * SHARD_COUNT
        client.wait_until_settled(WAIT_SECONDS)
    assert run_expunge("status", "--data-directory", cluster.data_directory).stdout.count("passed") == SHARD_COUNT


def test_scheduled_audit_reports_a_nondeterministic_model(start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    model = '[model]\nname = "tests.support.model_plugins:UnseededModel"\n[serving]\nallow_nonconforming_model = true\n'
    cluster = start_cluster(create_config(extra=f"audit_interval_seconds = 0\n{model}"), node_count=1)
    load_records(cluster)
    with cluster.create_client() as client:
        assert {(item.result, item.last_audit_at) for item in client.get_erasure_report().audits} == {
            ("not_audited", None)
        }
    cluster.config_text = create_config(extra=f"audit_interval_seconds = 1\n{model}")
    start_time = datetime.now(UTC)
    cluster.start()
    with cluster.create_client() as client:
        assert wait_for_audits(client, start_time) == ["failed"] * SHARD_COUNT
    assert "4 failed" in run_expunge("report", "--data-directory", cluster.data_directory).stdout
    assert "FAILED" in run_expunge("status", "--data-directory", cluster.data_directory).stdout


def test_receipt_is_the_same_after_a_restore_from_an_older_backup(start_cluster, tmp_path):
    cluster = start_cluster(create_config())
    load_records(cluster)
    options = ("--data-directory", cluster.data_directory)
    get_json_output("backup", "--output", tmp_path / "backup", *options)
    with cluster.create_client() as client:
        old_version = client.get_status().version
        client.erase(["u0"], wait="purged")
        expected = client.get_receipt(user_id="u0").receipt.erasures
    cluster.stop()
    get_json_output("restore", "--backup", tmp_path / "backup", *options)
    cluster.start()
    with cluster.create_client() as client:
        new_version = client.wait_until_settled(WAIT_SECONDS).version
        wait_until(lambda: client.get_status().unpurged_erasures == 0)
        assert client.get_receipt(user_id="u0").receipt.erasures == expected
        assert client.get_erasure_report().erasure_count == 1
        receipts = [client.get_receipt(user_id="u0", check_version=version) for version in (old_version, new_version)]
        assert [signed.receipt.version_check.could_include_user for signed in receipts] == [True, False]


def test_version_check_compares_no_sequences_across_a_lost_ledger(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    load_records(cluster)
    options = ("--data-directory", cluster.data_directory)
    get_json_output("backup", "--output", tmp_path / "backup", *options)
    user_ids = [user_id for user_id in RECORD_COUNTS if get_shard_index(user_id) == 0][:2]
    with cluster.create_client() as client:
        client.erase(user_ids[:1], wait="purged")
        # This version has the second user's records, in a model with erasure sequence 1.
        version = client.wait_until_settled(WAIT_SECONDS).version
        client.erase(user_ids[1:], wait="purged")
    cluster.stop()
    for directory in [cluster.data_directory / "node-0", *cluster.data_directory.glob("*archive*")]:
        shutil.rmtree(directory)
    get_json_output(
        "restore",
        "--backup",
        tmp_path / "backup",
        "--allow-lost-ledger",
        "--replace",
        "--original-stopped",
        "--skip-archive-check",
        *options,
    )
    cluster.start()
    with cluster.create_client() as client:
        declare_disks_destroyed(client)
        client.erase(user_ids, wait="purged")
        assert client.get_receipt(user_id=user_ids[1], check_version=version).receipt.version_check.could_include_user
