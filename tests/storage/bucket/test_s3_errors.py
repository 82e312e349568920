"""The behavior that AWS documents for S3 and for role credentials, against a mock on loopback."""

import ssl
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from expunge.cluster.validation import check_s3_config
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.storage.bucket import s3_client
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.s3_listing import END_KEY
from expunge.transport.certificates import CertificateAuthority
from tests.support.mock_s3 import SESSION_TOKEN, run_mock_s3

DATA = memoryview(b"12345")
NO_KEYS = {"access_key_id": "", "secret_access_key": ""}


def open_bucket(mock_s3, **changes):
    return Bucket(replace(mock_s3.config, **changes), "cluster")


def fail_requests(mock_s3, count, status, error_code):
    """Fail the next `count` requests for the object "key"."""
    errors = [(status, error_code)] * count
    mock_s3.intercept_request = lambda request: errors.pop() if errors and request.key.endswith("/key") else None


@pytest.mark.parametrize(
    ("prefix", "expected_key"), [("team/", "team/cluster/key"), ("/a/b/", "a/b/cluster/key"), ("", "cluster/key")]
)
async def test_slashes_around_the_prefix_are_ignored(mock_s3, prefix, expected_key):
    await open_bucket(mock_s3, prefix=prefix).write("key", DATA, Mock())
    assert set(mock_s3.objects) - {expected_key.replace("cluster/key", END_KEY)} == {expected_key}


async def test_slow_down_is_retried_with_backoff(mock_s3):
    bucket, report_unknown_outcome = open_bucket(mock_s3), Mock()
    fail_requests(mock_s3, 5, 503, "SlowDown")
    await bucket.write("key", DATA, report_unknown_outcome)
    fail_requests(mock_s3, 5, 503, "SlowDown")
    assert await bucket.read("key", 0, 5) == DATA
    report_unknown_outcome.assert_not_called()


@pytest.mark.parametrize(("status", "error_code"), [(408, ""), (409, "OperationAborted")])
async def test_put_is_retried_after_a_transient_client_error(mock_s3, status, error_code):
    report_unknown_outcome = Mock()
    fail_requests(mock_s3, 2, status, error_code)
    await open_bucket(mock_s3).write("key", DATA, report_unknown_outcome)
    assert [data for key, data in mock_s3.objects.items() if key != f"expunge/{END_KEY}"] == [DATA]
    report_unknown_outcome.assert_not_called()


async def test_bare_404_of_a_proxy_is_not_an_absent_object(mock_s3):
    fail_requests(mock_s3, 1, 404, "")
    with pytest.raises(UnavailableError, match="404"):
        await open_bucket(mock_s3).read("key", 0, 5)


async def test_bare_404_does_not_pass_the_versioning_check(mock_s3):
    mock_s3.version_id = "1"
    mock_s3.intercept_request = lambda request: (404, "") if "versionId" in request.query else None
    with pytest.raises(UnavailableError, match="404"):
        await open_bucket(mock_s3).write("key", DATA, Mock())


async def test_successful_retry_still_reports_an_unknown_outcome(mock_s3):
    report_unknown_outcome = Mock()
    fail_requests(mock_s3, 1, 500, "InternalError")
    await open_bucket(mock_s3).write("key", DATA, report_unknown_outcome)
    report_unknown_outcome.assert_called_once()


