"""A bucket without versioning whose objects a replication rule copies elsewhere, or a lifecycle rule deletes."""

import base64
import hashlib
import ssl
import urllib.request
from contextlib import nullcontext, suppress
from datetime import timedelta

import obstore
import pytest
from obstore.store import S3Store

from expunge.cluster.backup.bucket import BackupBucket
from expunge.config import S3Config
from expunge.errors import InvalidInputError, UnavailableError
from expunge.services.store.bucket_directory import BucketDirectory
from expunge.storage.bucket import objects
from expunge.storage.bucket.features import check_bucket_features
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.rules import find_expiration_error, find_replication_error
from expunge.storage.bucket.s3_client import create_store
from expunge.transport.certificates import CertificateAuthority
from tests.support.mock_s3 import run_mock_s3

RULE = "<Rule><Status>Enabled</Status><Destination><Bucket>arn:aws:s3:::replica</Bucket></Destination></Rule>"
EXPIRATION = "<Status>Enabled</Status><Expiration><Days>30</Days></Expiration>"


async def test_no_deletion_is_confirmed_in_a_replicated_bucket(mock_s3):
    mock_s3.rules["ReplicationConfiguration"] = RULE
    mock_s3.objects["expunge/cluster/shard-0/1-segment"], is_confirmed = b"erased", False
    with suppress(UnavailableError):
        await Bucket(mock_s3.config, "cluster").delete(["shard-0/1-segment"])
        is_confirmed = True
    assert not is_confirmed
    await Bucket(mock_s3.config, "cluster", replicates_deletions=True).delete(["shard-0/1-segment"])
    assert not mock_s3.objects


@pytest.mark.parametrize("replicates_deletions", [False, True])
def test_replicated_backup_bucket_needs_the_declaration(mock_s3, replicates_deletions):
    mock_s3.rules["ReplicationConfiguration"] = RULE
    with nullcontext() if replicates_deletions else pytest.raises(InvalidInputError, match="replicates_deletions"):
        BackupBucket(mock_s3.config, replicates_deletions).check_versioning()


@pytest.mark.parametrize(
    ("rule", "is_refused"),
    [
        (EXPIRATION, True),
        (f"{EXPIRATION}<Prefix>exp</Prefix>", True),
        (f"{EXPIRATION}<Filter><And><Prefix>expunge/cluster/shard-</Prefix></And></Filter>", True),
        ("<Status>Enabled</Status><Expiration><Date>2099-01-01T00:00:00Z</Date></Expiration>", True),
        (f"{EXPIRATION}<Filter><Prefix>expunge/backups/</Prefix></Filter>", False),
        (f"{EXPIRATION}<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>", False),
        (EXPIRATION.replace("Enabled", "Disabled"), False),
        (EXPIRATION.replace("<Days>30</Days>", "<ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>"), False),
        (EXPIRATION.replace("Expiration", "Transition"), False),
    ],
)
async def test_no_write_is_confirmed_under_an_expiration(mock_s3, rule, is_refused):
    mock_s3.rules["LifecycleConfiguration"] = f"<Rule>{rule}</Rule>"
    with pytest.raises(UnavailableError, match="lifecycle rule") if is_refused else nullcontext():
        await Bucket(mock_s3.config, "cluster").write("shard-0/1-segment", memoryview(b"1"), pytest.fail)
    assert bool(mock_s3.objects) != is_refused


async def test_archive_may_be_replicated_and_must_not_expire(mock_s3):
    mock_s3.rules["ReplicationConfiguration"] = RULE
    await check_bucket_features("ledger_archive", mock_s3.config)
    mock_s3.rules["LifecycleConfiguration"] = f"<Rule>{EXPIRATION}</Rule>"
    with pytest.raises(InvalidInputError, match="would lose erasures"):
        await check_bucket_features("ledger_archive", mock_s3.config)


