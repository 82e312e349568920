# Empty disks beside an unmounted archive learn a purged user again

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

Every disk was lost, and the archive's mount failed. The seeds founded a new, `healthy` cluster, which accepted the records of a purged user.

## Cause

An empty mount point looks like the archive of a new cluster.

## Fix

On several machines, each member then has a directory of its own. A cluster without records now accepts none until a second member sees its archive.
Each controller also leaves an empty file for its archive in the user's state directory. Empty disks on that machine then wait for the archive, as existing ones do.

Members that share one empty directory, on machines that have lost that file too, cannot be told from a first deployment. Only a declaration at every first start could cover that.
It was rejected, because it breaks every documented first deployment, and a flag that stays in a service's configuration declares nothing.

## Cost

A new cluster's first ingest waits for one call between two members. To found a cluster again with the same secrets after deleting its archive directory, start it once with `--skip-archive-check`.

## Tests

`tests/control/test_first_ingest.py`, `tests/identity/test_starts.py::test_empty_disks_do_not_found_a_cluster_below_the_mount_point_of_their_archive`
