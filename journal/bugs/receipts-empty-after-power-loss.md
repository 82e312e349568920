# After a power loss, `receipt --file` leaves an index and empty receipts

The index, which marks a complete directory, reached the disk before the receipts.

Status: fixed.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

In 5 of 6 power losses after exit status 0, every receipt had 0 bytes.

## Cause

No command flushed its output files.

## Fix

The receipts and their directory are flushed before the index is written. Every other output file is flushed before its rename, and its directory after it.

## Cost

One fsync for each receipt, 16 at a time, and two for any other output.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- A write-only directory cannot be opened for its flush, so the command failed after it had written the file. That error is now ignored, as is that of a file system that cannot flush directories.

## Tests

- `tests/cli/test_receipt_index.py::test_receipts_are_durable_before_the_index_has_its_name`
- `tests/cli/test_private_file.py::test_only_a_disk_error_in_the_flush_of_the_directory_is_raised`
