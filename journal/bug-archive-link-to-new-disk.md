# Behind a symbolic link, empty disks do not find the ledger archive

If the data directory of `up` is behind a symbolic link, and after a disk loss the link gets a target at another path, the empty cluster has no
erasures and stores erased users again. Give the new disk the old target's path.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

The command, its `--data-directory` and `ledger_archive` were unchanged. The cluster was `healthy`, accepted a purged user's record, and gave 404
for the erasure. Its version fell from 7 to 3. With the same target emptied, the record was suppressed.

## Cause

`resolve_local_deployment` resolves the path, and the archive's owner has only the result. `inherit_id_rules` ignores an archive of the same key
and machine at another path, also if that path holds no cluster any more.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_storage_aliases.py::test_empty_directory_behind_the_same_symbolic_link_finds_the_archive
