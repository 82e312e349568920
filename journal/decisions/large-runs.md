# The large profile

## The question, written before the first run

[`wide`](wide-runs.md) passes every check at 63 nodes, and `fleet` has a leader for 4,096 shards, but no data. Neither shows **whether 48 machines can import a billion records within their disks, answer 250,000 predictions
a second, and where a wave of 500,000 accounts then spends its time**. That depends on 384 cores and 48 disks and links, and no smaller cluster has 4,096 full shards.

**Roofline.** 4,096 jobs of about 0.10 CPU-seconds are 410 CPU-seconds. With 5 of a node's 8 cores free, that is 1.7 s. Admitting 500,000 ids takes about 0.5 s, and the last sum and the acknowledgment 0.5 s. The bound is about 2.7 s, and the target is 5 s.
