"""The tokens and keys that reach a worker, and its access after a rotation."""

import http.server
import json
import socket
import ssl
import threading
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from cryptography import x509

from expunge import Client
from expunge.cluster.credentials import read_secrets, replace_secrets
from expunge.cluster.rotation import rotate_secret
from expunge.cluster.temporary import TemporaryCluster
from expunge.data.tombstones.keys import derive_key
from expunge.errors import ForbiddenError
from expunge.format_versions import PROTOCOL_VERSION
from expunge.services.worker.protocol import ENROLLMENT_PATH
from expunge.transport.certificates import CertificateAuthority
from tests.support.commands import get_json_output
from tests.support.machines import MachineCluster
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

BODY = {"texts": ["free money"]}


@pytest.fixture
def cluster(tmp_path):
    with TemporaryCluster(tmp_path, create_config(), node_count=1) as cluster:
        with cluster.create_client() as client:
            client.ingest(create_records())
            client.wait_until_settled(WAIT_SECONDS)
        yield cluster


def create_variables(cluster, token):
    return {"EXPUNGE_GATEWAY_URLS": cluster.read_description().gateway_urls[0], "EXPUNGE_TOKEN": token}


def retire_tokens(cluster, *names):
    path = cluster.data_directory / "secrets.json"
    cluster.stop()  # A running node could pass the tokens of an intermediate step to a worker.
    for name in names:
        for step in ("add", "switch", "retire"):
            replace_secrets(path, rotate_secret(read_secrets(path), name, step))
    cluster.start()


def wait_for_predictor_url(cluster, worker):
    url, description = worker.read_announcement()["predictor_url"], cluster.read_description()
    wait_until(
        lambda: url in str(send_request(description.gateway_urls[0], "GET", "/v1/predictors", description.token).body)
    )
    wait_until(lambda: request_prediction_status(url, description.predict_token) == 200)
    return url


def request_prediction_status(url, token):
    return send_request(url, "POST", "/v1/predict", token, BODY).status


def capture_sdk_token(token, has_fixed_url):
    """Return the token that the SDK sends to a worker's predictor, which it discovers or gets as `predictor_urls`."""
    received_tokens = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_json(200, {"predictor_urls": [url], "worker_predictor_urls": [url]})

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            received_tokens.append(self.headers["Authorization"].removeprefix("Bearer "))
            self.send_json(403, {"code": ForbiddenError.code, "error": "captured"})

        def send_json(self, status, body):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        with Client(url, token, predictor_urls=url if has_fixed_url else None) as client, pytest.raises(ForbiddenError):
            client.predict(BODY["texts"], timeout_seconds=WAIT_SECONDS)
        server.shutdown()
    return received_tokens[0]


def test_token_that_a_worker_gets_from_the_sdk_only_predicts(cluster, tmp_path):
    description = cluster.read_description()
    variables = create_variables(cluster, description.worker_token)
    with run_worker(tmp_path / "worker", variables, "--predictors=1") as worker:
        urls = [wait_for_predictor_url(cluster, worker), *description.predictor_urls]
        for client_token in (description.token, description.predict_token):
            for has_fixed_url in (False, True):
                token = capture_sdk_token(client_token, has_fixed_url)
                assert send_request(description.gateway_urls[0], "GET", "/v1/predictors", token).status == 401
                assert [send_request(url, "GET", "/metrics", token).status for url in urls] == [403, 403]
                wait_until(lambda token=token: [request_prediction_status(url, token) for url in urls] == [200, 200])


def test_worker_refuses_a_retired_token_that_it_has_accepted_before(cluster, tmp_path):
    description = cluster.read_description()
    old_tokens = [description.token, description.predict_token, capture_sdk_token(description.token, False)]
    variables = create_variables(cluster, description.worker_token)
    with run_worker(tmp_path / "worker", variables, "--predictors=1") as worker:
        url = wait_for_predictor_url(cluster, worker)
        wait_until(lambda: [request_prediction_status(url, token) for token in old_tokens] == [200, 200, 200])
        retire_tokens(cluster, "token", "predict_token")
        wait_until(lambda: request_prediction_status(url, cluster.read_description().predict_token) == 200)
        assert [request_prediction_status(url, token) for token in old_tokens] == [401, 401, 401]


@pytest.mark.parametrize("retired_name", ["token", "worker_token"])
def test_worker_that_joined_with_the_admin_token_exits_after_a_retirement(cluster, tmp_path, retired_name):
    variables = create_variables(cluster, cluster.read_description().token)
    with run_worker(tmp_path / "worker", variables, "--slots=1") as worker:
        worker.read_announcement()
        retire_tokens(cluster, retired_name)
        with cluster.create_client() as client:
            wait_until(lambda: worker.poll() is not None or client.get_status().workers)
        assert worker.poll() == 1


