# Reduce first, then broadcast

## Problem

At 1,024 shards a wave took 9 to 11 s on 16, 24 or 100 machines, with 300 million records or with 900,000
([the full profile](full-scale.md)). Every predictor fetched every model: 512 MiB into each machine, through its store.

## Roofline

S = 1,024 shards, a model of M = 0.5 MiB, a sum of A = 1 MiB, N machines, and V versions in a wave.

| | Every model to every predictor | Reduce and broadcast, fan-out 4 |
|---|---|---|
| Bytes into one machine for a wave | S M = 512 MiB | V A at a leaf; 3 V A for each of the root's log4(N) levels |
| All links, 16 machines, V = 8 | 6.5 GiB | 2 (N - 1) V A = 240 MiB |
| All links, 100 machines | 48 GiB | 1.5 GiB |
| Into one machine while each shard gets a model every 4 s | 128 MiB/s | 2 to 10 MiB/s at a leaf |
| Arithmetic and hashing, at 0.3 ms a model | 0.3 s or more in every predictor | 0.3 s in the whole cluster |
| Latency of one version, at 3 ms a round trip and 200 MB/s a machine | Its models' bytes: 2.6 s for all | About 90 ms on 16 machines, 170 ms on 100 |

A sum is twice the size of a model, so reducing gains only if a version changes several models on each node. The rate of
versions therefore adapts: the next group waits four times as long as the last one took to load, between 0.1 and 0.5 s.

## Choices made by reasoning

| Question | Choice | Why not the other |
|---|---|---|
| Fixed groups of shards? | No. A node sums the shards of which it is the first live owner. | Groups would move every released object. Under rendezvous hashing a failed node's shards also spread over all the others, and a free slot finds a local shard more often. |
| Differences or whole sums? | Whole sums, requested by the full list of voters. | A dense difference is as large as the sum. It also needs the replaced models, which may be swept, and a second path for a predictor that starts. The list costs 80 KB. |
| Sums as objects? | Memory only. | Files would need attempts, references and sweeps, and would be one more place for an erased user's terms. |
| One checksum for each accumulator? | One for all, with other multipliers for each. | They are always sent together. |
| Checksums modulo 2^64? | Modulo 2^61 - 1, in 32-bit limbs. | Two flipped top bits cancel modulo 2^64. |

## Who sums: the store process failed

The first version (618fe33) summed inside the store process, and hedged a call after 0.25 s for each level. All tests passed.
On 16 machines with 300 million records, **the cluster lost all its predictors**, during the import's training and again
under the benchmark's load, and had not recovered 90 s later.

- The stores' event loops were saturated, at 1.1 to 1.7 cores for each process, so a sum took over a second.
- Each hedge assigned the slow node's voters again, which made more sums for stores that were just as slow. One store
  marked a peer as slow 976 times in eight minutes.
- The leader committed each group after 1 s, loaded or not. By the time that a reduction reached a leaf, some model of its
  version was replaced and swept, so it failed, and no version was ever loaded.

Wrong guess: that a hedge is as cheap for a sum as for a read. The three causes were fixed together (01b1968), so their
gains are not separated:

- A `reducer` process with its own interpreter. It keeps its models in memory until 3 s after their last use, so a lagging
  predictor's version stays available, and a fence's model does not queue at a store. The price is a process and a port.
- No hedging. A call is given up only if its reducer misses a probe for 0.5 s, or after 1.5 s for each level.
- A group that no predictor has loaded waits for up to 5 s.
