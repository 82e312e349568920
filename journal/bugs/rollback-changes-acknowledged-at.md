# A rollback changes the times of an unpurged erasure

After a rollback of every disk or a loss of the metadata store, an erasure that was not yet purged was `queued` again. It then got a later
`acknowledged_at` and `first_clean_version` than its signed receipt, and no counts.

Status: fixed.

## Found by

The independent test of the operator's tools, on real processes.

## How it showed

A stopped store held back the purge of a `retrained` erasure. After the rollback, the same erasure had other times.

## Cause

The archive and the ledger got an erasure's record only with its purge. Until then, the times and counts were in the control state alone.

## Fix

Each state takes three steps (`control/erasures.py`). The leader commits its time, copies the record to the archive or, without one, to the
ledger, and then reports it. The first commit makes every leader copy the same time. A recovery takes the latest record of any source. A
rollback that loses no entry and no version needs no recovery, so a start from rest takes the times from the archive.

A first attempt sent these records through the write of purged ones, which waits for every member to verify the archive. Two frozen
standbys would have delayed a new leader's acknowledgments by 30 s. Now only the records of purges wait for that.

## Cost

- An acknowledgment takes one more commit and one more write to the archive, and so does `retrained`.
- The archive holds up to three records of each erasure. A back-fill or a repair copies only the last, so it covers an unpurged erasure's
  times only from its next state on.
- During an outage of the archive, an acknowledged erasure does not become `retrained`, although its shards vote again.
- `acknowledged_at` is the time of the first step. If the archive fails just then, the reply is later than that time
  ([which the report once missed](report-omits-miss-of-pending-state.md)).

## Tests

- `tests/system/test_reported_facts.py::test_unpurged_erasure_keeps_its_times`
- `tests/recovery/test_lost_evidence.py::test_new_leader_copies_and_reports_the_time_that_its_predecessor_has_committed`
- `tests/recovery/test_lost_evidence.py::test_snapshot_with_the_last_version_takes_the_archived_times`
- `tests/control/test_archive.py::test_only_a_purge_waits_for_members_that_are_slow_to_verify_the_archive`
- The simulation requires a copy of every reported status, and detects the planted bug `state_reported_before_its_copy`.
  `purge_ignores_archive` skips the copy in its new place. `grantor_initializes_from_rolled_back_store` also dropped the countdown of a queued
  erasure, which the new timing exposed first; it now acts only while none is queued.
