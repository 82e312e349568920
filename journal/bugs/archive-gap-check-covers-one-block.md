# The 5 s check of the ledger archive covers fewer than the newest 1,000 entries

The 5 s check for missing files of the ledger archive covers only the entries after the last multiple of 1,000, not the newest 1,000. An
earlier entry's lost file is neither reported nor repaired until the continuous check reaches it, at one file in 2 s.

Status: fixed.

## Found by

A reading of the code, reproduced by an independent test.

## How it showed

With 1,030 entries, the deleted file of entry 1,001 was repaired. The deleted file of entries 1 to 1,000 was still missing after 40 s, in
two of two runs.

## Cause

`has_gap_in_last_block` in `storage/ledger_archive.py` lists only the block of the head. `_scrub_archive` in
`services/controller/archive_monitor.py` reaches the previous block only after its pause.

## Fix

The check also lists the previous block. At a gap there, the leader repairs both blocks, as it does before a compaction, and the continuous
check keeps its position.

## Cost

One more listing every 5 s, once the ledger has over 1,000 entries.

## Tests

- tests/system/test_archive_block_boundary.py::test_gap_in_the_newest_entries_is_repaired_after_a_block_boundary
