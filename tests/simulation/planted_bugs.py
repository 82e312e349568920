"""Planted bugs. Each replaces one attribute of the real code, and the simulation must detect it."""

import math

from msgspec.structs import replace

from expunge.catalog import get_local_index
from expunge.control import scheduler
from expunge.control.erasure.archive_progress import ArchiveProgress
from expunge.control.erasure.purge import PurgeTracker
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.ingest import IngestTracker
from expunge.control.leader.term import Leader
from expunge.control.shards import ShardTransitions
from expunge.control.state.shard_table import ShardTable
from expunge.recovery import history
from expunge.recovery.evidence import OldState
from expunge.services.ledger.node import LedgerNode
from expunge.services.store.references import GroupReferences, References
from expunge.services.store.sweeper import Sweeper
from expunge.storage.ledger import client as ledger
from tests.simulation.ensembles import FIRST_ENSEMBLE_SEED
from tests.simulation.planted_lease_bugs import LEASE_BUGS, PlantedBug
from tests.simulation.recovery.planted_bugs import RECOVERY_BUGS
from tests.simulation.trainer import Trainer

acknowledge_erasures = ErasureTracker.acknowledge_erasures
report_copied_states = ErasureTracker.report_copied_states
start_iteration = Leader._start_iteration
write_watermark = Leader._write_watermark
sweep_objects = Sweeper.sweep
merge_entries = history.merge_entries
advance_filtered_sequences = IngestTracker._advance_filtered_sequences
advance_erasures = PurgeTracker.advance_erasures
add_pin = PurgeTracker.add_pin
select_erased_users = Trainer.select_erased_users
select_shards = ShardTable.select_shards
stage_view = PurgeTracker.stage_view


def select_users_by_ledger_indexes(trainer, snapshot):
    """Apply only the tombstones for which the ledger lists this shard's index, although that is another layout's."""
    local_index = get_local_index(snapshot.shard_index)
    return {
        user for user in select_erased_users(trainer, snapshot) if trainer.cluster.get_shard_index(user) == local_index
    }


def purge_without_archive(tracker, erasures, filtered_sequence, archive, *times):
    """Neither wait for the erasure's entry nor copy its final record."""
    complete_archive = ArchiveProgress()
    complete_archive.record_write(math.inf, math.inf)
    advance_erasures(tracker, erasures, filtered_sequence, complete_archive, *times)
    records = erasures.list_uncopied_records(len(erasures.uncopied))
    erasures.confirm_copies(details for details in records if details.status.purged_at is not None)


def report_without_copy(tracker, unix_time):
    """Report the states before `purged` at once."""
    tracker.confirm_copies(tracker.list_uncopied_records(len(tracker.uncopied), includes_purged=False))
    report_copied_states(tracker, unix_time)


def reply_before_commit(leader, clock, must_commit):
    start_iteration(leader, clock, must_commit)
    leader._release_replies(clock.monotonic_time)


def answer_erasure_before_commit(leader, clock, must_commit):
    start_iteration(leader, clock, must_commit)
    leader.admission.handle_commit(leader._commit_number)


def assume_watermark_is_written(leader):
    write_watermark(leader)
    leader.machine.handle_watermark(leader.machine.required_watermark.commit_number)


async def answer_before_catching_up(node):
    node._is_caught_up.set()


async def confirm_incomplete_sweep(sweeper):
    await sweep_objects(sweeper)
    return sweeper._position


async def skip_manifests(references, objects):
    references.unread_manifests.clear()


def merge_only_watermarked_entries(entries, commit_number, base_head):
    selected_entries = {head: entry for head, entry in entries.items() if head.sequence <= base_head.sequence}
    return merge_entries(selected_entries, commit_number, base_head)


