# A recovery deleted the later records of a node that was not rolled back

If all nodes but one were rolled back to a snapshot of the running cluster, it recovered by itself and swept that node's later records.

Status: fixed.

## Found by

The independent, model-run test of backup, restore and recovery, and the model-run correctness review, on release 0.3.0.

## How it showed

Of four nodes, node-3 kept two segments with later records. The start gave `recovery_unaccepted` instead of `metadata_rolled_back`, both
files were deleted, and `restore --from-disks` recovered none of those records.

## Cause

An object counted as later than the state if its attempt id was above the reserved ones, and ids were reserved 1,024 at a time. Without a
ledger archive nothing compared the ids at all: later objects counted as open attempts until the leader had issued their ids again.

## Fix

- Each attempt id is committed before it is used. The comparison is then exact, and the start is refused.
- Each store reports the highest id that it has seen. A leader whose own is lower skips through it, and stores the skipped range
  (`control/skipped_attempts.py`). The stores keep the records of such ranges as unread data, which a restore merges.
- Without an archive, that disk may start after the ids have advanced. So each such leader first skips to an id derived from the date.

Rejected: storing the last issued id only with commits that happen anyway. A consistent snapshot of every disk has objects with higher ids
than that, so a busy cluster would no longer recover by itself. Also rejected: a file on each disk that names the last leader's term. It
needs a write for each view, and does not keep the two histories from using one object key.

## Cost

- An ingest or a job that starts in an otherwise idle iteration waits for one more commit. The effect on speed was not measured.
- Snapshots that were taken at different instants are now refused more often, and need `restore --from-disks`.
- The stored record of unread data has a new last field, and each sweep view carries up to 32 ranges, or more while records are kept.

What the ids cannot show, by reading:

- [An ingest that was in progress at the snapshot](sweep-ingest-in-progress-at-snapshot.md), which has its own fix.
- The state in a snapshot of 0.3.0 or earlier still has up to 1,023 reserved ids.
- Without an archive, a disk that starts late is covered only if the clock has not gone back, ids were used more slowly than 1,000 a
  second, and fewer than 32 leaders have followed or the disk is still a member.

## Tests

- `tests/system/test_partial_rollbacks.py::test_node_that_was_not_rolled_back_keeps_its_later_records`
- `tests/control/test_skipped_attempts.py::test_later_objects_stay_unread_while_ids_advance_and_leaders_change`
- `tests/control/test_skipped_attempts.py::test_disk_that_starts_late_after_a_rollback_without_an_archive_is_unread`
- `tests/control/test_machine.py::test_each_attempt_id_is_committed_and_no_leader_repeats_one` replaces a test which asserted that attempts
  start without a commit.
