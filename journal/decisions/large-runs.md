# The large profile

## The question, written before the first run

[`wide`](wide-runs.md) passes every check at 63 nodes, and `fleet` has a leader for 4,096 shards, but no data. Neither shows **whether 48 machines can import a billion records within their disks, answer 250,000 predictions
a second, and where a wave of 500,000 accounts then spends its time**. That depends on 384 cores and 48 disks and links, and no smaller cluster has 4,096 full shards.

**Roofline.** 4,096 jobs of about 0.10 CPU-seconds are 410 CPU-seconds. With 5 of a node's 8 cores free, that is 1.7 s. Admitting 500,000 ids takes about 0.5 s, and the last sum and the acknowledgment 0.5 s. The bound is about 2.7 s, and the target is 5 s.

## The first run: the import did not finish

95de31f0, twelve drivers, 56 core-hours. I stopped it after four minutes of import.

- **Sending is fast.** About 137 GB, nearly all of the records, were durable after three minutes. They became 3,500 batches, 10.5 GB on each node.
- **Compaction did not keep up, so the import needs twice the space.** From 512 batches on, shards get rewrite jobs, but those are paced background work, and had compacted a tenth of the records. A batch is deleted only once all 4,096 shards
  have compacted it, so none was. Each job reads one small range from every batch, which is 14 million reads. A store used 1.4 cores on them, while half of the CPUs and the disk were idle. 339 jobs failed when connections to three stores were closed.
- **The nodes then refused new records with 13 GB free.** That is by design: a store keeps as much free as its batches take, plus 2 GB, so that an erasure's job can always compact them. These machines have 24 GB.

The product needs an import that is bounded by itself. Refusing bulk requests from some number of batches on would do it for a fast model, but a slow one would then train for hours between the rounds. So the fix is to let
compaction take all slots while an import waits, and that is not built. Meanwhile the benchmark imports in rounds, as a user can.

## The second run

**The question, written before it:** with the import in five rounds, the rest of the first question, which is the load and the wave.
