"""Tries deletions in failed runs against journal/bugs/failing-backups-keep-erased-users.md.

Run it from the repository's root, with `python -m journal.experiments.failing_backups`.
"""

from datetime import UTC, datetime, timedelta

import pytest

from expunge.cluster.backup.bucket import list_complete_names
from tests.cluster.test_bucket_backups import KEEP_DURATION, Backups, find_canary_keys
from tests.support.disks import create_canary
from tests.support.mock_s3 import run_mock_s3

# Full backups are made on the days 0 and 6. Every run after day 8 fails, and the last is that of day 30.
END_TIME = datetime(2026, 3, 1, tzinfo=UTC) + timedelta(days=30) - KEEP_DURATION

for policy in ("delete nothing", "keep the newest chain", "delete every expired chain"):
    with run_mock_s3() as s3, pytest.MonkeyPatch.context() as patches:
        backups = Backups(s3, patches)
        backups.gateway.shard.ingest([create_canary("day1"), create_canary("day7")])
        for day in range(0, 9, 2):
            if day in (2, 8):
                backups.gateway.shard.erase(**{f"day{day}": [f"day{day - 1}"]})
            backups.create_backup(day)
        if policy != "delete nothing":
            newest = list_complete_names(backups.bucket.list_backups())[-1]
            backups.bucket.delete_old_chains(END_TIME, newest if policy == "keep the newest chain" else None)
        kept_users = [user_id for user_id in ("day1", "day7") if find_canary_keys(s3.objects, user_id)]
        print(f"{policy}: {kept_users=}, {len(backups.list_ids())} backups remain")