def test_worker_gets_no_private_key_from_a_pem_bundle(tmp_path):
    with MachineCluster(tmp_path, node_names=["a"]) as cluster:
        paths = [tmp_path / "a" / "etc" / "tls" / name for name in ("key.pem", "certificate.pem", "ca.pem")]
        bundle = b"".join(path.read_bytes() for path in paths).replace(b"\n", b"\r\n")
        for path in paths:
            path.write_bytes(bundle)
        cluster.start_nodes()
        url = cluster.get_url("a")
        reply = cluster.send_request(
            url + ENROLLMENT_PATH, cluster.secrets.worker_token, {"protocol_version": PROTOCOL_VERSION}
        )
        assert reply.status == 200
        assert "PRIVATE KEY" not in reply.body
        cluster.tls_context = ssl.create_default_context(cadata=json.loads(reply.body)["ca_certificate"])
        assert cluster.send_request(f"{url}/health/live").status == 200


def is_issued_by(certificate, authorities):
    issuer_id = x509.load_pem_x509_certificate(certificate.encode()).extensions.get_extension_for_class(
        x509.AuthorityKeyIdentifier
    )
    return any(
        x509.SubjectKeyIdentifier.from_public_key(item.public_key()).digest == issuer_id.value.key_identifier
        for item in x509.load_pem_x509_certificates(authorities.encode())
    )


def test_retiring_a_token_revokes_its_certificates_and_the_worker_renews_its_own(tmp_path):
    def fetch_authorities():
        reply = cluster.send_request(f"{gateway_url}/v1/predictors", secrets.predict_token)
        return json.loads(reply.body).get("worker_ca_certificate")

    def fetch_verified_certificate():
        if authorities := fetch_authorities():
            context = ssl.create_default_context(cadata=authorities)
            with (
                suppress(OSError),
                socket.create_connection((url.hostname, url.port), WAIT_SECONDS) as connection,
                context.wrap_socket(connection, server_hostname=url.hostname) as tls_connection,
            ):
                return ssl.DER_cert_to_PEM_cert(tls_connection.getpeercert(binary_form=True))
        return None

    def enroll_worker(token):
        body = {"protocol_version": PROTOCOL_VERSION, "predictor_host": url.hostname}
        return cluster.send_request(gateway_url + ENROLLMENT_PATH, token, body)

    def run_rotation_step(step):
        replace_secrets(secrets_path, rotate_secret(read_secrets(secrets_path), "worker_token", step))
        get_json_output(
            "wait-secrets", "--file", secrets_path, environment=variables | {"EXPUNGE_TOKEN": secrets.token}
        )

    with MachineCluster(tmp_path, node_names=["a"]) as cluster:
        cluster.start_nodes()
        secrets, secrets_path, gateway_url = cluster.secrets, tmp_path / "a/etc/secrets.json", cluster.get_url("a")
        (token_path := tmp_path / "token").write_text(secrets.worker_token)
        variables = {"EXPUNGE_GATEWAY_URLS": gateway_url, "EXPUNGE_CA_FILE": str(cluster.ca_file)}
        (ca_path := tmp_path / "start-ca.pem").write_bytes(cluster.ca_file.read_bytes())
        worker_variables = variables | {"EXPUNGE_TOKEN_FILE": str(token_path), "EXPUNGE_CA_FILE": str(ca_path)}
        with run_worker(tmp_path / "worker", worker_variables, "--predictors=1") as worker:
            url = urlsplit(worker.read_announcement()["predictor_url"])
            # As after a change of the authority, the file of the worker's start verifies no gateway.
            ca_path.write_bytes(CertificateAuthority("retired").certificate)
            wait_until(fetch_verified_certificate)
            leaked_certificate = json.loads(enroll_worker(secrets.worker_token).body)["predictor_certificate"]
            old_authorities = wait_until(fetch_authorities)
            assert is_issued_by(leaked_certificate, old_authorities)

            run_rotation_step("add")
            (tmp_path / "new-token").write_text(read_secrets(secrets_path).next_values["worker_token"])
            (tmp_path / "new-token").replace(token_path)
            run_rotation_step("switch")
            wait_until(lambda: (item := fetch_verified_certificate()) and not is_issued_by(item, old_authorities))
            run_rotation_step("retire")
            wait_until(lambda: enroll_worker(secrets.worker_token).status == 401)

            authorities = wait_until(fetch_authorities)
            key = derive_key(bytes.fromhex(secrets.tombstone_key), "worker certificates", 32)
            forged = CertificateAuthority(key.hex()).issue_credentials("worker", [url.hostname])
            assert not is_issued_by(leaked_certificate, authorities)
            assert not is_issued_by(forged.certificate.decode(), authorities)
            wait_until(fetch_verified_certificate)
            assert worker.poll() is None


@pytest.mark.parametrize("allows_plaintext", [False, True])
def test_worker_needs_allow_plaintext_for_the_same_hosts_as_a_node(tmp_path, allows_plaintext):
    config = create_config(extra=f"[cluster]\nallow_plaintext = {json.dumps(allows_plaintext)}\n")
    with TemporaryCluster(tmp_path, config, node_count=1) as cluster:
        variables = create_variables(cluster, cluster.read_description().worker_token)
        # The resolver maps this name to 127.0.0.1. The check counts every name but "localhost" as exposed.
        with run_worker(tmp_path / "worker", variables, "--predictors=1", "--host=127.1") as worker:
            output = str(worker.read_announcement())
            assert ("http://127.1:" in output) == allows_plaintext
            if not allows_plaintext:
                assert worker.wait(WAIT_SECONDS) == 1
                assert "allow_plaintext" in output
