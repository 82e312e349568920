"""A listing whose first page is short, and whose other replies are error documents with status 200."""

from contextlib import suppress

import pytest

from expunge.errors import UnavailableError
from expunge.storage.bucket.s3_client import create_store
from expunge.storage.bucket.s3_listing import list_directory_async
from tests.support import mock_s3 as mock_s3_module


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/s3-short-page-hides-directory.md")
async def test_directory_after_a_short_page_is_not_reported_as_empty(mock_s3, monkeypatch):
    def fail_listing(request):
        is_first_ancestor_page = "delimiter" in request.query and "continuation-token" not in request.query
        return None if is_first_ancestor_page else (200, "InternalError")

    monkeypatch.setattr(mock_s3_module, "PAGE_SIZE", 1)
    mock_s3.objects = {"expunge/a/entry": b"", "expunge/b/entry": b""}
    mock_s3.intercept_request = fail_listing
    with suppress(UnavailableError):
        assert await list_directory_async(create_store(mock_s3.config, ""), "b") == ["entry"]
