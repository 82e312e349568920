# On btrfs, purged text stays in allocated blocks

Status: fixed.

## Found by

The independent, model-run test of the data path.

## How it showed

After `purged` and `fstrim`, all three devices had the text, in an extent of the live segment.

## Cause

A purge assumed that an overwrite replaces the blocks. btrfs writes elsewhere, and keeps an extent while any part of it is in use.

## Fix

A store clears in place only on ext2, ext3, ext4, XFS and tmpfs (`storage/disk/file_systems.py`). Elsewhere it writes the whole file. The
[migration](purge-keeps-field-values.md) replaces the files that 0.8.0 has cleared. `FS_NOCOW_FL` was rejected: it covers only btrfs and only new files, and turns off its checksums.

## Cost

On other file systems, including a container's overlay, a purge writes whole segments, as before 0.8.0.

## Tests

- `tests/services/store/test_overlays.py::test_file_is_replaced_on_a_file_system_that_does_not_overwrite`
- `tests/services/store/test_overlays.py::test_only_known_file_systems_overwrite`
