"""A bucket without versioning whose objects a replication rule copies elsewhere."""

from contextlib import suppress

import pytest

from expunge.errors import UnavailableError
from expunge.storage.bucket.objects import Bucket
from tests.support.mock_s3 import RequestHandler

RULE = "<Rule><Status>Enabled</Status><Destination><Bucket>arn:aws:s3:::replica</Bucket></Destination></Rule>"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/erased-data-outlives-purge-elsewhere.md")
async def test_no_deletion_is_confirmed_in_a_replicated_bucket(mock_s3, monkeypatch):
    def handle_get(request):
        if request.path.endswith(("?replication", "?replication=")):
            request.send_xml(200, "ReplicationConfiguration", RULE)
        else:
            request.handle_request()

    monkeypatch.setattr(RequestHandler, "do_GET", handle_get)
    mock_s3.objects["expunge/cluster/shard-0/1-segment"], is_confirmed = b"erased", False
    with suppress(UnavailableError):
        await Bucket(mock_s3.config, "cluster").delete(["shard-0/1-segment"])
        is_confirmed = True
    assert not is_confirmed
