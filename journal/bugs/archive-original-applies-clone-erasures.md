# An original applied the erasures of its clone on another machine

With a shared ledger archive, a clone of the directory of `up` at the same path on another machine wrote the original's archive. The original's next start
took that for a rollback, and applied the clone's trial erasures.

Status: fixed.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

With two host names in UTS namespaces, the original suppressed a user whom only the clone had erased.

## Cause

A clone keeps its inodes, so [the check of `location.json`](archive-copy-at-same-path.md) takes it for the same volume in a new container.

## Fix

The same volume has every commit that the archive has. A start under another host name than the archive's last is therefore refused if it lacks
one (`record_archive_host`). That stops a clone whose original has gone on, and an original whose clone has run, before either applies an erasure.
The host name has its own file, because a running original repairs the owner record. [Some cases remain](archive-cloned-disk.md).

## Cost

A snapshot that starts under a new host name needs `--moved` once. An original whose clone has run does not start until the operator
deletes the archive, or passes that flag.

## Tests

- `tests/system/test_copy_isolation.py::test_directory_applies_no_erasure_of_its_clone_without_the_flag`
- `tests/services/store/test_archive_of_copies.py::test_original_that_ran_beside_its_clone_is_refused`
