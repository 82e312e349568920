"""Dates that were stored before retention was enabled."""

from datetime import UTC, datetime, timedelta

import pytest

from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/retention-earlier-undated-correction.md")
def test_old_record_that_was_corrected_without_a_date_expires(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    record = {"user_id": "u1", "record_id": "r1", "text": "free money", "label": 1}
    with cluster.create_client() as client:
        client.ingest([record | {"created_at": datetime.now(UTC) - timedelta(days=900)}])
        client.ingest([record | {"revision": 1, "label": 0}, record | {"user_id": "u2"}])
    cluster.config_text = create_config(extra="[retention]\nmax_age_days = 365\n")
    cluster.start()
    with cluster.create_client() as client:
        client.confirm_retention(365)
        assert client.wait_until_settled(WAIT_SECONDS).record_count == 1