@pytest.mark.parametrize("error", [(403, "AccessDenied"), (501, "NotImplemented"), (500, "InternalError")])
async def test_bucket_that_does_not_state_its_rules_is_used(mock_s3, error):
    mock_s3.intercept_request = lambda request: error if request.query.keys() & {"replication", "lifecycle"} else None
    await Bucket(mock_s3.config, "cluster").write("shard-0/1-segment", memoryview(b"1"), pytest.fail)
    assert list(mock_s3.objects) == ["expunge/cluster/shard-0/1-segment"]


@pytest.mark.parametrize("error", [(503, "SlowDown"), (200, "InternalError")])
async def test_refusal_outlasts_a_failed_check_and_ends_with_the_rule(mock_s3, monkeypatch, error):
    monkeypatch.setattr(objects, "SAFETY_CHECK_INTERVAL_SECONDS", 0)
    bucket, errors = Bucket(mock_s3.config, "cluster"), [None, error, None]
    mock_s3.rules["ReplicationConfiguration"] = RULE
    mock_s3.intercept_request = lambda request: errors.pop() if "replication" in request.query else None
    for _ in range(2):
        with pytest.raises(UnavailableError, match="replication rule"):
            await bucket.delete(["key"])
    mock_s3.rules.clear()
    await bucket.delete(["key"])
    assert not errors


async def test_lifecycle_rule_of_garage_is_found(garage):
    config, store = garage.config, create_store(garage.config, "cluster")
    assert await find_replication_error(store) is None and await find_expiration_error(store) is None
    signer = S3Store(
        config=store.config
        | {"endpoint": f"{config.endpoint}/{config.bucket}?lifecycle#", "virtual_hosted_style_request": True}
    )
    body = f"<LifecycleConfiguration><Rule><ID>old</ID>{EXPIRATION}</Rule></LifecycleConfiguration>".encode()
    headers = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    request = urllib.request.Request(obstore.sign(signer, "PUT", "", timedelta(hours=1)), body, headers, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
    assert "'old' deletes live objects" in await find_expiration_error(store)


@pytest.mark.parametrize("source", ["instance", "container", "web_identity"])
async def test_rules_are_read_with_a_role_and_a_private_authority(tmp_path, source):
    credentials = CertificateAuthority("secret").issue_credentials("s3", ["127.0.0.1"])
    (tmp_path / "ca.pem").write_bytes(credentials.ca_certificate)
    (tmp_path / "server.pem").write_bytes(credentials.certificate + credentials.key)
    (token_path := tmp_path / "token").write_text("token")
    tls_context, queries = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
    tls_context.load_cert_chain(tmp_path / "server.pem")
    with run_mock_s3(tls_context) as s3:
        url = f"https://127.0.0.1:{s3.server_port}"
        options = {
            "instance": {"metadata_endpoint": url},
            "container": {"container_credentials_full_uri": url, "container_authorization_token_file": str(token_path)},
            "web_identity": {"sts_endpoint": url, "role_arn": "role", "web_identity_token_file": str(token_path)},
        }
        config = S3Config(url, "test", ca_file=str(tmp_path / "ca.pem"), **options[source])
        s3.rules["ReplicationConfiguration"] = RULE
        s3.intercept_request = lambda request: queries.append(request.query)
        assert await find_replication_error(create_store(config, "cluster"))
        request_count = len(queries)
        assert await find_replication_error(create_store(config, "cluster"))
    assert len(queries) == request_count + 1 and queries[-1]["X-Amz-Credential"][0].startswith("ROLEKEY/")


async def test_store_that_writes_nothing_reports_a_new_expiration_rule(mock_s3, tmp_path, monkeypatch):
    monkeypatch.setattr(objects, "RULE_CHECK_INTERVAL_SECONDS", 0)
    directory = BucketDirectory(Bucket(mock_s3.config, "cluster"), None, None, tmp_path, 0)
    await directory.check_rules()
    assert not directory.get_error()
    mock_s3.rules["LifecycleConfiguration"] = f"<Rule>{EXPIRATION}</Rule>"
    await directory.check_rules()
    assert "lifecycle" in directory.get_error()
    assert not mock_s3.objects
