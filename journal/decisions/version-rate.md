# The rate of versions

## Problem

Every finished train job was announced to the predictors by itself, and became its own version: 40 a second under live
ingest, and 55 to 160 in a wave. Each version is a commit, a message to every predictor and a swap in each, and it stalls
the requests whose token comes from a predictor that swapped sooner. Two observations pointed here:

- With 12 predictors, the leader held the GIL 70% of a wave, and spent 40% of that on sending their updates.
- A fix that made predictors report each prefetch promptly made the p99 of a wave *worse*
  ([the slowest predictions](predictor-tail-latency.md)). The defect had been grouping versions by accident.

## Options

| Option | Result |
|---|---|
| Delay the commit of loaded models | Not built. It saves the versions, but not the announcements and their reports. |
| Answer from a version only after all predictors have swapped | Not built. It adds a round trip to every acknowledgment, and changes the protocol of I6 and I7. |
| **Announce finished models together, at most once per interval** | Chosen. They share a prefetch number, so they also become one version. Nothing that safety depends on changes. |

The model of a lone erasure and the last models of a wave are announced at once, so neither waits for the interval.

Holding a finished model keeps its attempt open, and an open attempt used to be beyond cancellation once it had a result.
About 3% of lone erasures would then have waited for a model that they invalidate. A model that is not yet announced can
now be cancelled like a running job. My first version announced it instead, because the shard had a lone erasure; the test
of this case found that.

## Measured

Three nodes with one slot each, 128 shards and 3 million records, under the medium load, on an 8-core machine that this
saturates. Three alternating rounds on one cluster. The machine slowed down from round to round, so compare within a position.

| Interval | 0 (before) | 0.1 s | 0.25 s |
|---|---|---|---|
| Prediction p99 before the wave, ms | 18, 49, 58 | 12, 19, 32 | 10, 10, 35 |
| Prediction p99 during the wave, ms | 19, 27, 38 | 21, 26, 22 | 12, 18, 30 |
| Without the token: p50 before the wave, ms | 13, 17, 48 | 2.6, 5.4, 31 | 14, 3.9, 9.7 |
| Without the token: p99 before the wave, ms | 69, 144, 245 | 23, 31, 349 | 64, 34, 65 |
| Lone acknowledgment p50, ms | 37, 89, 83 | 32, 58, 58 | 27, 28, 50 |
| Recovery, s | 4.3, 5.1, 6.8 | 4.4, 5.3, 5.4 | 3.5, 4.1, 5.9 |

Grouping halves the p99 under live ingest, and shortens lone acknowledgments, which wait behind fewer commits. It gains
little during the wave. 0.25 s may be better still, but these runs cannot separate it from 0.1 s, and it keeps a dropped
shard out for longer. Two rounds at medium, on a machine with other load, showed no difference at all: 25 to 62 ms during
the wave for every interval. With 12 nodes and 1,024 shards on one machine, the predictors' CPU time in a wave fell from
26.8 and 27.8 s to 24.2 and 24.3 s.

## All shards due at once

When ingest begins on an idle cluster, no shard has trained for an interval, so all are due. At 1,024 shards that is a
wave's worth of models, and a fence could not be confirmed until the predictors had loaded them: lone acknowledgments took
0.9 to 1.4 s. Making each shard wait for its phase would delay a single record by up to 25 s. Live records now start at most
50 jobs a second, after a first 50. A bulk import and a shard without a model are exempt.
[The full profile](full-scale.md#sixteen-machines) has the gain. The cost: a large ingest request into an idle cluster of
1,024 shards reaches the vote in 20 s, as under steady ingest, instead of in the time of a wave.
