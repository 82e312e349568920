# A copied directory at the same path on another machine wrote its original's archive

With a shared `ledger_archive`, a copy of the directory of `up` at the same path on another machine counted as the original, which then applied its trial erasures.

Status: fixed.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

By reading, and in the first test below: the copy started without an error.

## Cause

The path alone owns the archive, because a new container has another host name too.

## Fix

`up` stores the host name, the path and the directory's inode in `location.json`. If only the path is still the same, it refuses until `--moved`.
The same volume in a new container keeps its inode. Giving every new host name its own archive was rejected, as it would split the archive of a cluster that has moved.

## Cost

With `ledger_archive` set, a move to the same path on another machine needs `--moved` once. So does a snapshot that is copied into a new container.
[A clone of the whole disk](archive-cloned-disk.md) is not noticed.

## Tests

- `tests/cluster/test_directory_location.py::test_copy_at_the_same_path_on_another_machine_is_refused`
- `tests/cluster/test_directory_location.py::test_new_container_and_snapshot_start_without_a_flag`
