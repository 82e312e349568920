"""Faults of release 0.2.0 and of other plausible recoveries, each of which the simulation must detect."""

from msgspec.structs import replace

from expunge.control.shards import fence_stored_shard
from expunge.recovery import commit, erasures, report, shards
from expunge.services.tombstone_follower import TombstoneFollower
from tests.simulation.planted_lease_bugs import PlantedBug
from tests.simulation.recovery.profiles import get_first_seed

select_runs = TombstoneFollower._select_runs
is_lost = shards._ShardAssessor._is_lost
reset_status = erasures._reset_status
add_deleted_sources = shards._add_deleted_sources


def select_runs_by_sequence(follower, head):
    return follower.runs if head.sequence <= follower._get_head().sequence else select_runs(follower, head)


def count_empty_shard_as_lost(assessor, shard_index):
    return is_lost(assessor, shard_index) or not assessor._evidence.inventory.manifests.get(shard_index)


def forget_deletions(*arguments):
    catalog = add_deleted_sources(*arguments)
    return replace(catalog, ensembles=tuple(replace(item, was_deleted=False) for item in catalog.ensembles))


def fence_only_for_erasures(record, sequence, cutoff_day=0):
    if not cutoff_day:
        fence_stored_shard(record, sequence)


def acknowledge_in_recovery(status):
    """Release 0.2.0 did this after one lease, which is not enough once grantors can outlive a restore."""
    return replace(reset_status(status), first_clean_version=1, acknowledged_at=status.received_at)


# Each value is the expected properties, the target, its attribute and the replacement.
_BUGS = {
    "follower_compares_only_sequences": ("P2 P5 P7 P8", TombstoneFollower, "_select_runs", select_runs_by_sequence),
    "empty_shard_counts_as_lost": ("ensembles", shards._ShardAssessor, "_is_lost", count_empty_shard_as_lost),
    "restore_promotes_deleted_ensemble": ("ensembles", shards, "_add_deleted_sources", forget_deletions),
    "lost_shard_gets_no_copy": ("P7", shards.ShardPlan, "list_copy_target_ids", lambda plan, ensemble_id: ()),
    "promoted_ensemble_is_not_filled": ("ensembles", shards.ShardPlan, "list_fill_sources", lambda plan, copies: []),
    "repeated_restore_forgets_report": ("report", report, "_add_previous_findings", lambda new, *arguments: new),
    "rollback_reports_no_lost_records": ("report", report, "_find_start_of_lost_changes", lambda *_: None),
    "rollback_keeps_expired_records": ("P2", commit, "fence_stored_shard", fence_only_for_erasures),
    "restore_acknowledges": ("P2", erasures, "_reset_status", acknowledge_in_recovery),
    "rollback_keeps_purges": ("P1 P2 P8", erasures, "_find_rolled_back_ids", lambda *arguments: set()),
}
# The first profile detects these too, but may need hundreds of seeds.
_PROFILE_NAMES = {
    "empty_shard_counts_as_lost": "intact replacement",
    "restore_promotes_deleted_ensemble": "lost replacement",
    "lost_shard_gets_no_copy": "lost replacement",
    "promoted_ensemble_is_not_filled": "lost replacement",
    "repeated_restore_forgets_report": "lost ledger",
    "follower_compares_only_sequences": "lost ledger",
    "rollback_keeps_expired_records": "retention",
    "rollback_keeps_purges": "retention",
    "rollback_reports_no_lost_records": "retention",
    "restore_acknowledges": "old metadata",
}
RECOVERY_BUGS = {name: PlantedBug(*fields, get_first_seed(_PROFILE_NAMES[name])) for name, fields in _BUGS.items()}
