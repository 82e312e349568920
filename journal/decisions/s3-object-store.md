# The `s3` object store

## Problem

P8 on the `replicated` store rests on one rule: a store refuses the writes of closed attempts, and its sweep waits for
the writes in progress. A bucket refuses nothing. A trainer that froze before a PUT and woke after the purge would put
erased records back.

## Options

| Option | Verdict |
|---|---|
| Trainers and gateways PUT directly | Rejected: the frozen writer above. Garage ignores `If-None-Match`, so no conditional write can fence it. |
| Every store lists the bucket in every round | Rejected: 40 pages at the full size, up to ten times a second, from each node. |
| One elected sweeper | Rejected: it cannot wait for another node's upload in progress. |
| **Upload through the node's store, which sweeps its own uploads** | Chosen. It reuses the sweeper unchanged. A store lists the bucket when it starts, when the members change, and every five minutes. |

Two departures from the starting design:

- **The ledger stays on the nodes.** An acknowledgment needs two ledger writes and a lookup by id. On the nodes a write
  takes about 3 ms. In the bucket it would cost a PUT each, and a bucket outage would stop acknowledgments. Now erasures
  are acknowledged and predictions continue while the bucket is frozen (`tests/system/test_s3.py`).
- **Objects go under `prefix/<key fingerprint>/`.** With the plain default prefix, two clusters in one bucket would each
  have swept the other's records as garbage.

A hole found on the way: `remove-node` completed a purge at once, although the removed node's uploads had no sweeper
until the others listed the bucket. Waiting erasures now need one more round after a removal. The review in
`protocol-review.md` found four more, among them versioned buckets.

## Against `replicated`, on the main job

`wave_recovery.py --profile small --shapes uniform --rate 5000`, and the same through `experiments/s3_wave.py`,
alternating, on one quiet 8-core virtual machine at commit e879530. Garage was one local node with fsync on, so it wrote
one copy where `replicated` wrote three.

| | `replicated` | `s3` |
|---|---|---|
| Wave recovery, s | 0.67, 0.57, 0.70 | 2.43, 1.93, 1.61 |
| Wave purged, s | 2.6, 2.8, 2.9 | 28, 32, 27 |
| Lone erasure acknowledged, p50, ms | 32, 25, 33 | 48, 25, 27 |
| Lone erasure retrained, p50, ms | 111, 115, 111 | 598, 475, 451 |
| Ingest to vote, p99, s | 2.7, 2.3, 3.0 | 11, 14, 11 |

Every check passed in all six runs. `s3` takes three times as long to recover and ten times as long to purge. The likely
cause, not profiled, is that each of a shard's 36 small segments is a request of its own. `replicated` stays the default.
Not tried: caching segments on the trainer's node, and the medium profile.
