# A replaced cluster's late entry counts as a rollback or a fork of its replacement

If a replaced cluster's write of an entry reached the archive late, the replacement reported a false rollback, and with one node down stopped all predictions.
If it had erased a user first, a later rollback of its disks gave `archive_forked`. No record or erasure was lost.

Status: fixed.

## Found by

The independent, model-run test of operations, at ac538366.

## How it showed

A proxy held the original's PUT of an entry, the original was paused, and `restore --replace --original-stopped` succeeded. Then the PUT arrived.

| The replacement | Result |
|---|---|
| Had erased nobody, and had one node down | `metadata_rolled_back`, and 503 for every prediction. |
| Had erased nobody | It applied the erasure in a new epoch, and reported "The disks were rolled back". |
| Had erased a user, and was later rolled back to before that | `archive_forked`, until `restore --from-disks`. |

## Cause

A recovery ignored the epoch of an archived entry. Any child of the state's head was evidence of a rollback, which needs an answer from every store.
Any archived entry outside the chain was a fork.

## Fix

The late erasure is applied in a new epoch, whoever wrote it, but its entry is no evidence against a later epoch.

- `Evidence.is_state_rolled_back` omits the entries of an earlier epoch than the archive's version. A cluster applies such an entry only in a new epoch, which it writes to the
  archive before it serves, so a rollback to before that still shows in the version. The report and the wait for absent stores use this method. A start still waits for them if an object is missing.
- `plan._find_fork` omits an entry if the chain and the archive both have an entry of a later epoch with that sequence, and the plan merges it.

## Rejected options

`load_position` could ignore a file that a later epoch's watermark had not read. But the claims show only that some leader was fenced, not that this file's writer was.
In any cluster that was ever replaced, that rule could hide an erasure that a clone has acknowledged.

[The rule for a late file of several entries](identity-late-entries-fork-the-archive.md) uses the same claims, but needs an entry of the later epoch. That epoch writes `starts/` and lists the
entries before it appends one, and a leader lists `starts/` between its write and the acknowledgment, so one of them sees the other. A clone of release 0.8.0 does not list `starts/`, and the rule can hide
its acknowledged file. This follows from the code, and was not run.

## Cost

The replacement still starts a new epoch. A restore still takes a late entry for a sign that the metadata is not current. A replacement that has not yet written its epoch to the archive still waits for every store.

## Tests

- `tests/recovery/test_late_entries.py`
