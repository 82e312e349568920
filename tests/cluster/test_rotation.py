"""The runbook of docs/operating/rotate-secrets.md."""

import shutil

import pytest
from msgspec.structs import replace

from expunge import Client
from expunge.cluster.credentials import generate_secrets, read_secrets, write_secrets
from expunge.cluster.rotation import rotate_secret
from expunge.errors import InvalidInputError, UnauthorizedError
from expunge.privacy.receipt_page import render_page, verify_receipt
from expunge.services.authorization import Authorizer, compute_gateway_digests
from tests.support.commands import get_json_output, run_expunge
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.system import create_records
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS

STEPS = ("add", "switch", "retire")


def test_repeated_step_changes_nothing_and_skipped_step_is_refused():
    secrets = generate_secrets()
    for step, later_step in zip(STEPS, ("switch", "retire", "add"), strict=True):
        with pytest.raises(InvalidInputError, match=f"next step for internal_token is `{step}`"):
            rotate_secret(secrets, "internal_token", later_step)
        secrets = rotate_secret(secrets, "internal_token", step)
        assert rotate_secret(secrets, "internal_token", step) == secrets
    assert secrets.list_accepted_values("internal_token") == [secrets.internal_token]


def test_retire_without_an_old_value_does_not_report_a_refused_token(tmp_path):
    write_secrets(path := tmp_path / "secrets.json", generate_secrets())
    result = run_expunge("rotate-secrets", "retire", "token", "--file", path)
    assert result.returncode == 1
    assert "next step for token is `add`" in result.stderr
    for step in STEPS:
        assert get_json_output("rotate-secrets", step, "token", "--file", path)["unchanged_names"] == []
    result = run_expunge("rotate-secrets", "retire", "token", "--file", path)
    assert result.returncode == 0
    assert "Nothing changed for token" in result.stdout
    assert "refused" not in result.stdout


def test_token_that_a_released_file_lacks_works_after_the_first_step():
    secrets = rotate_secret(replace(generate_secrets(), export_token=None), "export_token", "add")
    header = f"Bearer {secrets.next_values['export_token']}".encode()
    assert Authorizer(lambda: compute_gateway_digests(secrets)).check_scope(header, "export").scopes == ("export",)


@pytest.mark.parametrize("values", [{"tombstone_key": "0" * 64}, {"token": ""}, {"receipt_key": "x" * 64}])
def test_invalid_value_of_a_rotation_is_refused(tmp_path, values):
    write_secrets(tmp_path / "secrets.json", replace(generate_secrets(), next_values=values))
    with pytest.raises(InvalidInputError):
        read_secrets(tmp_path / "secrets.json")


def test_rotation_fails_no_request_and_old_receipts_still_verify(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        cluster.start_nodes()
        old_secrets, path = cluster.secrets, tmp_path / "secrets.json"
        with cluster.create_client() as client:
            client.ingest(create_records())
            client.wait_until_settled(WAIT_SECONDS)
            old_receipt = client.get_receipt(client.erase(["nobody"]).id)

        def run_step(step, *names):
            get_json_output("rotate-secrets", step, *names, "--file", path)

        def restart_nodes(node_names=NODE_NAMES):
            for name in node_names:
                shutil.copy(path, tmp_path / name / "etc")
                cluster.stop_node(name)
                cluster.start_nodes(name)
                get_json_output("status", "--wait-healthy", "--data-directory", cluster.get_data_directory(name))

        def predict_on_node(name, token):
            options = {"predictor_urls": cluster.get_url(name, "predictor"), "ca_file": cluster.ca_file}
            with Client(cluster.get_url(name), token, **options) as client:
                return client.predict(["word1"], timeout_seconds=WAIT_SECONDS)

        names = ("internal_token", "predict_token", "receipt_key")
        with run_checked_traffic(cluster, create_records()):
            for step in ("add", "switch"):
                run_step(step, *names)
                restart_nodes()
                tokens = read_secrets(path).list_accepted_values("predict_token")
                assert [len(predict_on_node("b", token).scores) for token in tokens] == [1, 1]
            run_step("retire", *names)
            # One node is enough to show that the last two steps work together, and the checks below use it.
            restart_nodes(["b"])

        assert all(getattr(old_secrets, name) not in path.read_text() for name in names)
        assert len(predict_on_node("b", read_secrets(path).predict_token).scores) == 1
        with pytest.raises(UnauthorizedError):
            predict_on_node("b", old_secrets.predict_token)
        with Client(cluster.get_url("b"), old_secrets.token, ca_file=cluster.ca_file) as client:
            public_keys = client.get_receipt_key().public_key_pem.encode()
            receipts = [old_receipt, client.get_receipt(user_id="nobody")]
        assert len({verify_receipt(render_page(item).encode(), public_keys).key_fingerprint for item in receipts}) == 2
