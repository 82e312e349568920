"""Finds the unpromoted ensembles that block a purge because their rewrite jobs fail although the stores work (P8).

Such an ensemble has lost a segment, or its build does not fit on the disks. If the promoted one passes its read checks
(`read_checks.py`), it is built again, and the sweep deletes its old objects. An outage must never cause that.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from expunge.catalog import get_ensemble_id
from expunge.control.nodes.membership import Membership
from expunge.control.state.entities import Shard
from expunge.control.state.shard_table import ShardTable
from expunge.data.objects.object_kinds import get_object_kind
from expunge.formats import get_shard_group, parse_object_key
from expunge.protocol import PollSweep

# Within this time after a job's failure, the stores report an outage of the bucket or of a peer.
MIN_FAILED_REWRITE_SECONDS = 60
MIN_FAILED_REWRITE_COUNT = 3


@dataclass(slots=True)
class _Failures:
    first_time: float
    last_time: float
    count: int = 0

    @property
    def is_persistent(self) -> bool:
        return self.count >= MIN_FAILED_REWRITE_COUNT and self.last_time >= self.first_time + MIN_FAILED_REWRITE_SECONDS


def _get_group(shard: Shard) -> str:
    return get_shard_group(shard.record.index)


def _find_lost_groups(reports: Iterable[PollSweep]) -> set[str]:
    """Return the groups that have lost an object which no job can recompute."""
    keys = (key for report in reports for key in report.lost_keys)
    return {parse_object_key(key)[0] for key in keys if not get_object_kind(key).is_training_output}


def has_promoted_loss(membership: Membership, shards: ShardTable) -> bool:
    """Return whether a store reports lost records of the promoted ensemble, which another one may still have."""
    lost_groups = _find_lost_groups(member.report for member in membership.members.values() if member.report)
    return bool(lost_groups) and any(_get_group(shard) in lost_groups for shard in shards.promoted)


def _delays_purge(shard: Shard) -> bool:
    return (
        bool(shard.unclean) or shard.is_expiring or (shard.first_batch is not None and shard.first_batch.delays_purge)
    )


class BlockedPurgeDetector:
    def __init__(self, shards: ShardTable) -> None:
        self._shards = shards
        # The failures of each unpromoted shard's rewrites since its last success, and since the last sign of an outage.
        self._failures: dict[Shard, _Failures] = {}

    def record_failure(self, shard: Shard, is_rewrite: bool, is_transient: bool, now: float) -> None:
        """A train or rewrite job has failed."""
        if shard.is_promoted:
            if is_transient:
                self._failures.clear()
        elif is_rewrite:
            failures = self._failures.setdefault(shard, _Failures(now, now))
            failures.last_time, failures.count = now, failures.count + 1

    def record_rewrite(self, shard: Shard) -> None:
        self._failures.pop(shard, None)

    def find_ensemble_ids(self, membership: Membership, now: float) -> set[int]:
        """Call this several times a second, so that it sees every outage."""
        if not self._failures:
            return set()
        reports = [member.report for member in membership.list_running_members(now) if member.report]
        lost_groups = _find_lost_groups(reports)
        if (
            len(reports) < len(membership.members)
            or membership.has_recent_drain(now)
            or any(report.bucket_error or report.unreachable_nodes for report in reports)
            or has_promoted_loss(membership, self._shards)
        ):
            self._failures.clear()
        self._failures = {
            shard: failures
            for shard, failures in self._failures.items()
            if shard in self._shards and not shard.is_promoted and _delays_purge(shard)
        }
        return {
            get_ensemble_id(shard.record.index)
            for shard, failures in self._failures.items()
            if failures.is_persistent or _get_group(shard) in lost_groups
        }
