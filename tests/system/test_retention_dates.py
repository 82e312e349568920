"""Dates that were stored before retention was enabled."""

from datetime import UTC, datetime, timedelta

import pytest

from expunge.errors import InvalidInputError
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


def test_old_record_that_was_corrected_before_retention_expires(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    record = {"user_id": "u1", "record_id": "r1", "text": "free money", "label": 1}
    correction, created_at = record | {"revision": 1, "label": 0}, datetime.now(UTC) - timedelta(days=900)
    with cluster.create_client() as client:
        client.ingest([record | {"created_at": created_at}])
        with pytest.raises(InvalidInputError, match="field created_at: must be a date"):
            client.ingest([correction])
        client.ingest([correction | {"created_at": created_at}, record | {"user_id": "u2"}])
    cluster.config_text = create_config(extra="[retention]\nmax_age_days = 365\n")
    cluster.start()
    with cluster.create_client() as client:
        client.confirm_retention(365)
        assert client.wait_until_settled(WAIT_SECONDS).record_count == 1
