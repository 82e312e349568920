# Scheduling a wave

## Problem

A shard of the slow model takes 253 s to retrain, there are 1,024 shards and 64 slots, and 50,000 hashed users hit every
shard. That is 4,050 s of work against a deadline of 900 s. The first scheduler had five rules and had
only run with a model that retrains in milliseconds, where every policy looks alike.

Unless marked as measured, the figures are from `experiments/wave_scheduling.py`, which runs the real control machine in
simulated time (the simulation of `expunge plan`): 36 slices, a wave of single requests over 60 s, one live record a
second, seed 0. `docs/sizing.md` compares that simulation with the real cluster.

## Policies

Without lone erasures. Each cell is recovery; longest acknowledgment; lowest vote.

| Accounts, placement | One retrain for each request | Fence everything at once | Ours |
|---|---|---|---|
| New, `hash` | 1.6 h | 179 s; 0.4 s; **0%** | 179 s; 149 s; 81% |
| Adjacent, `hash` | 56 h | 4,204 s; 0.4 s; **0%** | 4,205 s; 841 s; 19% |
| Uniform, `hash` | 29 h | 4,163 s; 0.4 s; **0%** | 4,177 s; 842 s; 19% |
| New, `id_block` | 16 h | 68 s; 0.4 s; 99.8% | the same |
| Adjacent, `id_block` | 576 h | 315 s; 0.4 s; 99.3% | the same |
| Uniform, `id_block` | 29 h | 3,965 s; 0.4 s; **0%** | 3,964 s; 842 s; 19% |

The first column is a separate list-scheduling model, since the machine cannot work that way. It is worst under
`id_block`, where 8,192 requests queue on one shard. Holding the floor costs no recovery time, only later
acknowledgments. The 0.4 s is two turns of the simulation.

**A clean rollback checkpoint as a voter** (simulation only; P4 says to drop the shard). Everything is fenced at once, and
a dropped shard would serve its last checkpoint before the erased records.

| Accounts, placement | Lowest share of shards with such a checkpoint | Lowest share of slices behind the vote | Ours |
|---|---|---|---|
| New, `hash` | 100% | 97% | 81% |
| Adjacent, `hash` | 0% | 0% | 19% |
| Uniform, `hash` | 26% | 1% | 19% |
| Uniform, `id_block` | 75% | 8% | 19% |

It would be ideal for new accounts: every acknowledgment at once, with nearly all the data voting. For the waves that hurt,
the voters would be models of the oldest month or nothing, so it could only be an addition to the floor and the deadline.
It also needs a job to export and publish each checkpoint. It was not built.

## Each rule by itself

Each row changes one rule of the final scheduler. Lone erasures run at 3,000 a day unless stated.

| Change | Scenario | Ours | With the change |
|---|---|---|---|
| Never restart a job | Adjacent, `id_block` | 314 s, acknowledged at once | 566 s, acknowledged in up to 507 s |
| | Uniform | 4,188 s, lowest vote 18% | 4,413 s, 14% |
| | New, no lone erasures | 179 s, mean acknowledgment 64 s | 180 s, **49 s** |
| Restart for a whole job instead of a third | Uniform over 60 s; 150 s; 400 s | 4,188; 4,450; 4,698 s | 4,188; **4,252**; 4,649 s |
| Always restart | One shard erased every 10 s | 14 retrains in 4,000 s | None: the shard never returns |
| No delay after a restart (2 s here) | Adjacent, `id_block` | 31 cancelled jobs, 314 s | 273, 313 s |
| No minimum window of 1 s | Fast model, 128 shards, 10 bulk requests in 0.2 s | 128 retrains | 144 |
| Lone erasures restart for a third of a job | Four ordinary days, 11,942 erasures | None waits | 30 wait for another job |
| Lone erasures restart for two jobs | One shard erased every 10 s | Acknowledged in up to 503 s | 753 s |
| Fence a shard that returns to a backlog | One shard erased every 10 s | It votes 87% of the time | 0% |
| No room kept for lone erasures | First 800 s of a uniform wave, 30,000 lone erasures a day | 10 of 237 wait over 5 s | 131 of 183, and more are still queued |
| No slots for fresh data | Uniform | 4,188 s, about 580 fresh jobs | 4,105 s, none |
| 1/32 of the slots instead of 1/64 | Uniform | 4,188 s | 4,197 s, about 890 fresh jobs |
| One slot may run fresh jobs in a row | Uniform | 4,188 s | 4,316 s |
| Dropped shards first, instead of the oldest erasure | Uniform | 4,188 s | 4,176 s |
| No priority for a wave's shard with a lone erasure | New, mean of 8 seeds | 294 s | 310 s |
| No folding when batches pile up | Uniform, 5 small ingest requests a second | None refused | 7,643 refused |