PLANTED_BUGS = (
    LEASE_BUGS
    | RECOVERY_BUGS
    | {
        "reply_before_commit": PlantedBug("P1 P3", Leader, "_start_iteration", reply_before_commit),
        "erasure_answered_before_commit": PlantedBug("P1 P6", Leader, "_start_iteration", answer_erasure_before_commit),
        "acknowledgment_before_watermark": PlantedBug("I4", Leader, "_write_watermark", assume_watermark_is_written),
        "ledger_answers_before_catching_up": PlantedBug(
            "ledger P1", LedgerNode, "_catch_up", answer_before_catching_up
        ),
        "ledger_quorum_of_one": PlantedBug("ledger I4 P1", ledger, "compute_majority_size", lambda node_count: 1),
        "incomplete_sweep_confirmed": PlantedBug("P8", Sweeper, "sweep", confirm_incomplete_sweep),
        "sweep_ignores_manifests": PlantedBug("sweep", GroupReferences, "read_manifests", skip_manifests),
        "store_accepts_garbage": PlantedBug("P8", References, "is_known_live", lambda references, key: True),
        "restore_stops_at_watermark": PlantedBug("I9 P2", history, "merge_entries", merge_only_watermarked_entries),
        "restore_reuses_epoch": PlantedBug("I9", history.History, "epoch_start", 0),
        "batches_never_released": PlantedBug("machine", IngestTracker, "_release_batch", lambda tracker, batch: None),
        "i3_removed": PlantedBug("I3 machine", ShardTransitions, "is_publishable", lambda *arguments: True),
        "no_ledger_watermark": PlantedBug(
            "I4",
            ErasureTracker,
            "acknowledge_erasures",
            lambda tracker, version, _, *times: acknowledge_erasures(tracker, version, math.inf, *times),
        ),
        "purge_ignores_open_ingest": PlantedBug(
            "P8",
            IngestTracker,
            "get_filtered_sequence",
            lambda tracker: min(
                (batch.record.filtered_sequence for batch in tracker.batches.values()), default=math.inf
            ),
        ),
        "purge_ignores_users_of_batches": PlantedBug(
            "P8",
            IngestTracker,
            "_advance_filtered_sequences",
            lambda tracker, batches, _: advance_filtered_sequences(tracker, batches, frozenset()),
        ),
        "acknowledgment_ignores_archive": PlantedBug(
            "P2", ArchiveProgress, "delays_acknowledgment", lambda *arguments: False
        ),
        "purge_ignores_archive": PlantedBug("P2 archive", PurgeTracker, "advance_erasures", purge_without_archive),
        "state_reported_before_its_copy": PlantedBug(
            "archive", ErasureTracker, "report_copied_states", report_without_copy
        ),
        "rollback_check_ignores_version": PlantedBug("P2", OldState, "is_behind", lambda state, *numbers: False),
        "purge_ignores_pins": PlantedBug(
            "P8",
            PurgeTracker,
            "add_pin",
            lambda tracker, pin_id, snapshot, _, now: add_pin(tracker, pin_id, snapshot, math.inf, now),
        ),
        "sweep_ignores_open_attempts": PlantedBug(
            "sweep",
            PurgeTracker,
            "stage_view",
            lambda tracker, number, view: stage_view(tracker, number, replace(view, open_attempt_ids=[])),
        ),
        "ingest_attempts_never_expire": PlantedBug(
            "P7", IngestTracker, "close_expired_attempts", lambda *arguments: None
        ),
        "no_deadline_fence": PlantedBug("P6", scheduler, "get_fence_age_seconds", lambda config: math.inf),
        "tombstones_selected_by_another_layout": PlantedBug(
            "P2 P8 I9", Trainer, "select_erased_users", select_users_by_ledger_indexes, FIRST_ENSEMBLE_SEED
        ),
        "creation_keeps_open_ingests": PlantedBug(
            "P7", IngestTracker, "close_all_attempts", lambda tracker: None, FIRST_ENSEMBLE_SEED
        ),
        "erasure_without_routes_names_no_shard": PlantedBug(
            "P2 P8",
            ShardTable,
            "select_shards",
            lambda table, indexes, routes, *_: select_shards(table, indexes, routes, 0),
            FIRST_ENSEMBLE_SEED,
        ),
        "no_vote_floor": PlantedBug("floor", scheduler, "compute_minimum_voter_counts", lambda *arguments: (0, 0)),
    }
)
