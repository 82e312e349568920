# A restore revives erased users while `archive_pointer_missing` lasts

Status: open.

## Found by

It remained after [the fix that reports the missing pointer](archive-move-without-pointer-is-healthy.md).

## How it showed

The archive is moved while the old one is unmounted, and a user is then erased. A backup from before the move is restored with the old location, and the user returns without a warning.

## Cause

Only the pointer leads from the old archive to the new one, and acknowledgments do not wait for it.

## Proposed fix

Hold acknowledgments while the pointer is missing. Any move away from a failed archive would then stop them until a start with `--skip-archive-check`.

Only the health problem was built.

## Tests

- `tests/identity/test_undetected_histories.py::test_restore_applies_the_erasures_after_a_move_without_a_pointer`
