"""S3 can answer a listing with status 200 and an error document."""

import contextlib
import itertools

import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.config import BucketPrefix
from expunge.errors import UnavailableError
from expunge.storage.archive.bucket import BucketFiles
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.owners import OwnerRecords
from expunge.storage.bucket.s3_listing import END_KEY
from expunge.storage.owner import Owner
from tests.support.mock_s3 import PAGE_SIZE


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


def generate_failure_patterns(mock_s3, request_count):
    """Yield for each subset of the first `request_count` listings, which then get an error document."""
    objects = mock_s3.objects.copy()
    for pattern in itertools.product((False, True), repeat=request_count):
        errors = [(200, "InternalError") if is_failure else None for is_failure in pattern]
        mock_s3.objects = objects.copy()
        mock_s3.intercept_request = lambda request, errors=errors: (
            errors.pop() if errors and "list-type" in request.query else None
        )
        yield sum(pattern)


@pytest.mark.parametrize("name_count", [0, 1, 2, PAGE_SIZE, PAGE_SIZE + 1])
@pytest.mark.parametrize("sibling_count", [1, PAGE_SIZE])
async def test_error_document_is_not_an_empty_archive_directory(mock_s3, name_count, sibling_count):
    names = [f"{index:04}" for index in range(name_count)]
    mock_s3.objects |= {f"expunge/archive/entries/{name}": b"" for name in names}
    mock_s3.objects |= {f"expunge/archive/entries-{index}/1": b"" for index in range(sibling_count)}
    files = BucketFiles(mock_s3.config, "archive")
    for failure_count in generate_failure_patterns(mock_s3, 5):
        try:
            assert await files.list_names("entries") == names
        except UnavailableError as error:
            assert "incomplete" in str(error) and failure_count > 0


def test_repeated_error_documents_are_not_an_absent_owner_or_an_empty_prefix(mock_s3):
    records = OwnerRecords(mock_s3.config, generate_secrets())
    fail_listings(mock_s3, 8)
    for read in (records.read_owners, lambda: records.has_objects("cluster")):
        with pytest.raises(UnavailableError, match="incomplete"):
            read()
    assert records.read_owners() == {} and not records.has_objects("cluster")

    records.write_owner("cluster", Owner(("test",)))
    mock_s3.objects["expunge/cluster/key"] = b""
    for read, expected in (
        (lambda: list(records.read_owners()), ["cluster"]),
        (lambda: records.has_objects("cluster"), True),
    ):
        for _ in generate_failure_patterns(mock_s3, 5):
            with contextlib.suppress(UnavailableError):
                assert read() == expected


@pytest.mark.parametrize(
    ("prefix", "directory", "expected"), [("archive", "entries", ["1"]), ("archive", "forks", []), ("b", "c/d", [])]
)
async def test_archive_without_the_end_key_is_listed_with_read_only_credentials(mock_s3, prefix, directory, expected):
    mock_s3.objects["expunge/archive/entries/1"] = b""
    mock_s3.intercept_request = lambda request: None if request.command == "GET" else (403, "AccessDenied")
    assert await BucketFiles(mock_s3.config, prefix).list_names(directory) == expected


def test_owners_are_listed_beside_a_foreign_key_with_an_empty_segment(mock_s3):
    mock_s3.objects["expunge/logs//a.txt"] = b""
    records = OwnerRecords(mock_s3.config, generate_secrets())
    assert records.read_owners() == {} and not records.has_objects("cluster")
    records.write_owner("cluster", Owner(("test",)))
    mock_s3.objects["expunge/cluster/key"] = b""
    assert list(records.read_owners()) == ["cluster"] and records.has_objects("cluster")


async def test_directory_marker_is_not_a_file(mock_s3):
    mock_s3.objects |= {
        "expunge/archive/entries/": b"",
        "expunge/archive/entries/1": b"",
        "expunge/archive/forks/": b"",
    }
    files = BucketFiles(mock_s3.config, "archive")
    assert await files.list_names("entries") == ["1"]
    assert await files.list_names("forks") == []
