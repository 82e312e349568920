# `import` skips a dangling symbolic link without a word

A directory with a link to an unmounted volume was imported without that link's records.

Status: fixed.

## Found by

The independent test of the clients and connectors.

## How it showed

The import exited with 0.

## Cause

Arrow's listing omits an entry whose target does not exist.

## Fix

`pathlib` lists the directory, and such a link stops the import. A hidden one, such as an editor's lock, is reported as skipped.

## Cost

None is known.

## Tests

tests/data/test_dropped_input.py::test_dangling_symbolic_link_in_a_directory_is_refused_unless_it_is_hidden
