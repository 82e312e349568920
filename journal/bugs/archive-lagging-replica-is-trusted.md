# A lagging replica of the bucket stands for an unreachable archive

If the endpoint of the archive is down, and `ledger_archive` names a lagging replica with the same bucket name, a restore succeeds without a
warning. The users whose erasures the replica lacks return (P2).

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

With two Garage servers, the restore exited with 0, and the cluster stored a purged user. With the first server running, the user stayed erased.

## Cause

`add_recorded_archive` ignores a failure of the recorded endpoint once the configured one has the marker, because it may be a retired alias.
`test_alias_of_the_endpoint_keeps_the_archive` requires that, and a replica has the same marker, so a fix needs a flag or a warning.

## Fix

The recorded endpoint is required like any recorded location, in a start and in a restore.

## Cost

If an endpoint is retired before a leader has recorded the new one, the next start from rest needs `--skip-archive-check`. So does a restore of
a backup from before that change, and a start without the last leader's machine if each machine has its own endpoint. All still read the archive at the configured endpoint.

## Tests

- tests/services/store/test_archives_at_two_endpoints.py::test_lagging_replica_does_not_stand_for_an_unreachable_archive
