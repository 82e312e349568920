# After a promotion, a changed file for an existing ensemble counts as a repeat

After a promotion or a restore, `ensemble create` for an existing name exits with 0 although a key was removed from its file. The ensemble is unchanged.

Status: open.

## Found by

The fix of the same bug before a promotion, which leaves this case.

## How it showed

Only in the test below.

## Cause

A repeated request must succeed after a promotion, so omitted keys then come from the existing ensemble.

## Fix

None yet. The leader would have to store the original request.

## Cost

None yet.

## Tests

tests/system/test_ensemble_replies.py::test_changed_file_for_an_existing_name_is_refused_after_a_promotion is expected to fail.
