# A restore revives erased users while `archive_pointer_missing` lasts

Status: open.

## Found by

It remained after [the fix that reports the missing pointer](archive-move-without-pointer-is-healthy.md).

## How it showed

The archive is moved while the old one is unmounted, and a user is then erased. A backup from before the move is restored with the old location, and the user returns without a warning.

## Cause

Only the pointer leads from the old archive to the new one, and acknowledgments did not wait for it.

## Fix

The ledger's record of the archive has the flag `awaits_pointer`, from a move to a new archive until every earlier archive has its pointer, or a start with `--skip-archive-check` has declared it deleted.
Meanwhile erasures are enforced and retrained, and stay `queued`. An acknowledgment only reads the flag from memory.

A move to a copy of the archive's files sets the flag if the old directory still exists, as a mount point does, or cannot be examined, or is below a configured mount that is missing.

## What remains

A move to a copy sets no flag if the old location is a bucket, or a path of which nothing remains. The leader cannot tell that from a renamed directory or a second name of one endpoint, which are safe.
A first version held the acknowledgments there too. The tests of both safe cases then failed, because they had no acknowledgment until a start with `--skip-archive-check`.

A second attempt held every move except that to a second name, which it proved by finding the new marker under the old name. The test below passed. But erasures then stayed `queued`
after a plain `mv` of the archive, and after `up --moved` on a data directory of 0.8.0 whose archive had moved with it. A system test and the stored clusters of `tests/compatibility` hung.
Inode numbers would show a rename, but not a move to another disk, and a block-level copy keeps them.

A move under 0.8.0 sets no flag either, and has only the health problem. That release retried the pointer silently for ever, so an upgrade would otherwise stop the acknowledgments of
every cluster that has once deleted its old archive.

## Cost

After a move away from a lost archive, from a directory that was emptied and kept, or from a bucket whose keys the new setting lacks, acknowledgments and purges resume only with the restart that has `--skip-archive-check`.

## Tests

- `tests/identity/test_other_histories.py::test_no_erasure_is_acknowledged_until_a_restore_from_before_the_move_finds_it`
- `tests/identity/test_other_histories.py::test_copy_of_an_archive_awaits_the_pointer_unless_the_directory_is_gone`
- `tests/identity/test_undetected_histories.py::test_no_erasure_is_acknowledged_in_the_copy_of_an_archive_without_a_pointer`, which is expected to fail
