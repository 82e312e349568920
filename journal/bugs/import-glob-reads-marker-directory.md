# `import job/*` read a directory that `import job` skips

A shell's expansion of `job/*` made `import` store the rows of `job/_trash/`.

Status: fixed.

## Found by

The second independent test of clients and connectors.

## How it showed

The import exited with 0, and had the discarded rows.

## Cause

Only the names below an argument were checked for a leading underscore.

## Fix

A directory argument with a leading underscore is skipped and reported if part files lie beside it.

## Cost

To import such a directory, rename it. Beside partitions alone, it is still read as the user named it.

## Tests

- tests/cli/test_import_records.py::test_marker_directory_of_a_job_is_also_skipped_as_an_argument
