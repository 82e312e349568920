# The leader's thread

## Problem

On 48 machines the leader used 74% of a core on an ordinary day. `benchmarks/fleet.py --profile large`, which has that shape with stand-ins, shows the same on five CPUs: 0.87 cores, and a wave of 6.4 s of which
the leader computes for 5.5 s. So the leader's thread bounds the wave before any trainer does.

## Roofline

- **The wave.** 4,096 jobs of 0.1 s on 240 slots take 1.7 s, and the admission and the last version 0.6 s. To keep up, the leader may spend 0.4 ms on a job, with its messages. It spent 1.3 ms.
- **The fleet's steady load.** A version costs each node two exchanges: one for the offer, and one for the activation. Five versions a second on 200 nodes are 2,000, and an exchange costs about 140 us, most of it
  outside the state machine. So versions alone take over a quarter of a core. The acknowledgment is then at best 25 ms for the ledger, 100 until the next version, 10 for its commit, 75 for the load, and 60 for the leases and the report: 0.27 s.

The profile was flat. Most of its time is cache misses: any visit of all shards costs about 0.5 us for each.

## The leader's time

Shares are of py-spy's samples in that profile, on the ordinary day and in the wave.

| Was | Share | Now | Share |
|---|---|---|---|
| A status visited every shard about ten times | 13%; 12% | Rows and totals of changed shards only. In a wave that is still most of them, so statuses get 4% of the time | 4%; 4% |
| Bytecode for each pair of a batch and a shard | 4%; 5%, and 10% in the fleet | A boolean matrix | Under 1%; 2% |
| A sweep view created 4,096 entries | 3%; 3% | It compares the records without bytecode. Rounds are rarer on many nodes, and in a wave | 3%; 2%, of a smaller total. **Little gain**: the comparison has the same cache misses |
| Every finished model in each iteration, to decide on a group | 3%; 0 | An index | 0 |
| An iteration after every request | | Only what an acknowledgment waits for keeps the short interval, and polls of predictors need no iteration | Not separated |
| A batch of trainers had a topic and a reply object for each | | One topic for the node, and one object for the idle | Not separated |
| A call for each report | | Reports that arrive during a call share the next | Not separated |
| Each individual erasure announced the pending group again, twice | About 24 MB/s, by calculation | Each model is announced once | Not separated |

The changes were timed in three steps, with one run each on a shared machine, and not one by one:

| `--profile large` | Leader, cores | Acknowledgment, p50: quiet; in the wave | Wave |
|---|---|---|---|
| Before | 0.87 | 0.34; 1.25 s | 6.4 s |
| Statuses, iterations and polls | 0.73 | 0.28; 0.89 s | 4.5 s |
| And the matrix and the sweep view | 0.67 | 0.23; 0.55 s | 3.8 s |
| And reports, announcements and the end of the wave | 0.66 | 0.23; 0.56 s | 3.6 s |

The stand-ins share three CPUs there, and each step of a version waits about 25 ms for them. On 48 machines, at 68f70ed6, the waves took 4.6, 7.3 and 7.3 s.

## The end of a wave

**Wrong guess:** that publication took 1 to 3 s on real machines. That stage was timed for the job that came last in a dictionary. It now uses the job that finishes last, and is 0.03 to 0.4 s.

| Found | Change | Evidence |
|---|---|---|
| The purge's rewrites and sweeps began with the last commit, and competed with the last sum and the report | They wait for the report, for 5 s at most | None by itself |
| A group's sum was still running when the last began | No group is announced that would be | None by itself |
| The last group's commit took 0.4 s before its sum could start | It is announced one iteration earlier | None by itself |
| On 48 machines a fence gave up on the running sum after 1 s, and started another | It waits 1 s for each row of reducers | Both logs that were read had that timeout in the uniform wave's last second. Not run again |
| A last group above 20,000 changes was cut into two versions, each with a sum | It is cut between groups | By reading |
| Slots were idle for half of the wave: the last jobs of each paid for a commit, reads and writes in turn | A trainer holds up to three while that time exceeds their computation | In [the model](../experiments/leader_model.py) with commits of 80 ms: 3.9, 4.2 and 3.2 s against 4.2, 4.3 and 3.6 s. With 100 stand-ins, alternately: 3.4 and 3.0 s against 3.5 and 3.4 s, but 1.2 and 2.0 started jobs a shard against 1.1 |
| An individual erasure's job waited behind the whole wave, once its shard had been retrained | It goes first for a wave's first 15 s | Its wait for a slot is about 0.1 s with stand-ins, as before. Not measured on real machines |

