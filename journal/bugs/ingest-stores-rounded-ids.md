# Rounded ids are stored, so an erasure of the real id misses them

A rounded JSON id passed while another client sent exact ones. `import` accepted rounded record ids, and rounded user ids after a file's first 9 MiB.

Status: fixed.

## Found by

The independent test of the connectors.

## How it showed

214 of 300 requests with a rounded id got 200, and their records stayed after the real id was purged. Two rounded record ids became one, so the
correction of one message removed the other.

## Cause

Rounding shows only in a group of ids, and each check had the wrong group. The gateway validates concurrent small bodies as one list, in which one exact
number cleared every writer. The check for a spreadsheet's zeros ran on one column of the first block of a delimited file, and on no other input.

## Fix

- The gateway checks the ids of each request alone, after the shared validation.
- That validation refuses both id columns if all long ids of a request or a block end in zeros after digit 15, with 12 such zeros in distinct ids. This
  covers a sheet that was converted to Parquet, or sent through the SDK. `check-ids` applies the same rule to each shard's stored user ids.
- A delimited file keeps its limit of three zeros, now over all its blocks and both columns. Only distinct ids count: three rows of one 16-digit id
  that ends in 0 used to be refused.
- `import` marks its requests as `verbatim_ids`. It regroups rows, so a gateway could otherwise refuse what the first pass had accepted.

The limit of three zeros for every block and request was rejected: it would refuse one of 1,000 users with 18 digits whose records arrive one at a time.
So was a test for an excess of zeros among exact ids, because ids that end in a counter have that excess.

## Cost

A scan of the id columns, which was not timed. Real ids that all have 14 or 15 significant digits need `verbatim_ids`. Nothing shows that one or two
strings in a request are rounded, or rounded ids that are interleaved with exact ones.

## Tests

tests/data/test_id_columns.py::test_exact_ids_of_one_request_do_not_validate_another_request,
tests/data/test_id_columns.py::test_rounded_column_is_refused and
tests/data/test_id_columns.py::test_rounded_ids_are_found_in_any_block_of_a_csv_file
