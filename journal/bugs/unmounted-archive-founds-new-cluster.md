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

## Cost

A new cluster's first ingest waits for one call between two members.

## Tests

`tests/control/test_first_ingest.py`
