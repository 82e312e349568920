"""The status as `/metrics` needs it. Every gateway is scraped, and a whole status has 1.6 MB at 4,096 shards."""

import msgspec
from msgspec.structs import replace

from expunge.api import ClusterStatus
from expunge.formats import Message
from expunge.protocol import Request

# The leader reuses a summary for this long for each shard, unless the status is small enough to create for each scrape.
MAX_AGE_SECONDS_PER_SHARD = 0.0005
MIN_REUSED_SHARD_COUNT = 512


class StatusSummary(Message, frozen=True):
    # The JSON of `api.ClusterStatus`, without its `shards`.
    status: bytes
    nonempty_shard_count: int
    failed_audit_shard_count: int
    failing_shard_count: int


class GetStatusSummary(Request[StatusSummary], frozen=True):
    pass


def create_summary(status: ClusterStatus) -> StatusSummary:
    return StatusSummary(
        msgspec.json.encode(replace(status, shards=[])),
        sum(shard.state != "empty" for shard in status.shards),
        sum(shard.has_failed_audit for shard in status.shards),
        sum(shard.error is not None for shard in status.shards),
    )


def compute_max_age_seconds(shard_count: int) -> float:
    return shard_count * MAX_AGE_SECONDS_PER_SHARD if shard_count >= MIN_REUSED_SHARD_COUNT else 0
