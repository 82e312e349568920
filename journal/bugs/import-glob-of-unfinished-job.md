# `import job/*` loads the output of an unfinished job

`import job/*` loads the part files of a Spark job that still has others under `_temporary`. Give the directory itself, which is refused.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`import` exited with 0, and listed the other part files as skipped markers. 0.3.0 refuses the arguments.

## Cause

`_split_directory` returns no file for the argument `job/_temporary`, so `list_record_files` checks none.

## Fix

The check for part files under `_temporary` also applies if that directory is itself the argument.

## Cost

None.

## Tests

- tests/data/test_whole_input_checks.py::test_entries_of_an_unfinished_job_are_refused
