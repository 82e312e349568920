# `Client.erase` of a data frame erased its column labels

A pandas DataFrame as `user_ids` erased the user named like its column label, such as `0`. The users in its rows stayed.

Status: fixed.

## Found by

The independent test of connectors and records.

## How it showed

`client.erase(user_ids=pandas.read_csv("ids.txt", header=None))` with the ids 3, 5 and 8 became `purged` with one matched record, that of
user `0`. `preview_erasure` and `predict` read only the labels too.

## Cause

`check_collection` refused strings and mappings. A data frame iterates like a mapping, but is none.

## Fix

`check_collection`, which every list parameter passes, refuses an object with `columns` or with more than one dimension. `features` may
still be a matrix. A `memoryview` is refused like `bytes`. Taking the only column of a one-column frame was rejected: without
`header=None`, pandas has already turned the first id into the label.

## Cost

None.

## Tests

`tests/client/test_tables.py::test_table_is_refused_before_any_request`. The project does not depend on pandas, so it uses a class
with the same iteration protocol, a NumPy matrix and an Arrow table.
