"""S3 can answer a listing with status 200 and an error document."""

import itertools

import pytest

from expunge.cluster.credentials import generate_secrets
from expunge.errors import InvalidInputError, UnavailableError
from expunge.identity.claims import Location
from expunge.migrations.old_prefixes import OldPrefixes
from expunge.storage.archive.bucket import BucketFiles
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.prefixes import format_key_fingerprint
from expunge.storage.bucket.s3_listing import END_KEY
from tests.support.mock_s3 import PAGE_SIZE

SECRETS = generate_secrets()
FINGERPRINT = format_key_fingerprint(SECRETS)
# Each is evidence of a prefix from an earlier release, which a new cluster must not overlook.
OLD_OBJECTS = [
    {f"expunge/{FINGERPRINT}-owners/cluster": b'{"locations": ["elsewhere"]}'},
    {f"expunge/{FINGERPRINT}/key": b""},
]


def link_empty_directory(mock_s3):
    return OldPrefixes(mock_s3.config, SECRETS, "primary", Location(("here",))).link_empty_directory(None, False)


def fail_listings(mock_s3, failure_count):
    errors = [(200, "InternalError")] * failure_count
    mock_s3.intercept_request = lambda request: errors.pop() if errors and "list-type" in request.query else None


async def test_error_document_is_not_an_empty_bucket(mock_s3):
    bucket = Bucket(mock_s3.config, "cluster")
    await bucket.write("shard-0/1-segment", memoryview(b"1"), pytest.fail)
    fail_listings(mock_s3, 3)
    for _ in range(3):
        with pytest.raises(UnavailableError, match="incomplete"):
            await bucket.list_keys()
    assert await bucket.list_keys() == ["shard-0/1-segment"]
    assert set(mock_s3.objects) - {f"expunge/{END_KEY}"} == {"expunge/cluster/shard-0/1-segment"}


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


def test_repeated_error_documents_are_not_an_empty_prefix(mock_s3):
    fail_listings(mock_s3, 4)
    with pytest.raises(UnavailableError, match="incomplete"):
        link_empty_directory(mock_s3)
    assert link_empty_directory(mock_s3) == f"{FINGERPRINT}_primary"


@pytest.mark.parametrize("objects", OLD_OBJECTS, ids=["owner", "objects"])
def test_error_documents_hide_no_owner_and_no_objects_of_a_prefix(mock_s3, objects):
    mock_s3.objects |= objects
    for failure_count in generate_failure_patterns(mock_s3, 7):
        with pytest.raises(InvalidInputError if failure_count < 2 else (InvalidInputError, UnavailableError)):
            link_empty_directory(mock_s3)


@pytest.mark.parametrize(
    ("prefix", "directory", "expected"), [("archive", "entries", ["1"]), ("archive", "forks", []), ("b", "c/d", [])]
)
async def test_archive_without_the_end_key_is_listed_with_read_only_credentials(mock_s3, prefix, directory, expected):
    mock_s3.objects["expunge/archive/entries/1"] = b""
    mock_s3.intercept_request = lambda request: None if request.command == "GET" else (403, "AccessDenied")
    assert await BucketFiles(mock_s3.config, prefix).list_names(directory) == expected


@pytest.mark.parametrize("objects", OLD_OBJECTS, ids=["owner", "objects"])
def test_owners_are_listed_beside_a_foreign_key_with_an_empty_segment(mock_s3, objects):
    mock_s3.objects["expunge/logs//a.txt"] = b""
    assert link_empty_directory(mock_s3) == f"{FINGERPRINT}_primary"
    mock_s3.objects |= objects
    with pytest.raises(InvalidInputError, match="migrated_bucket_prefix"):
        link_empty_directory(mock_s3)


async def test_directory_marker_is_not_a_file(mock_s3):
    mock_s3.objects |= {
        "expunge/archive/entries/": b"",
        "expunge/archive/entries/1": b"",
        "expunge/archive/forks/": b"",
    }
    files = BucketFiles(mock_s3.config, "archive")
    assert await files.list_names("entries") == ["1"]
    assert await files.list_names("forks") == []
