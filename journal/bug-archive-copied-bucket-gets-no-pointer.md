# An archive that moves to the same bucket name at another endpoint leaves no pointer

If the archive's bucket is copied to another endpoint under the same name and prefix, a snapshot with the old configuration serves the users who
were erased after the move. No problem is reported. Delete the old archive after the move.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

Each step of the rolling restart was `healthy`. After a rollback of the three machines, a purged user was exported again and the erasure gave 404.
With another `prefix`, a role writes the pointer, and static keys give `archive_pointer_missing`.

Without the copy, the move does not start: the first node gets `archive_not_shared`, and after the last one no erasure is acknowledged.

## Cause

`ArchiveRecord.location` omits the endpoint, so `is_same_location` holds. The marker does not tell a copy from an alias, and `record_archive`
therefore writes no pointer. With an empty bucket, `open_archive` takes the archive for absent.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_storage_aliases.py::test_snapshot_from_before_a_move_to_another_endpoint_serves_no_erased_user
