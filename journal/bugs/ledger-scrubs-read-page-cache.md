# The scrubs of the ledger and the archive read the page cache

Status: fixed.

## Found by

The independent, model-run test of buckets and archives.

## How it showed

A damaged sector in the archive's last entry was never found, and after a rollback of all nodes that purged erasure was in no copy. One damaged sector in each ledger
was not found either. After a power loss all three files were moved aside together, and the history of versions was lost.

## Cause

Both scrubs read cached bytes, and kept them cached. A ledger discarded its whole file for one corrupt page.

## Fix

Every read of an archive in a directory uses `O_DIRECT`. The scrub treats `EIO` as damage, and copies the content from the ledger. Other readers fail on it,
because the outage of a network mount gives the same error.

A ledger compares its file and its write-ahead log with the device, 256 KiB at a time, and writes a part that differs again from the cache (`file_scrubber.py`).
Evicting the file was rejected: that turns one bad sector into the loss of the whole copy, and SQLite never reads a log's frames back with their checksums.
If a majority has lost its files, each node merges the intact rows of the file that it has moved aside.

## Cost

Two direct reads of 256 KiB on the ledger's event loop every half second, with a pause of 3 s after each pass.

## Tests

- `tests/services/store/test_ledger_file_scrub.py::test_damaged_sector_is_written_again`
- `tests/services/store/test_ledger_file_scrub.py::test_intact_rows_survive_a_corrupt_page_in_every_copy`
- `tests/storage/archive/test_damaged_files.py::test_scrub_finds_an_entry_that_is_damaged_only_on_the_device`
