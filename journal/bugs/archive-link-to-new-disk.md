# Behind a symbolic link, empty disks do not find the ledger archive

If the data directory of `up` is behind a symbolic link, and after a disk loss the link gets a target at another path, the empty cluster has no
erasures and stores erased users again.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

The command, its `--data-directory` and `ledger_archive` were unchanged. The cluster was `healthy`, accepted a purged user's record, and gave 404
for the erasure. Its version fell from 7 to 3. With the same target emptied, the record was suppressed.

## Cause

`resolve_local_deployment` resolves the path, and the archive's owner has only the result. `inherit_id_rules` ignores an archive of the same key
and machine at another path, also if that path holds no cluster any more.

## Fix

An empty directory without an archive at its path looks for those of its key and machine whose directories are gone (`claim_lost_archive`).
It takes one whose path now links to it. If its own path has a link, it also takes the machine's only archive. Otherwise it refuses
to start if such an archive has erasures.

Storing the unresolved path was rejected: existing archives lack it, and one start under another spelling would replace it.

## Cost

A new cluster with the secrets of a deleted one needs `--skip-archive-check` once. While the old target still holds its cluster, the empty
directory is a second cluster, as at any other path. A new directory of `up` needs its archive's location to be reachable.

## Tests

- `tests/system/test_storage_aliases.py::test_empty_directory_behind_the_same_symbolic_link_finds_the_archive`
- `tests/services/store/test_archive_ownership.py::test_empty_directory_asks_which_lost_directory_it_replaces`
- `tests/services/store/test_archive_ownership.py::test_empty_directory_behind_a_link_takes_no_archive_of_an_existing_one`
