"""The bucket against Garage, where S3 services and obstore differ from what a purge needs."""

import os
from unittest.mock import AsyncMock
from urllib.parse import urlsplit

import obstore
import pytest

from expunge.errors import UnavailableError
from expunge.storage.bucket import objects as bucket_module
from expunge.storage.bucket.objects import Bucket

DATA = memoryview(b"12345")


@pytest.fixture
def bucket(garage):
    return Bucket(garage.config, "cluster")


async def test_delete_ignores_keys_that_never_existed(bucket):
    """The sweep deletes the key of every upload that started. One request holds 1,000 keys."""
    for key in ("first", "last", "kept"):
        await bucket.write(key, DATA, pytest.fail)
    await bucket.delete(["first", "absent"])
    await bucket.delete(["other", *["first"] * 1000, "last"])
    assert await bucket.list_keys() == ["kept"]


async def test_read_of_a_truncated_object_is_short(bucket):
    await bucket.write("key", DATA, pytest.fail)
    assert [bytes(await bucket.read("key", offset, 10)) for offset in (2, 5, 9)] == [b"345", b"", b""]


async def test_environment_cannot_redirect_requests(garage, monkeypatch):
    rpc_url = f"http://127.0.0.1:{urlsplit(garage.config.endpoint).port + 1}"
    variables = {"AWS_ENDPOINT_URL_S3": rpc_url, "AWS_SKIP_SIGNATURE": "true", "HTTP_PROXY": rpc_url, "NO_PROXY": ""}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    bucket = Bucket(garage.config, "cluster")
    await bucket.write("key", DATA, pytest.fail)
    assert await bucket.read("key", 0, 5) == DATA
    assert variables.items() <= os.environ.items()


async def test_versioned_bucket_gets_no_records_and_confirms_no_deletion(bucket, monkeypatch):
    await bucket.write("earlier", DATA, pytest.fail)
    monkeypatch.setattr(bucket_module, "SAFETY_CHECK_INTERVAL_SECONDS", 0)
    # Garage has no versioning. With it, the read of a deleted version succeeds.
    monkeypatch.setattr(obstore, "get_async", AsyncMock())
    with pytest.raises(UnavailableError, match="turn versioning off"):
        await bucket.write("later", DATA, pytest.fail)
    with pytest.raises(UnavailableError, match="turn versioning off"):
        await bucket.delete(["earlier"])
    assert await bucket.list_keys() == ["earlier"]


async def test_versioned_bucket_is_checked_once_in_each_interval(bucket, monkeypatch):
    monkeypatch.setattr(bucket_module, "SAFETY_CHECK_INTERVAL_SECONDS", 3600)
    with monkeypatch.context() as versioning:
        versioning.setattr(obstore, "get_async", read_version := AsyncMock())
        for _ in range(3):
            with pytest.raises(UnavailableError, match="turn versioning off"):
                await bucket.write("key", DATA, pytest.fail)
    assert read_version.call_count == 1
    monkeypatch.setattr(bucket_module, "SAFETY_CHECK_INTERVAL_SECONDS", 0)
    await bucket.write("key", DATA, pytest.fail)
