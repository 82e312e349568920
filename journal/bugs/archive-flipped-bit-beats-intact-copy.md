# A flipped bit that leaves a setting valid beats its intact copy

Status: fixed.

## Found by

The independent, model-run test of the storage fixes.

## How it showed

One bit of `settings/disks` flipped. The scrub overwrote the intact copy with the damaged bytes, and a later start with empty disks was `down`.
With `shard_count` flipped from 2 to 3 in `settings/layout`, no controller could lead after a failover.

## Cause

A copy was used only if the file was no valid JSON, because release 0.8.0 rewrites the file and leaves the copy stale.

## Fix

A file without a checksum is damaged if it differs from its intact copy in exactly one bit. What 0.8.0 rewrites, a disk id or a location, differs in more.
If a write is interrupted between the file and its copy and has changed one bit, the earlier content is read, as if the write had not started.

Rejected: a checksum in the file, since the disk list and the successor are arrays that 0.8.0 must decode, and it compares the other two byte for byte.
Repairing the disk list from the leader's memory was written and removed, because a deposed leader's scrub could then restore an old list.

Several flipped bits that leave the disk list or the successor valid JSON are still taken for a rewrite.

## Cost

One listing and one read more for each read of a setting.

## Tests

- `tests/storage/archive/test_damaged_files.py::test_no_flipped_bit_changes_a_setting_or_its_copy`
- `tests/storage/archive/test_damaged_files.py::test_setting_that_an_earlier_release_has_rewritten_replaces_its_copy`
