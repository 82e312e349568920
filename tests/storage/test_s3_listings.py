"""S3 can answer a listing with status 200 and an error document."""

import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.config import BucketPrefix
from expunge.errors import UnavailableError
from expunge.storage.archive_bucket import BucketFiles
from expunge.storage.bucket import Bucket
from expunge.storage.bucket_owners import OwnerRecords
from expunge.storage.owner import Owner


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
    assert list(mock_s3.objects) == ["expunge/cluster/shard-0/1-segment"]


def test_error_document_hides_no_owner_and_no_objects_of_a_prefix(mock_s3):
    records = OwnerRecords(mock_s3.config, generate_secrets())
    records.write_owner("cluster", Owner(("test",)))
    mock_s3.objects["expunge/cluster/key"] = b""
    fail_listings(mock_s3, 1)
    assert list(records.read_owners()) == ["cluster"]
    fail_listings(mock_s3, 1)
    assert records.has_objects("cluster")


REPEATED_ERROR_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-disks-repeated-listing-errors.md"
)


@pytest.mark.parametrize("failure_count", [1, pytest.param(2, marks=REPEATED_ERROR_MARK)])
async def test_error_document_is_not_an_empty_archive_directory(mock_s3, failure_count):
    files = BucketFiles(mock_s3.config, "archive")
    await files.write_file("entries/1", b"")
    fail_listings(mock_s3, failure_count)
    assert await files.list_names("entries") == ["1"]
