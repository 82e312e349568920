# Four large ensembles crash every leader

With four ensembles of 4,096 shards, an erasure of 700 users or the end of a build exceeds etcd's transaction limit, and every leader exits.

Status: fixed.

## Found by

The independent stress test, and that of models and ensembles.

## How it showed

`ValueError: byte_count=1486531 exceeds MAX_TRANSACTION_BYTES`, 17 times in 40 s. After a build, each new leader repeated the commit, so even a deletion failed.

## Cause

A version's header and its changed voter pages are written in one transaction, beside the last part of the log entry. The pages took 78 to 98 bytes for each voter, and
that part up to 512 KiB whatever their size. So three ensembles could exceed the limit too.

## Fix

An entry's parts shrink to the room that the pages leave, and a page with the voters of more than three full ensembles is compressed. The catalog bounds the voters,
so this bounds the transaction. The largest case has five ensembles, because a restore can add a deleted one, and allows 63 bytes for each voter.

| Codec | Bytes for each voter | CPU time for a page |
|---|---|---|
| zlib, level 1, tried first | 67 | 0.3 ms |
| zlib, level 6 | 65 | 1.1 ms |
| **xz, preset 0** | 58 | 3.6 ms |

Writing pages ahead of their header was rejected: a crash between the two would leave pages of a version that was never committed.

## Cost

A cluster with over 192 voters in a page spends up to 3.6 ms of the leader's time for each such page that changes. Its stored pages have a new form, and the old one is still read.

## Tests

tests/storage/test_largest_version.py::test_all_voter_pages_are_committed_beside_a_large_entry raises that ValueError without the fix, for three, four and five ensembles.
