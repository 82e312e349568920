# `lost+found` keeps a store from starting

Status: fixed.

## Found by

The independent, model-run test of storage.

## How it showed

With `objects` on its own ext4 disk, a store that was not root failed with `PermissionError` at every start.

## Cause

`ObjectDisk.scan_files` and `list_changed_groups` listed every subdirectory.

## Fix

Both skip the directories whose names cannot be groups. No key can name a file in one, so no sweep misses an object. It costs nothing.

## Tests

- `tests/services/store/test_unlistable_directory.py::test_scan_skips_a_directory_that_is_no_group`
