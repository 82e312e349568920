# Reduce first, then broadcast

[Stripes](striped-sums.md) have since replaced the tree.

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
| Latency of one version, at 3 ms a round trip and 200 MB/s a machine (assumed; links gave 45 to 110) | Its models' bytes: 2.6 s for all | About 90 ms on 16 machines, 170 ms on 100 |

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

## Compression

A transfer of 1 MiB took 10 to 27 ms, and a version on 16 machines needs about 17 in series. Zigzag encoding, byte planes and
zstd shrink a sum of 16 full models to 47%, for 2 ms of CPU; LZ4 gave 51%, and zstd without planes 66%. A model shrinks
only to 77%, so models stay as they are. One wave each, on one cluster:

| | Plain | Compressed |
|---|---|---|
| Load of a group before the wave; in it, ms | 217-281; 234-334 | 170-193; 221-303 |
| Prediction p99 before the wave; in it, ms | 32; 56 | 22; 39 |
| Individual acknowledgment p50 before the wave, ms | 136 | 90 |

Not built: cutting a sum into stripes with different roots, which would about halve the serial bytes again.

## One level or several

100 machines, 52 of them with 2 cores (the root among those), and 1,024 small shards. Only `FAN_OUT` differs.

| Fan-out | Levels | Load of a group of live ingest: median (range), ms | Load of a wave's group, ms |
|---|---|---|---|
| 4 | 4 | 243 (196-459), 38 groups | 250, 330 |
| 10 | 2 | 220 (159-382), 35 groups | 220, 260 |
| 100 | 1 | The root missed probes, and the cluster lost its predictors | 930 |

4 stays. These sums compress far better than those of full shards, where the root's link is the limit. A run with every
predictor loading every model, on the same code, did not get all 100 predictors started within 45 s, and gave no figure.

## A second collapse

The flat tree's failure outlasted its cause, so the real one got a trigger too: a third of the reducers were frozen five
times for 1.2 s, during a wave. Most predictors were still down 90 s later. The causes below were inferred from the logs
and the code, and fixed together:

- A request for a swept model failed only after all 100 stores had been asked, twice, for each of three owners. So a lagging
  predictor's request timed out, and each timeout counted as a failed reducer. A store now refuses a swept model at once.
- Lagging predictors ask for different versions, and nothing limited the reductions in progress. A predictor now loads two
  versions at most. A reducer fetches three sums and takes part in 16 reductions, and refuses more without any rerouting.

By accident that run had two load generators. With one and the same freezes,
no prediction then failed, the wave took 8.1 s, and the next one 1.3 s (one run, 96 predictors). The
other four still loaded models from the experiment above, and had not caught up in five minutes. The model loader kept retrying
the swept models of superseded versions; it now drops those versions, which was tested only against fakes.

## What the leader sends

Not measured separately. By their sizes, whole sweep views (170 KB) and voter pages (90 KB) would have needed 80 MB/s or more
at 100 machines, so both are now deltas (`control/deltas.py`). The leader's machine then sent 17 MB/s, and 60 in a wave.

[The wave at full size](full-scale-wave.md) has the end-to-end figures.