## The fleet

`fleet.py --quorum-cpus 7` on 32 cores at 2230bd9e, once: an acknowledgment p50 of 0.50 s with the leader at 0.97 cores and instrumented. Waves that started with the load took 4.1 s and 15.1 s.

Three more changes were for 200 nodes. Steady erasures and groups of models share their versions. The limit on predictors' batches was exactly the rate that those versions need, so every further one made all wait, and it is now twice that.
Idle gateways and stores pause between their polls. The limit on ingest jobs was lifted at a threshold, which started 850 a second in bursts, and now rises gradually.

The stand-ins changed too. A version that drops a voter now takes a whole load even after a prefetch, which makes the new figures worse. Their gateways use the real queue and the real [429](../bugs/erasure-overload-gets-no-429.md).

### What remains

At 2230bd9e the leader was still saturated, with 4,400 exchanges a second: 1,940 for predictors, 620 for trainers, 590 for gateways, 400 each for reports and stores, and 440 with the ledger. The state machine took 45% of the
time, encoding 6%, and reading, decoding and writing the rest. Local changes cannot halve that. These were considered and not built:

| Option | Estimate | Why not yet |
|---|---|---|
| Push offers and activations without a poll, and let a sample of the nodes report at once | 15 to 20% of a core | It needs one-way messages, and changes what "half of the predictors" means for P4 |
| A second process that owns the leader's connections and TLS | 30% of the thread, and more on real machines | The takeover relies on one process holding the controller's port |
| Activate a version together with its offer | 13% | One predictor could then oblige all to a version that they cannot load |
| Send each node a batch's reference once. A job now lists about 100 | 5% | The agent would have to decode and encode the jobs |

## Faults in a wave

`fleet.py --leader-fault`, one second into a wave of 500,000. `machine` pauses every process of the leader's node and cuts its stand-in off, and `zone` also a third of all nodes. One run each. No predictor outside the fault stopped.

| | Controller killed | `machine` | `zone` |
|---|---|---|---|
| `--profile large`, five shared CPUs | 5.0 s | 5.9 s | 8.0 s |
| 200 nodes, 32 cores on a busy host | | 9.05 s | 7.9 s |

A standby leads after 2.3 s. No acknowledgment can precede the end of the lost predictors' leases, which is up to 5.25 s after the fault. The rest is the new leader's thread. Stand-ins move no data, so the substitutes for reads and sums are not in these figures.

[`slow_link_wave.py`](../experiments/slow_link_wave.py) limits one of five real nodes to 20 Mbit/s, with 1.2 million records in 32 shards. The wave took 4.9 s, and no prediction failed. Of that, the last sum took 1.2 s and **the leases 2.5 s**.
A quiet acknowledgment took 1.5 s. Both wait for the slow node's predictor, whose link is probably full of replicas' writes. It may [promise](acknowledgment-path.md#behind-the-slowest-predictor) one version, but must load that before it promises the next.
A chain of promises would end that wait, but also the predictor's lease, and would refuse the requests that are answered today. It was not built. Limiting the third copies to a slow peer is the other way. The size of production was not run.

## The scheduler's constants

There is one fair queue, with an instance for each kind of slot. After this work, `scheduler.py` and the modules that start jobs had 28 named constants: 20 for jobs, as before, 6 for fences, and 2 for the rate of versions.
`publication.py` had another 13. [Eight of the 28 were removed later](scheduler-constants.md).
