# A restore revives erased users while `archive_pointer_missing` lasts

Status: fixed.

## Found by

It remained after [the fix that reports the missing pointer](archive-move-without-pointer-is-healthy.md).

## How it showed

The archive is moved while the old one is unmounted, and a user is then erased. A backup from before the move is restored with the old location, and the user returns without a warning.

## Cause

Only the pointer leads from the old archive to the new one, and acknowledgments did not wait for it.

## Fix

The ledger's record of the archive has the flag `awaits_pointer`, from a move to a new archive until every earlier archive has its pointer, or a start with `--skip-archive-check` has declared it deleted.
Meanwhile erasures are enforced and retrained, and stay `queued`. An acknowledgment only reads the flag from memory.

The flag is also set after a move to a copy of the archive's files. The exception is a second name of one endpoint: the leader writes a new marker, and finds it under the old name.

## Earlier attempts

A first version held every move, and failed the tests of a renamed directory and of a second name. The next one exempted every archive that had the previous marker, and so every copy.
With the old location absent, no file shows whether a directory was renamed or copied. Inode numbers were rejected, because a block-level copy keeps them. So the operator declares a rename.

## Cost

After a move away from a lost or renamed archive, or from a bucket whose keys the new setting lacks, acknowledgments and purges resume only with the restart that has `--skip-archive-check`.

A move under 0.8.0 sets no flag, and has only the health problem. That release retried the pointer silently for ever, so an upgrade would otherwise stop the acknowledgments of
every cluster that has once deleted its old archive.

## Tests

- `tests/identity/test_other_histories.py::test_no_erasure_is_acknowledged_until_a_restore_from_before_the_move_finds_it`
- `tests/identity/test_undetected_histories.py::test_no_erasure_is_acknowledged_in_the_copy_of_an_archive_without_a_pointer`
- `tests/system/test_ledger_archive_checks.py::test_snapshot_from_before_a_move_follows_the_pointer`, whose renamed case now expects the wait, and then declares the rename
- `tests/system/test_storage_identity_gaps.py::test_retired_alias_of_the_endpoint_does_not_advise_deleting_the_archive`
