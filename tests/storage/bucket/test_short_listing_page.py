"""A listing whose first page is short, and whose other replies are error documents with status 200."""

import itertools
from contextlib import suppress

import obstore
import pytest

from expunge.errors import UnavailableError
from expunge.storage.bucket import s3_listing
from expunge.storage.bucket.s3_client import create_store
from expunge.storage.bucket.s3_listing import list_directory, list_directory_async
from tests.support import mock_s3 as mock_s3_module


async def test_directory_after_a_short_page_is_not_reported_as_empty(mock_s3, monkeypatch):
    def fail_listing(request):
        is_first_ancestor_page = "delimiter" in request.query and "continuation-token" not in request.query
        return None if is_first_ancestor_page else (200, "InternalError")

    monkeypatch.setattr(mock_s3_module, "PAGE_SIZE", 1)
    mock_s3.objects = {"expunge/a/entry": b"", "expunge/b/entry": b""}
    mock_s3.intercept_request = fail_listing
    with suppress(UnavailableError):
        assert await list_directory_async(create_store(mock_s3.config, ""), "b") == ["entry"]


async def test_short_pages_and_error_documents_hide_no_key(mock_s3, monkeypatch):
    monkeypatch.setattr(mock_s3_module, "PAGE_SIZE", 1)
    store, listed_count = create_store(mock_s3.config, ""), 0
    for pattern in itertools.product((None, (200, "InternalError")), repeat=6):
        mock_s3.objects = {f"expunge/{key}": b"" for key in ("a/b/1", "a/b/2", "a/b/3")}
        errors = list(pattern)
        mock_s3.intercept_request = lambda request, errors=errors: (
            errors.pop() if errors and "list-type" in request.query else None
        )
        with suppress(UnavailableError):
            assert await list_directory_async(store, "a/b") == ["1", "2", "3"], pattern
            listed_count += 1
    assert listed_count > 32


async def test_directory_with_a_later_sibling_takes_one_request(mock_s3):
    requests = []
    mock_s3.objects = {"expunge/a/claims/1": b"", "expunge/a/markers/1": b""}
    mock_s3.intercept_request = requests.append
    assert await list_directory_async(create_store(mock_s3.config, ""), "a/claims") == ["1"]
    assert len(requests) == 1


async def test_short_page_hides_no_directory_from_read_only_credentials(mock_s3, monkeypatch):
    def fail_request(request):
        if request.command != "GET":
            return 403, "AccessDenied"
        is_first_ancestor_page = "delimiter" in request.query and "continuation-token" not in request.query
        return None if is_first_ancestor_page else (200, "InternalError")

    monkeypatch.setattr(mock_s3_module, "PAGE_SIZE", 1)
    mock_s3.objects = {"expunge/a/entry": b"", "expunge/b/entry": b""}
    mock_s3.intercept_request = fail_request
    with suppress(UnavailableError):
        assert await list_directory_async(create_store(mock_s3.config, ""), "b") == ["entry"]


@pytest.mark.parametrize("foreign_keys", [[], ["a/c//1"]], ids=["read_only", "foreign_key"])
async def test_no_error_documents_hide_a_key_without_the_end_key(mock_s3, monkeypatch, foreign_keys):
    def fail_request(request):
        if request.command != "GET":
            return 403, "AccessDenied"
        return errors.pop() if errors else None

    monkeypatch.setattr(mock_s3_module, "PAGE_SIZE", 2)
    mock_s3.objects = {f"expunge/{key}": b"" for key in ("a/b/1", "a/b/2", "a/b/3", *foreign_keys)}
    mock_s3.intercept_request = fail_request
    store, listed_count = create_store(mock_s3.config, ""), 0
    for pattern in itertools.product((None, (200, "InternalError")), repeat=7):
        errors = list(pattern)
        with suppress(UnavailableError):
            assert await list_directory_async(store, "a/b") == ["1", "2", "3"], pattern
            listed_count += 1
    assert listed_count > 16


async def test_garage_accepts_the_signature_of_each_page(garage, monkeypatch):
    async def fetch_short_page(store, query, root_tag):
        queries.append(dict(query))
        return await fetch_document(store, query | {"max-keys": "2"}, root_tag)

    def refuse_write(*arguments):
        raise OSError("status code: 403")

    store, names = create_store(garage.config, "x y"), ["1", "2", "3+4", "5", "6"]
    for name in names:
        obstore.put(store, f"a+b=c&d/{name}", b"")
    queries, fetch_document = [], s3_listing.fetch_document
    monkeypatch.setattr(s3_listing, "fetch_document", fetch_short_page)
    monkeypatch.setattr(obstore, "put", refuse_write)
    assert list_directory(store, "a+b=c&d") == names
    assert len(queries) == 3


@pytest.mark.parametrize("status", [400, 403, 507])
async def test_full_bucket_is_listed_without_the_end_key(mock_s3, status):
    mock_s3.objects = {"expunge/a/entry": b""}
    mock_s3.intercept_request = lambda request: (status, "QuotaExceeded") if request.command == "PUT" else None
    assert await list_directory_async(create_store(mock_s3.config, "", retry_timeout_seconds=0), "a") == ["entry"]
