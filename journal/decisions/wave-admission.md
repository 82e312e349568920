# The leader's and the gateway's time in a wave

## Problem

With stand-ins for 160 nodes, 5,000,000 ids took 59 s and 11 jobs a shard. The leader spent 0.8 ms on a job, and publication, speculation, the trainers' timeouts and the vote floor
visited every attempt, slot or shard. The targets are 3 s for 500,000 ids, 15 s for 5,000,000, and half a core.

Roofline for 500,000 ids on 4,096 shards and 1,600 slots: a gateway hashes and sorts 100,000 ids in about 20 ms, three ledger entries take 50 ms each, three rounds of jobs 0.9 s, and the last sum and
the acknowledgment 0.3 s. That is 1.4 s, if the leader spends under 0.2 ms on a job.

## One job for each shard

A wave enters as ledger entries of 200,000 ids. Jobs that started between them were cancelled, or after a second finished and were repeated. That work would otherwise be idle time, so
the loss is not the slots': it is the leader's time for the extra jobs and versions, which slows the admission, which causes more of them.

| Option | Verdict |
|---|---|
| One entry for the whole queue | Not built. 200,000 ids already take 2.7 s on a link of 20 Mbit/s, and a ledger call has 5 s. |
| Wait a fixed time after each large entry | Not built. It is lost after the last. |
| **Start no short retrain while as many ids as shards wait for their admission, for 10 s at most** | Chosen. |

The leader's queue also grew from 2,000,000 to 6,000,000 ids, because a refused list returns after a pause in which the hold ends. [The model](../experiments/leader_model.py), with the leader's real CPU time, one run each:

| 5,000,000 ids | Jobs a shard | Recovery | The leader's CPU, with the purge |
|---|---|---|---|
| Before | 6.2 | 10.5 s | 10.2 s |
| With the hold and the changes below | 1.0 | 6.8 s | 5.3 s |

`benchmarks/fleet.py` at ce655e44 on 32 cores, three runs, before the later work on the agent: 500,000 ids in 6.8, 7.9 and 9.6 s with 1.15 to 1.23 jobs a shard, steady erasures included. 5,000,000 ids took 17.4 and 18.6 s with 1.3 to 1.4,
and one run under the profiler did not finish in 50 s. **These miss the targets.** The leader's thread was saturated throughout: sending replies took 26%, receiving 10 to 14%, and the state machine under 30%.
Once the admission takes over 10 s the hold ends, and the repeated jobs return.

## The leader's time

| Was visited | Now |
|---|---|
| Every open attempt, four times in each iteration, for publication | An index by stage (`nodes/attempt_index.py`), and counts decide before any visit. It was 18% of the state machine's time in the fleet's steady load. |
| Every attempt each 50 ms, for speculation and hangs | Only those older than the threshold, from a dictionary in the order of their starts. |
| Every trainer each 50 ms | A timer heap. |
| Every shard, for the vote floor | The set of empty shards. |
| Every free node, and each of its queues, for each job | The first shard's home, or else one `min` without bytecode. It was 14% in the steady load, and 24% in a wave. |
| 15 job classes, four times for each job | 9 or 8, three times. A shard that already waits for a wave is not examined for the next entry. |
| Each batch's users, for each large entry | A large entry is assumed to match. It was 7% in a wave. |

These were not timed one by one: the shares are those of the profiles before. In the model of `wide`, the leader's CPU fell from 0.118 to 0.075 cores. **In the model of the fleet it did not fall**
(0.42 and 0.49 cores, on a machine whose load changed meanwhile), although ingest jobs fell from 700 to 270 a second. Purges now run there, and the largest term remained: each batch costs
about 1 µs for each of its 900 shards, in five passes that miss the cache. A shard's batches would have to be a range in one shared list to remove it.

Ingest jobs are limited to about 220 a second, so 4,096 shards take 19 s in place of 6 s to train on a record. Ordering the shards by their waiting records was not built: the leader knows only which shards a batch has, and
under hash placement they are nearly equal. The limit is lifted when many batches wait.

A new leader's first placement of 4,096 shards on 200 nodes takes 0.8 s of hashing on its event loop.

## The gateway and the SDK

CPU time in ms for 100,000 ids, the best of four on a shared machine:

| | Numbers, before | After | UUIDs, before | After |
|---|---|---|---|---|
| The SDK's body, from strings | 77 | 4 | 42 | 8 |
| The same from integers | 492 | 19 | | |
| Decoding, with the check of repeated keys | 23 | 17 | 20 | 29 |
| Normalization: Arrow kernels in place of a loop | 101 | 20 | 306 | 40 |
| Tombstones: sorted by eight bytes as numbers | 42 | 25 | 43 | 26 |
| Toggling the signs | 69 | 1 | 21 | 1 |

The decoding has not changed, and shows the noise. The gateway's 63 ms are three times its roofline. The rest is Python lists between the steps, and the second parse for repeated keys.

## `erase --file`

The checks now work on columns. A cheap test over a whole column selects the few rows that get the old check, so each rule is still written once. CPU-seconds to read 500,000 rows, alternately:

| | Before | After |
|---|---|---|
| Numbers, one on each line | 8.0, 9.5, 5.3 | 2.3, 1.7, 1.5 |
| A CSV file of three columns | 10.9, 11.7, 6.7 | 5.3, 3.0, 3.0 |
| UUIDs | 15.2, 14.0, 10.8 | 2.4, 1.5, 1.4 |

30,000 generated lists, of which 10,615 are refused, gave the same ids, lines, ambiguities and messages in both. Python's `csv` module stays, because Arrow's reader differs in its quotes and has no line numbers.
