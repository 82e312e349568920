"""S3 can answer a listing with status 200 and an error document."""

import contextlib

import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.config import BucketPrefix
from expunge.errors import UnavailableError
from expunge.storage.archive_bucket import BucketFiles
from expunge.storage.bucket import Bucket
from expunge.storage.bucket_owners import OwnerRecords
from expunge.storage.owner import Owner
from expunge.storage.s3_listing import END_KEY


def fail_listings(mock_s3, failure_count):
    errors = [(200, "InternalError")] * failure_count
    mock_s3.intercept_request = lambda request: errors.pop() if errors and "list-type" in request.query else None


async def test_error_document_is_not_an_empty_bucket(mock_s3):
    bucket = Bucket(mock_s3.config, generate_secrets(), BucketPrefix("cluster", ("test",)))
    await bucket.write("shard-0/1-segment", memoryview(b"1"), pytest.fail)
    fail_listings(mock_s3, 3)
    for _ in range(3):
        with pytest.raises(UnavailableError, match="incomplete"):
            await bucket.list_keys()
    assert await bucket.list_keys() == ["shard-0/1-segment"]
    assert set(mock_s3.objects) - {f"expunge/{END_KEY}"} == {"expunge/cluster/shard-0/1-segment"}


def test_error_document_hides_no_owner_and_no_objects_of_a_prefix(mock_s3):
    records = OwnerRecords(mock_s3.config, generate_secrets())
    records.write_owner("cluster", Owner(("test",)))
    mock_s3.objects["expunge/cluster/key"] = b""
    fail_listings(mock_s3, 1)
    assert list(records.read_owners()) == ["cluster"]
    fail_listings(mock_s3, 1)
    assert records.has_objects("cluster")


@pytest.mark.parametrize("failure_count", [2, 3, 4])
async def test_error_document_is_not_an_empty_archive_directory(mock_s3, failure_count):
    files = BucketFiles(mock_s3.config, "archive")
    for key in ("entries-old/2", "entries/1"):
        await files.write_file(key, b"")
    fail_listings(mock_s3, failure_count)
    for _ in range(failure_count // 2):
        with pytest.raises(UnavailableError, match="incomplete"):
            await files.list_names("entries")
    assert await files.list_names("entries") == ["1"]
    assert await files.list_names("absent") == []


def test_repeated_error_documents_are_not_an_absent_owner_or_an_empty_prefix(mock_s3):
    records = OwnerRecords(mock_s3.config, generate_secrets())
    fail_listings(mock_s3, 4)
    for read in (records.read_owners, lambda: records.has_objects("cluster")):
        with pytest.raises(UnavailableError, match="incomplete"):
            read()
    assert records.read_owners() == {} and not records.has_objects("cluster")


@pytest.mark.xfail(reason="journal/bug-archive-listing-needs-write-access.md", raises=AssertionError, strict=True)
async def test_archive_without_the_end_key_is_listed_with_read_only_credentials(mock_s3):
    mock_s3.objects["expunge/archive/entries/1"] = b""
    mock_s3.intercept_request = lambda request: None if request.command == "GET" else (403, "AccessDenied")
    names = None
    with contextlib.suppress(UnavailableError):
        names = await BucketFiles(mock_s3.config, "archive").list_names("entries")
    assert names == ["1"]


@pytest.mark.xfail(reason="journal/bug-s3-foreign-key-fails-listings.md", raises=AssertionError, strict=True)
def test_owners_are_listed_beside_a_foreign_key_with_an_empty_segment(mock_s3):
    mock_s3.objects["expunge/logs//a.txt"] = b""
    owners = None
    with contextlib.suppress(UnavailableError):
        owners = OwnerRecords(mock_s3.config, generate_secrets()).read_owners()
    assert owners == {}
