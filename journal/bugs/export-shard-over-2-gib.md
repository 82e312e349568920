# A shard of over 2 GiB cannot be exported

`export` failed with "no gateway answered" for a shard whose records exceeded 2 GiB.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

With 38,000 records of 60 kB in one shard, each attempt ended after about 4 MB of the 2.28 GB. The gateway logged nothing. Erasures, audits,
backups and restores of that shard worked.

## Cause

`export_shard` sends the whole stream as one body, and uvloop closes the connection after a single write of 2 GiB or more.

## Fix

The exports of a shard and of a user are sent in chunks of 4 MiB.

## Cost

None.

## Tests

- tests/services/test_large_shard_export.py::test_export_passes_no_write_of_2_gib_to_the_event_loop

This test starts no cluster.
