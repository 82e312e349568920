# The bucket probe can ask the members of an abandoned history

After a rollback, a starting node may check its bucket against a quorum that the cluster has abandoned.

Status: fixed.

## Found by

A reading of the code, confirmed by a unit test.

## How it showed

One peer reported a higher generation of the abandoned history, whose members no longer ran. The check had no result, although
every current member saw the probe. This lasts until that peer has adopted the current record.

## Cause

`check_peer_bucket` selected a record by its generation alone. Generations of different histories are unrelated.

## Fix

It selects by `Quorum.get_rank`, which compares the history numbers first.

## Cost

None.

## Tests

- `tests/services/test_peer_bucket_quorum.py`
