"""The steps of docs/operating/renew-certificates.md, on running nodes."""

import ssl
import time
import urllib.error
from contextlib import ExitStack
from datetime import datetime, timedelta
from unittest import mock

import pytest

from expunge.transport import certificates
from expunge.transport.certificates import CertificateAuthority
from tests.support.machines import MachineCluster
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker


def list_problem_codes(client):
    return [problem.code for problem in client.get_status().problems]


def test_authority_and_certificates_change_without_a_restart(tmp_path):
    authority = CertificateAuthority("another authority")

    def install_certificate(name, remaining_lifetime):
        age = timedelta(days=100)
        with mock.patch.object(certificates, "datetime", mock.Mock(now=lambda zone: datetime.now(zone) - age)):
            credentials = authority.issue_credentials(name, ["127.0.0.1"], age + remaining_lifetime)
        (tmp_path / name / "etc/tls/certificate.pem").write_bytes(credentials.certificate)
        (tmp_path / name / "etc/tls/key.pem").write_bytes(credentials.key)

    def is_trusted(url):
        try:
            return cluster.send_request(f"{url}/health/live").status == 200
        except urllib.error.URLError:
            return False

    with MachineCluster(tmp_path) as cluster, ExitStack() as stack:
        cluster.start_nodes()
        variables = {"EXPUNGE_GATEWAY_URLS": cluster.get_url("a"), "EXPUNGE_CA_FILE": str(cluster.ca_file)}
        variables["EXPUNGE_TOKEN"] = cluster.secrets.worker_token
        stack.enter_context(run_worker(tmp_path / "worker", variables, "--slots=1")).read_announcement()
        client = stack.enter_context(cluster.create_client())
        old_context, both_authorities = cluster.tls_context, cluster.ca_file.read_bytes() + authority.certificate
        for path in (cluster.ca_file, *tmp_path.glob("*/etc/tls/ca.pem")):
            path.write_bytes(both_authorities)
        wait_until(lambda: next(tmp_path.glob("worker/expunge-worker-*/ca.pem")).read_bytes() == both_authorities)
        client.ingest([{"user_id": f"u{index}", "text": "word", "label": index % 2} for index in range(50)])
        for name in cluster.nodes:
            install_certificate(name, timedelta(days=1 if name == "b" else 100))
        cluster.tls_context = ssl.create_default_context(cadata=authority.certificate.decode())
        for url in (cluster.get_url(name, role) for name in cluster.nodes for role in ("gateway", "predictor")):
            wait_until(lambda url=url: is_trusted(url))
        wait_until(lambda: "certificate_expiring" in list_problem_codes(client))

        # Every connection to the new processes is new, and has a certificate that only the new authority verifies.
        cluster.stop_node("c")
        cluster.start_nodes("c")
        client.erase(["u1"]).wait_until("purged", WAIT_SECONDS)

        install_certificate("b", timedelta(days=100))
        wait_until(lambda: "certificate_expiring" not in list_problem_codes(client))
        install_certificate("c", timedelta(seconds=-1))
        wait_until(lambda: "secrets_invalid" in list_problem_codes(client))
        # Also a process that starts now has the last valid certificate.
        (predictor,) = cluster.list_processes("predictor", ["c"])
        predictor.kill()
        predictor.wait(WAIT_SECONDS)
        wait_until(lambda: is_trusted(cluster.get_url("c", "predictor")))

        def has_expired():
            """A node that reads the files only after the expiry refuses them, so it gets new ones."""
            if "secrets_invalid" in (codes := list_problem_codes(client)):
                install_certificate("c", timedelta(seconds=5))
                time.sleep(5)
            return "certificate_expired" in codes

        wait_until(has_expired)
        cluster.tls_context = old_context
        with pytest.raises(urllib.error.URLError, match="CERTIFICATE_VERIFY_FAILED"):
            cluster.send_request(f"{cluster.get_url('a')}/health/live")
