"""docs/guides/trace-an-erasure.md, through a failover, a backup and a restore from the ledger archive."""

import csv
import shutil
import signal

import msgspec
import pytest

from expunge import Client
from expunge.api import MAX_REFERENCE_BYTES, normalize_reference
from expunge.errors import InvalidInputError
from expunge.privacy.receipt_page import render_page, verify_receipt
from tests.support.commands import get_json_output, run_expunge
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until

FORMULA = '=HYPERLINK("<b>Zoë-4711")'


@pytest.mark.parametrize(
    "reference", ["4711" + "é" * (MAX_REFERENCE_BYTES // 2), "4711\n", "\x1b[4711", "4711\ud800", 4711]
)
def test_invalid_reference_is_refused_and_not_quoted(reference):
    with pytest.raises(InvalidInputError) as error:
        normalize_reference(reference)
    assert "4711" not in str(error.value)


def test_caller_and_reference_survive_a_failover_and_the_loss_of_every_disk(start_cluster, tmp_path):
    cluster = start_cluster(create_config())
    description, secrets_path = cluster.read_description(), cluster.data_directory / "secrets.json"
    url = description.gateway_urls[0]
    token = get_json_output("token", "create", "portal", "--scope=erase", "--file", secrets_path)["token"]
    get_json_output("wait-secrets", "--file", secrets_path, "--data-directory", cluster.data_directory)
    variables = {"EXPUNGE_GATEWAY_URLS": url, "EXPUNGE_TOKEN": token}
    for body in ({"reference": "x" * (MAX_REFERENCE_BYTES + 1)}, {"requested_by": "other"}):
        assert send_request(url, "POST", "/v1/erasures", token, {"user_ids": ["u0"], **body}).status == 400

    with cluster.create_client() as client, Client(description.gateway_urls, token) as portal:
        client.ingest(create_records())
        flags = [f"--reference={FORMULA}", "--results", tmp_path / "results.csv"]
        first_id = get_json_output("erase", "u1", *flags, environment=variables)["id"]
        (row,) = csv.DictReader((tmp_path / "results.csv").read_text("utf-8-sig").splitlines())
        assert (row["requested_by"], row["reference"]) == ("portal", f"'{FORMULA}")
        repeat = client.erase(["u1"], reference="second")
        assert (repeat.id, repeat.requested_by, repeat.reference) == (first_id, "portal", FORMULA)
        expected = {first_id: ("portal", FORMULA), client.erase(["u2"], reference="").id: ("token", None)}
        run_backup(cluster, tmp_path / "backup")

        # Only the ledger archive has this one, and its leader is killed before the purge.
        erasure = portal.erase_items(["u3", "u4", ""], reference="T-4711", wait="queued").erasure
        expected[erasure.id] = ("portal", "T-4711")
        cluster.signal_processes(signal.SIGKILL, role="controller")
        assert erasure.wait_until("purged", WAIT_SECONDS).reference == "T-4711"
        assert b"T-4711" not in send_request(url, "GET", "/metrics", description.token).body
        assert FORMULA in run_expunge("report", environment=variables).stdout

    get_json_output("token", "revoke", "portal", "--file", secrets_path)
    wait_until(lambda: send_request(url, "GET", f"/v1/erasures/{first_id}", token).status == 401)
    cluster.stop()
    log_paths = list(cluster.data_directory.rglob("*.log"))
    assert log_paths
    assert [path for path in log_paths if any(text in path.read_text() for text in ("T-4711", "HYPERLINK"))] == []
    for path in (*cluster.data_directory.glob("node-*"), cluster.data_directory / "metadata"):
        shutil.rmtree(path)
    run_restore(cluster, tmp_path / "backup", "--allow-lost-ledger", "--replace")
    cluster.start()

    with cluster.create_client() as client:
        public_key = client.get_receipt_key().public_key_pem.encode()
        for erasure_id, (name, reference) in expected.items():
            (part,) = verify_receipt(render_page(client.get_receipt(erasure_id)).encode(), public_key).erasures
            assert (part.requested_by, part.reference) == (name, reference)
        report = client.get_erasure_report()
    assert list(map(msgspec.structs.astuple, report.callers)) == [("portal", 2, 3), ("token", 1, 1)]
    assert [(item.id, item.reference) for item in report.references] == [(first_id, FORMULA), (erasure.id, "T-4711")]
