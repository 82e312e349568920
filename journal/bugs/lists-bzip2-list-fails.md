# `erase --file` failed on a bzip2 list, and misnamed gzip on standard input

A `.bz2` list failed with `error: seek`. For gzip on standard input, the error advised `--encoding`.

Status: fixed.

## Found by

A lead of the independent test of the clients.

## How it showed

`erase` exited with 1, and erased nobody.

## Cause

Arrow's `read` without a size seeks to the end, which the bzip2 reader cannot. Standard input has no name that selects a compression.

## Fix

The list is read in blocks. Text that fails to decode and starts with the gzip signature gets an error that says so.

## Cost

None.

## Tests

tests/cli/test_erasure_lists.py::test_bzip2_list_is_erased_and_gzip_on_standard_input_is_named
