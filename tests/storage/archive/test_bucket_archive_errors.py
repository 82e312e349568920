"""A throttled bucket delays a request of the archive, and bad credentials fail it without ending the process."""

import itertools
import json

import pytest
from msgspec.structs import replace

from expunge.cluster.validation import check_s3_config
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.archive.bucket import BucketFiles
from expunge.storage.archive.ledger_archive import ArchiveRecord
from expunge.storage.archive.records import MissingKeysError, open_files
from tests.support.identities import create_settings


def create_file_config(mock_s3, path, access_key_id):
    path.write_text(json.dumps({"access_key_id": access_key_id, "secret_access_key": "secret\r\n"}))
    return replace(mock_s3.config, access_key_id="", secret_access_key="", credentials_file=str(path))


@pytest.mark.parametrize(("error", "success_count"), [((503, "SlowDown"), 1), ((400, "RequestTimeout"), 7)])
async def test_every_kind_of_request_is_retried_after_a_transient_error(mock_s3, error, success_count):
    errors = itertools.cycle([error, *[None] * success_count])
    mock_s3.intercept_request = lambda request: next(errors)
    files = BucketFiles(mock_s3.config, "archive")
    await files.write_file("directory/name", b"data")
    assert await files.read_file("directory/name") == b"data"
    assert await files.list_names("directory") == ["name"]
    await files.delete_files(["directory/name"])
    assert await files.list_names("directory") == []


@pytest.mark.parametrize("name", ["credentials_file", "ca_file"])
def test_recorded_bucket_whose_file_is_gone_lacks_keys(mock_s3, tmp_path, name):
    bucket = replace(create_file_config(mock_s3, tmp_path / "keys.json", "id"), **{name: str(tmp_path / "absent")})
    with pytest.raises(MissingKeysError, match=name):
        open_files(create_settings(str(tmp_path), "abc"), ArchiveRecord("s3://test/expunge", bucket=bucket))


async def test_line_break_after_a_key_in_a_file_is_ignored(mock_s3, tmp_path):
    headers = []
    mock_s3.intercept_request = lambda request: headers.append(request.headers["Authorization"])
    await BucketFiles(create_file_config(mock_s3, tmp_path / "keys.json", "id\n"), "archive").write_file("a", b"")
    assert "Credential=id/" in headers[0]


@pytest.mark.parametrize("access_key_id", ["two\nlines", "\n", "nul\0"])
def test_key_that_no_header_can_hold_is_refused(mock_s3, tmp_path, access_key_id):
    with pytest.raises(InvalidInputError, match="credentials_file"):
        BucketFiles(create_file_config(mock_s3, tmp_path / "keys.json", access_key_id), "archive")
    with pytest.raises(InvalidInputError, match="access_key_id has a control character"):
        check_s3_config("cluster.s3", replace(mock_s3.config, access_key_id=access_key_id))


async def test_panic_of_the_client_fails_only_its_request(mock_s3):
    """No check can precede obstore's use of the credentials of a role."""
    files = BucketFiles(replace(mock_s3.config, access_key_id="two\nlines"), "archive")
    with pytest.raises(UnavailableError, match="panicked"):
        await files.write_file("a", b"")
