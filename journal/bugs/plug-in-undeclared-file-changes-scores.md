# A plug-in's undeclared file changes, and one version gives two scores

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A plug-in reads a file that it does not declare, and the file changes. Its scores differ for 1 to 30 s, or for good if no probe input depends on the file.

## Cause

`ChangeMonitor` watches only declared files. The periodic probes cover only their own inputs.

## Proposed fix

Record the files that the plug-in opens or maps, and treat them as declared.

No fix was attempted, for lack of time.

## Tests

- `tests/services/test_undeclared_files.py::test_score_is_equal_or_refused_after_a_change_of_an_undeclared_file`
