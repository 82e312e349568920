# `restore --copy` writes to its original

Status: fixed.

## Found by

The independent, model-run test of restores. The idle original on another machine: the independent, model-run test of suspected bugs.

## How it showed

- In the original's own directory, which is the default, the restore gave production a new id. Its earlier backups then revived the users whom it erased.
- The restore of a copied directory overwrote the original's state in an existing etcd, also while that ran on another machine.
- With managed etcd, the manual's command for a copied directory was refused.
- `--replace` at new addresses advised another `etcd_prefix`, which the nodes then refused.

## Cause

Any directory of `up` could change its id with `--copy`. The prefix was checked only for a new directory, and otherwise by addresses, which are equal on loopback. The prefix and the addresses of managed etcd could never change.

## Fix

A copy is refused where the directory or the source's claim says that the original runs. A copied directory needs an unused `etcd_prefix`, and may change to one, as may a directory in which no restore has led to a start.
On other ports, it founds managed etcd again.

A cluster that 0.8.0 has turned into a copy cannot be told from a test restore, whose erasures must not reach the original. Its id starts with `copy-`. It needs a new backup, and the earlier ones must be deleted.

## Cost

A copied directory with new metadata has no counts for the erasures that were not yet retrained.

## Tests

`tests/cluster/test_copied_metadata.py`, `tests/identity/test_directories.py::test_copy_is_refused_in_the_directory_of_its_original`, `tests/identity/test_directories.py::test_etcd_prefix_changes_only_before_a_cluster_has_run_with_it`, `tests/identity/test_restores.py::test_copy_is_refused_at_the_path_of_its_original`