- **The restart window stays a third of a job.** A whole job is better by 4% when a wave takes between 84 and 253 s to
  arrive, but a restart can then cost a dropped shard a whole job. For one-slice jobs any restart is a loss, and the
  leader cannot tell them apart, because only the trainer finds the rollback point.
- **Wrong guess: that a share of 1/64 for fresh data costs 1/64 of the recovery time.** The slot that finished a fresh job
  had just earned the credit for the next one, so it never did anything else. 63 slots need 17 rounds for 1,024 shards.
  Now a slot runs at most one fresh job between two retrains, which spreads the cost over all slots.
- **The oldest erasure goes first.** Dropped shards first was equal within the noise, but it lets later fences overtake a
  voting shard until its deadline drops it too.
- **Wrong guess: that a longer window for lone erasures was free.** Under a steady stream it applied again in every cycle.

## Defects of the first scheduler

| Defect | Fix |
|---|---|
| Fresh data was charged for idle slots whenever any erasure was pending, which on an ordinary day is always. A later wave would have found hours of debt. | The credit runs only while erasure jobs wait for a slot. |
| Batches were folded at 512 for one shard. Small batches reach the limit of 4,096 with four for each shard. | From 1,024 batches on, the older half is folded. |
| Rewrites were delayed by 15 s while any erasure was pending, and an erasure waited for a running rewrite. | They yield only to waves. An erasure cancels one that is not overdue, and an overdue one precedes the next retrain. |
| An erasure that arrived while a model was being prefetched counted as a backlog, and waited for a whole retrain (3 of 3,015 in a simulated day, whose long turns widen that window). | It is a backlog only if it came too late to restart the job. |
| After a bulk request, single erasures did not count as lone for 8 s. | Only small requests count towards the rate. |
| The deadline was checked for each shard's first erasure only, although a later one can have an earlier receipt. | One heap of all receipts. |
| After an unpaced import, the leader believed that a paced shard retrains in milliseconds. | `min_slice_seconds` counts from the start. |
| A job had no timeout, so a hung thread in a trainer that still polls kept its shard out for ever. | A job without a checkpoint commit for two retrains, and 300 s, fails, and its trainer is chosen last. The limit doubles each time, since a first training's duration is unknown. Not tuned. |

## A wave of new accounts with lone erasures

The target is 210 s. The wave alone takes 179 s. With 3,000 lone erasures a day, 99% of it is retrained in 177 to 187 s,
but its last request takes 180 to 378 s over eight seeds. About two lone erasures arrive during the wave's 60 s, and a few
more before their shards are retrained. Each belongs to an account of any age, so it makes that shard's job last up to
253 s, and tombstones apply without gaps, so the wave's later requests in that shard wait for it. They are acknowledged
long before, but not `retrained`.

No order of jobs avoids this: an erasure of an old account at second 50 ends at second 300. Starting such a shard first
gains 16 s on average. It gains little because a lone erasure cannot be recognized among 833 requests a second. Training
the wave first would help only with those that arrive after it, and would delay their acknowledgments.

Measured twice: 178 s alone, and with lone erasures 433 and 426 s, which is worse than any of the eight seeds. The lone
erasure of second 46 waited 111 s for its acknowledgment, in the wave's queue, and ended last. Wrong guess: that the
simulation missed something. Given the benchmark's own lone erasures, it predicts 425 s.

`experiments/new_wave_with_lone_erasures.py` tries other orders, on those requests and on 48 random draws:

| Order | The benchmark's requests | Mean | Worst | Draws within 210 s |
|---|---|---|---|---|
| Ours | 425 s | 318 s | 399 s | 5 |
| Longest job first, with lengths known at no cost | 310 s | 295 s | 388 s | 5 |
| Wave first: a lone erasure after the wave's arrival waits for its shard's retrain | 426 s | 273 s | 406 s | 17 |
| Both | 310 s | 238 s | 316 s | 20 |
| Lower bound of any order | 300 s | 214 s | 299 s | 28 |

So no scheduler meets 210 s in 20 of 48 draws, nor on the benchmark's. Neither order was built. The first needs a new kind
of job that reads the user filters of 1,024 shards during the wave, for 7% on average. The second delays the
acknowledgment of a real person's request to improve a figure about spam accounts, against rule 4.

## The slow profile on the real cluster

`docs/sizing.md` has the results, from 8ffc87a. Each run had an 8-core machine to itself, for its four nodes and the load.
The prediction p99 during these waves was 36 to 730 ms, and the generator's own delay was up to 91 ms of it: the 75
processes share 8 cores. One start failed, because an outgoing connection had taken a gateway's port during the restart
that enables the pace. Temporary clusters now use lower ports.

