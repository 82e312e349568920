# After a promotion, a changed file for an existing ensemble counted as a repeat

After a promotion or a restore, `ensemble create` for an existing name exited with 0 although a key was removed from its file. The ensemble was unchanged.

Status: fixed.

## Found by

The fix of the same bug before a promotion, which left this case.

## How it showed

Only in the test below.

## Cause

A repeated request must succeed after a promotion, so omitted keys then came from the existing ensemble.

## Fix

The catalog keeps a digest of the tables that created each ensemble. Only a request with that digest takes its omitted keys from the existing
ensemble. Any other takes them from the promoted one, and is refused if the result differs. This replaces the comparison of revisions.

## Cost

32 bytes for each ensemble in the catalog. An ensemble from an earlier release has no digest, so the repeat of its creation can be refused after a
third one was promoted, as in 0.3.0.

## Tests

tests/system/test_ensemble_replies.py::test_changed_file_for_an_existing_name_is_refused_after_a_promotion
