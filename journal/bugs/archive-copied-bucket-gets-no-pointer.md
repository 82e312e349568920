# An archive that moves to the same bucket name at another endpoint leaves no pointer

If the archive's bucket is copied to another endpoint under the same name and prefix, a snapshot with the old configuration serves the users who
were erased after the move. No problem is reported.

Status: fixed.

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

Another endpoint is another location, so the leader leaves a pointer, and creates the archive if the bucket is empty. It also writes a new marker,
which the old bucket lacks unless the endpoints are aliases. A start reads the recorded endpoint and the configured one.

The first fix did not require the recorded endpoint if the configured one had the marker. [A lagging replica](archive-lagging-replica-is-trusted.md) has it too.

## Cost

The configured keys are tried at the previous endpoint. If that is gone or refuses them, `archive_pointer_missing` remains until a start
with `--skip-archive-check`, also after a rename. Members with different aliases must reach each other's.

## Tests

- `tests/system/test_storage_aliases.py::test_snapshot_from_before_a_move_to_another_endpoint_serves_no_erased_user`
- `tests/services/store/test_archive_moves.py::test_move_to_the_same_bucket_name_at_another_endpoint_leaves_a_pointer`
- `tests/services/store/test_archive_moves.py::test_alias_of_the_endpoint_keeps_the_archive`
