"""S3-compatible services that lack a feature of S3, and servers with a private certificate authority."""

import hashlib
import ssl
from collections import UserDict

import pytest
from msgspec.structs import replace

from expunge.errors import ExpungeError, InvalidInputError, UnavailableError
from expunge.storage.archive.bucket import BucketFiles
from expunge.storage.bucket.features import check_bucket_features
from expunge.transport.certificates import CertificateAuthority
from tests.storage.bucket.test_s3_errors import DATA, open_bucket
from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.system import create_config


def list_in_hash_order(s3):
    s3.get_sort_key = lambda key: hashlib.sha256(key.encode()).digest()


def list_in_directory_order(s3):
    s3.get_sort_key = lambda key: key.split("/")


def ignore_parameter(name):
    def remove_parameter(request):
        request.query.pop(name, None)
        del request.headers[name]

    return lambda s3: setattr(s3, "intercept_request", remove_parameter)


def use_objects(objects_class):
    return lambda s3: setattr(s3, "objects", objects_class())


class FirstWriteWins(UserDict):
    def __setitem__(self, key, data):
        self.data.setdefault(key, data)


class LateReads(UserDict):
    def __contains__(self, key):
        return False


class LateListings(UserDict):
    def copy(self):
        return dict(list(self.data.items())[:-1])


class LateDeletions(UserDict):
    def pop(self, key, default):
        pass


class CachedReads(UserDict):
    def __contains__(self, key):
        return True

    def __missing__(self, key):
        return b"cached"


async def test_garage_has_every_feature(garage, caplog):
    await check_bucket_features("s3", garage.config)
    assert not caplog.records and not garage.read_objects()


@pytest.mark.parametrize(
    ("remove_feature", "expected_message"),
    [
        (list_in_hash_order, "ascending order"),
        (list_in_directory_order, "ascending order"),
        (ignore_parameter("start-after"), "start-after"),
        (ignore_parameter("delimiter"), "delimiter"),
        (ignore_parameter("Range"), "Range"),
        (use_objects(FirstWriteWins), "last PUT"),
        (use_objects(LateReads), "reads that find an object"),
        (use_objects(LateListings), "listings that have an object"),
        (use_objects(LateDeletions), "listings that lack an object"),
        (use_objects(CachedReads), "reads that fail"),
    ],
)
async def test_check_names_the_missing_feature(mock_s3, remove_feature, expected_message):
    remove_feature(mock_s3)
    with pytest.raises(InvalidInputError, match=rf"^\[cluster.s3\] .*{expected_message}"):
        await check_bucket_features("s3", mock_s3.config)


@pytest.mark.parametrize("error", [(503, "SlowDown"), (403, "AccessDenied"), (200, "InternalError")])
async def test_failed_listing_is_no_missing_feature(mock_s3, caplog, error):
    mock_s3.intercept_request = lambda request: error if "list-type" in request.query else None
    await check_bucket_features("s3", mock_s3.config)
    assert "cannot check the bucket" in caplog.text and not mock_s3.objects


@pytest.mark.parametrize("remove_feature", [list_in_hash_order, ignore_parameter("start-after")])
async def test_listing_fails_instead_of_omitting_keys(mock_s3, remove_feature):
    mock_s3.objects |= {f"expunge/archive/entries/{index:04}": b"" for index in range(2500)}
    remove_feature(mock_s3)
    with pytest.raises(UnavailableError, match="ascending order"):
        await BucketFiles(mock_s3.config, "archive").list_names("entries")


async def test_unordered_listing_of_the_objects_fails(mock_s3):
    mock_s3.objects |= {f"expunge/cluster/shard-0/{index}-segment": b"" for index in range(20)}
    list_in_hash_order(mock_s3)
    with pytest.raises(UnavailableError, match="ascending order"):
        await open_bucket(mock_s3).list_keys()


async def test_keys_are_deleted_without_delete_objects(mock_s3):
    keys = [f"entries/{index}" for index in range(50)]
    mock_s3.objects |= {f"expunge/archive/{key}": b"" for key in keys}
    # Some services answer 404 for an absent key.
    mock_s3.intercept_request = lambda request: (404, "NoSuchKey") if request.key.endswith("absent") else None
    await BucketFiles(mock_s3.config, "archive").delete_files(["absent", *keys[1:]])
    assert list(mock_s3.objects) == ["expunge/archive/entries/0"]


async def test_error_document_with_status_200_is_no_deletion(mock_s3):
    bucket = open_bucket(mock_s3)
    await bucket.write("key", DATA, pytest.fail)
    mock_s3.intercept_request = lambda request: (200, "InternalError") if request.command == "DELETE" else None
    with pytest.raises(UnavailableError, match="key is still readable"):
        await bucket.delete(["key"])


def test_cluster_does_not_start_on_a_bucket_without_a_feature(start_cluster, mock_s3):
    list_in_directory_order(mock_s3)
    with pytest.raises(ExpungeError, match="ascending order"):
        start_cluster(create_config(extra=format_s3_config(mock_s3.config)), node_count=1)


async def test_private_authority_is_named_in_the_error_and_trusted_through_ca_file(tmp_path):
    credentials = CertificateAuthority("secret").issue_credentials("s3", ["127.0.0.1"])
    (tmp_path / "ca.pem").write_bytes(credentials.ca_certificate)
    (tmp_path / "server.pem").write_bytes(credentials.certificate + credentials.key)
    (tmp_path / "key.pem").write_bytes(credentials.key)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(tmp_path / "server.pem")
    with run_mock_s3(tls_context) as s3:

        async def write_file(host, ca_name=None):
            ca_file = str(tmp_path / ca_name) if ca_name else ""
            config = replace(s3.config, endpoint=f"https://{host}:{s3.server_port}", ca_file=ca_file)
            await BucketFiles(config, "archive").write_file("key", bytes(DATA))

        with pytest.raises(UnavailableError, match="TLS InvalidCertificate: UnknownIssuer; set the bucket's ca_file"):
            await write_file("127.0.0.1")
        with pytest.raises(UnavailableError, match="TLS InvalidCertificate: NotValidForName"):
            await write_file("localhost", "ca.pem")
        for ca_name in ("absent.pem", "key.pem"):
            with pytest.raises(InvalidInputError, match=ca_name):
                await write_file("127.0.0.1", ca_name)
        await write_file("127.0.0.1", "ca.pem")
        assert s3.objects == {"expunge/archive/key": DATA}
    with pytest.raises(UnavailableError, match="Connection refused"):
        await write_file("127.0.0.1", "ca.pem")
