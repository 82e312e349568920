# A rolled-back cluster missed the erasures of its replacement

After a cluster was replaced at another location, its snapshots and its emptied disks recovered from its own archive alone, and served the users
whom the replacement had erased. So did `restore --from-disks` on them, and a restore whose archive location was the replacement's.

Status: fixed.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

In the first test below, the snapshot started without a problem.

## Cause

A start read no other archive, so that a rehearsal could not stop its original. A restore asked about them only if the nodes had lost the
backup's ledger, and listed only the backup's location.

## Fix

A start reads the other archives if there is evidence that its disks are no ordinary restart (`check_replacements`):

- They are behind their own archive. Every start raises the version, so this holds for any snapshot after which the cluster ran.
- Under `up`, another cluster on the machine has seen the directory to be absent, and the cluster has not run since.

It refuses if one of them has an erasure that it lacks, after the head of its [fork record](identity-replacement-at-rehearsal-path.md).
Every restore asks about such erasures, also in its configured location. [Some cases remain](archive-snapshot-misses-replacement.md).

## Cost

If a copy has erased a user since the original last ran, a rollback or a move of the original needs `--skip-archive-check` once, and
a restore needs `--ignore-archive`. An ordinary restart needs no flag, and reads each other archive's position and fork records.
The original records no fork in another archive location, so a second rehearsal there asks about the erasures of the first.

## Tests

- `tests/system/test_copy_isolation.py::test_snapshot_of_a_replaced_cluster_waits_for_the_later_erasures`
- `tests/system/test_copy_isolation.py::test_original_ignores_a_rehearsal_after_a_restart_and_after_a_rollback`
- `tests/services/store/test_archive_of_copies.py::test_restore_finds_a_replacement_in_its_own_archive_location`