Two were repeated at 8d56211, on 16 CPUs each, and passed every check. New accounts under `hash`, without lone erasures,
took 177.3 s, with 832 voters at the lowest, 98% recall and a prediction p99 of 5.2 ms. Adjacent accounts under `id_block` took
315.0 s, with 1,012 voters and a p99 of 2.1 ms.

Earlier runs shared a 32-core machine with other work, at 2,000 predictions a second. They agree: 320 s (adjacent,
`id_block`), 178 and 433 s (new, `hash`), and 841 s to acknowledge the uniform wave. Compressed five times, the uniform
wave took 912 s, 1.13 times the work for each slot, with 12.5% of the shards voting: compression does not speed up the
handling of requests, so the wave took 34 s to arrive instead of 12 s and lost a round. Given that time, `plan` predicts
895 s and 12.4%. In real time the same wave took 1.04 times that work. In the earlier ordinary day, one copy of the data
took 1.98 GB, where `plan` predicts 1.86 GB.

## Runs on the real cluster that did not count

All shared one machine with other work.

| Run | Load average | What happened |
|---|---|---|
| New accounts at 40,000 predictions a second | 200 to 270 | Recovered in 195 s, but 41% of the wave's predictions timed out. An adjacent wave at that rate was abandoned. |
| Uniform in real time, first run | 70 to 280 | All acknowledged after about 850 s, 191 voters at the lowest, rounds of 263 s. Another program filled the disk at 2,100 s, before the run's checks. The same ended an ordinary day. |
| New accounts, second run | 140 to 250 | 470 s. A timeout of 2 s in the overloaded import had dropped about 500 checkpoints, and 15 shards replayed far more than one slice. The timeout is now 10 s. 1,674 predictions got a 503 within 4 s. |
| Uniform in real time, second run | 60 to 210 | The wave took 90 s to arrive, so the third round missed the deadline: 124 voters, 871 s, recall 96%. 1,902 predictions got a 503 in two periods of 2 s. |
| New accounts at 8d56211, on the same CPUs as fault campaigns | About 70 | 313.5 s, and 2.8 million predictions timed out. Some shard replayed far more than one slice, probably after checkpoints had timed out; the cause is not established. |
| Adjacent accounts, beside it | About 70 | 317.3 s, and 2.6 million predictions timed out. A uniform wave beside them was stopped. |

The 503s look like one predictor at a time losing its registration. The logs of those runs were not kept, so the cause is
not established. The later runs had none.

## The cost of a turn

The first scheduler examined every pending shard, and often every queued erasure, in every turn. The dispatcher examines
the shards that the turn's events changed, and 256 others. `experiments/turn_cost.py` gives the CPU time of `finish_turn`,
one run each, at a load average above 200:

| Shards | Requests | First scheduler: median, mean | Dispatcher: median, mean |
|---|---|---|---|
| 128 | 10 bulk | 0.08, 0.12 ms | 0.01, 0.04 ms |
| 128 | 50,000 single | 13.9, 23.1 ms | 0.01, 3.9 ms |
| 1,024 | 10 bulk | 0.43, 0.56 ms | 0.08, 0.16 ms |
| 1,024 | 50,000 single | 1.9, 3.9 ms | 0.16, 0.72 ms |
| 4,096 | 10 bulk | 2.8, 3.5 ms | 0.34, 0.57 ms |
| 4,096 | 50,000 single | 11.6, 12.2 ms | 0.42, 0.88 ms |

What remains is the status change of each finished erasure. It explains the mean at 128 shards, where the simulation
finishes 64 jobs and 25,000 erasures in one turn.

Measured with the logistic model on 32 shards and 6 slots: ten concurrent bulk requests became four or five ledger entries,
and each shard was trained exactly once, in three of three waves.

## The 75% recall of new accounts under `id_block`

The run compared recall with the ensemble from before the wave, and the quality gate is defined against the settled one.
`experiments/new_account_recall.py` trains all three ensembles offline, on the same records with the same kernels:

| Ensemble | Recall at 1% false positives | At the threshold fixed before the wave |
|---|---|---|
| Before the wave | 0.5095 | 0.5095 |
| Without the seven shards | 0.4836 | 0.4101 |
| Settled | 0.4838 | 0.4102 |

So the loss is the price of erasing those accounts, and dropping their shards adds nothing. A later run on the cluster, through
the recovery, confirmed it: recall stayed at 98.6% of the settled ensemble's. A threshold needs checking after such a wave.
