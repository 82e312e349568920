# Three ensembles of 4,096 shards crash every leader

Status: fixed.

## Found by

The independent, model-run tests of serving and of limits.

## How it showed

When the build of the third ensemble ended, the leader exited with `ValueError: not enough values to unpack`, and so did each successor, over 30 times in 70 s. No erasure was acknowledged, and the ensemble
could not be deleted without a leader.

## Cause

[An earlier bug](leader-transaction-limit.md) had returned. All 64 voter pages of a version are written in one transaction, and a page was compressed only from 193 voters on. That count assumed 106 bytes for a voter.
Ensemble ids later became clock values, which lengthened every key and index, and the test still used ids near 1,000. With real ids the pages take 1.37 MB, and a transaction has 1.31.

The room that is left beside the pages also set the size of *every* part of the log's entry. Just under the limit, an entry of 512 KiB was written in 5,246 transactions.

## Fix

A page is compressed by its encoded size, above 16 KiB, so no change of a voter's encoding can break the bound. Only the last part of an entry shares the transaction with the pages, so only that one is shortened.
0.8.0 reads both. A cluster that is in the crash loop recovers with the upgrade, because the commit never landed.

| Ensembles of 4,096 shards | 1 | 2 | 3 | 4 | 5, after a restore |
|---|---|---|---|---|---|
| Bytes of a whole version | 0.46 MB | 0.92 MB | 0.74 MB | 0.98 MB | 1.22 MB |

## Cost

Three such ensembles now pay for compression, as four always did. One and two do not.

## Tests

- `tests/storage/metadata/test_largest_version.py`, with ids from the clock in two epochs. Three of its cases fail without the fix.
