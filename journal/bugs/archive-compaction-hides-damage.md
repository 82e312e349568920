# The compaction of an archive block hides its damage

If a file of the ledger archive is damaged or deleted shortly before its block of 1,000 entries is full, the repair waits for the slow scrub.
A rollback of every disk in that time stops with `ledger_rolled_back`, and the entry's erasures are lost.

Status: fixed.

## Found by

The fault harness: `damage_archive` in seed 2004 ([the arguments](../decisions/stricter-checks.md#runs)).

## How it showed

Entry 989 was damaged. Seconds later, one file named for the entries 1 to 1,000 replaced those of the block. After the rollback, entry 989 was in no copy.

## Cause

`compact_block` skipped damaged files and then deleted them. The check for gaps and a new leader's first scrub had moved on to the next block.

## Fix

A compaction stops at a missing entry or a damaged file. The leader repairs the block from the ledger at once, and compacts it afterwards.

## Cost

None without damage.

## Tests

- `tests/services/store/test_archive_backfill.py::test_block_is_repaired_before_its_compaction`