async def test_timeout_grows_with_the_size(mock_s3, monkeypatch):
    monkeypatch.setattr(s3_client, "REQUEST_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(s3_client, "RETRY_TIMEOUT_SECONDS", 0)
    mock_s3.intercept_request = lambda request: time.sleep(1 if request.key.endswith("/key") else 0)
    bucket, data = open_bucket(mock_s3), memoryview(bytes(32 * 1024**2))
    await bucket.write("key", data, Mock())
    assert len(await bucket.read("key", 0, len(data))) == len(data)
    with pytest.raises(UnavailableError, match="timed out"):
        await bucket.read("key", 0, 1)


@pytest.mark.parametrize(("status", "error_code"), [(404, "NoSuchBucket"), (403, "SignatureDoesNotMatch")])
async def test_error_names_its_code_and_is_not_a_lost_object(mock_s3, status, error_code):
    bucket = open_bucket(mock_s3)
    with pytest.raises(NotFoundError):
        await bucket.read("key", 0, 5)
    await bucket.write("key", DATA, Mock())
    mock_s3.intercept_request = lambda request: (status, error_code)
    reads = [bucket.read("key", 0, size) for size in (0, 5)]
    for operation in (*reads, bucket.write("key", DATA, Mock()), bucket.list_keys(), bucket.delete(["key"])):
        with pytest.raises(UnavailableError, match=f"^S3 {error_code}: "):
            await operation


async def test_denied_versioning_check_names_the_permission(mock_s3):
    mock_s3.version_id = "1"
    mock_s3.intercept_request = lambda request: (403, "AccessDenied") if "versionId" in request.query else None
    with pytest.raises(UnavailableError, match="s3:GetObjectVersion"):
        await open_bucket(mock_s3).write("key", DATA, Mock())
    assert mock_s3.objects.keys() <= {f"expunge/{END_KEY}"}


async def check_role_signs_requests(mock_s3, **credential_source):
    check_s3_config("cluster.s3", replace(mock_s3.config, **NO_KEYS, **credential_source))
    headers = {}
    mock_s3.intercept_request = lambda request: headers.update({request.key: request.headers})
    await open_bucket(mock_s3, **NO_KEYS, **credential_source).write("key", DATA, Mock())
    assert "Credential=ROLEKEY/" in headers["expunge/cluster/key"]["Authorization"]
    assert headers["expunge/cluster/key"]["x-amz-security-token"] == SESSION_TOKEN
    return headers


async def test_instance_role_comes_from_the_named_metadata_endpoint(mock_s3):
    with run_mock_s3() as metadata_service:
        headers = await check_role_signs_requests(mock_s3, metadata_endpoint=metadata_service.config.endpoint)
    assert "/latest/api/token" not in headers


async def test_container_role_comes_from_the_named_uri(mock_s3, tmp_path):
    (tmp_path / "token").write_text("pod-token")
    headers = await check_role_signs_requests(
        mock_s3,
        container_credentials_full_uri=f"{mock_s3.config.endpoint}/v1/credentials",
        container_authorization_token_file=str(tmp_path / "token"),
    )
    assert headers["/v1/credentials"]["Authorization"] == "pod-token"


async def test_web_identity_is_exchanged_at_the_named_sts_endpoint(mock_s3, tmp_path, monkeypatch):
    credentials = CertificateAuthority("secret").issue_credentials("sts", ["127.0.0.1"])
    (tmp_path / "ca.pem").write_bytes(credentials.ca_certificate)
    (tmp_path / "server.pem").write_bytes(credentials.certificate + credentials.key)
    (tmp_path / "token").write_text("identity-token")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
    tls_context, queries = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    tls_context.load_cert_chain(tmp_path / "server.pem")
    with run_mock_s3(tls_context) as token_service:
        token_service.intercept_request = lambda request: queries.append(request.query)
        await check_role_signs_requests(
            mock_s3,
            sts_endpoint=f"https://127.0.0.1:{token_service.server_port}",
            role_arn="arn:aws:iam::123456789012:role/test",
            web_identity_token_file=str(tmp_path / "token"),
        )
    assert queries[0]["WebIdentityToken"] == ["identity-token"]


@pytest.mark.parametrize(
    "changes",
    [NO_KEYS, {"secret_access_key": ""}, {"role_arn": "role"}, {"prefix": "a/../b"}, {"bucket": "s3://test/team"}],
)
def test_incomplete_or_ambiguous_configuration_is_refused(mock_s3, changes):
    with pytest.raises(InvalidInputError, match=r"\[cluster.s3\]"):
        check_s3_config("cluster.s3", replace(mock_s3.config, **changes))
