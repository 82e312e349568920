# Under ingest, repairs and purges fall minutes behind after a fault

Status: fixed.

## Found by

The independent, model-run test of scale, and [a run with one slow link](../decisions/production-runs.md).

## How it showed

After faults on 45 machines, waves were purged in 98 to 500 s instead of 42, and `copies_missing` lasted for minutes. Stores logged `the sweep is incomplete` 240 times without a reason.

It also shows on three nodes in network namespaces, with 64 shards, 21 MiB on each, 15 records a second, and one link limited to 8 Mbit/s.

## Cause

Ingest replaces each shard's manifest every few seconds, and a store knows no segment of a shard until it has read the new one.

1. Repair skipped a segment whose manifest had changed since the start of the pass, and refused its own write if that changed during the transfer.
2. A store refused a third copy that arrived after its job's commit, although the manifest was in the same request.
3. A restarted store purges nothing until it has read every shard's manifest once. Each sweep first spent its 3 s on the shards that waited for that, and which had new manifests again.
4. A shard counted as caught up only if its newest segment outlived a whole pass.

## Fix

1. Repair reads the current manifest before and after a transfer, and starts with the copies that the last pass lacked too.
2. The store takes the manifest from the request.
3. The sweep reads the manifests that it has never read first. Its warning now has the number of groups and a reason.
4. After a pass, a store that is catching up pulls the current objects of each changed shard at once.

| On the slow link | Before | After |
|---|---|---|
| An empty disk | 6 of 21 MiB after 327 s | Ready after 298 s |
| The slowest purge after an absence of 25 s, in two runs | 79 s; 38 s | 21 s (only 1 and 3); 25 s |

The later runs include [idle trainers](store-trainers-delay-catch-up.md). With only 1, 3 and 4, the store had 21 MiB after 284 s, but was not ready after 330 s.
No change was measured alone. With 8 shards, whose segments are larger, [repair still stalls](store-slow-link-starves-repair.md).

The run on 45 machines was not repeated. Its symptoms match 1 and 3, but that is an inference. The slow purge that [followed a wave on `large`](../decisions/purge-in-place.md) had the same lack of copies, and was not repeated either.

## Cost

Repair reads a manifest for each change that overlaps a pull. A pass of a store that is catching up takes up to 10 s longer.

## Tests

`tests/services/store/test_changing_manifests.py`
