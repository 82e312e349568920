# `import job/*` loads the output of an unfinished job

`import job/*` loads the part files of a Spark job that still has others under `_temporary`. Give the directory itself, which is refused.

Status: open.

## Found by

The independent test of the clients.

## How it showed

`import` exited with 0, and listed the other part files as skipped markers. 0.3.0 refuses the arguments.

## Cause

`_split_directory` returns no file for the argument `job/_temporary`, so `list_record_files` checks none.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_whole_input_checks.py::test_entries_of_an_unfinished_job_are_refused
