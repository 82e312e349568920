# One scheduler

## Problem

`scheduler.py`, `dispatcher.py`, `background.py` and `job_queue.py` had 1,408 lines, 13 queues and 57 constants. Each starvation in `bugs/jobs-*` had
got its own remedy: ingest tokens, a protected audit, earned slot time, a starved job, a starved shard, overdue copies, a rewrite wait, and a rank for
preemptions. Periodic audits, dropped checkpoints and a promotion on one slot still had none. Two scans examined up to 7,680 shards a second in an
idle cluster. Slots with devices and a larger cluster would each have added to this.

## Options

The first four were rejected by reasoning against the existing tests, and not built.

| Option | Why not |
|---|---|
| Classic fair queuing, with virtual time and relative weights | The preferences are not transitive. In a wave a build gets 8 times the share of live ingest, and outside one live ingest goes first. It also gives every class its share from the first millisecond of a wave that lasts one second. |
| Charge a job its expected duration at its start | A first training, a copy and a hang have no estimate. Credit that drains while the job runs needs none. |
| Refund the time of a preempted job, and protect a job while its class has credit | The protection grows geometrically until the job fits. With a factor of 2, a slice of 420 s under an erasure every 10 s finishes after 1,050 s, where 0.7.0 needs under 800 s. A hung job earns its whole timeout in the same way. |
| Never preempt: let every unpromoted job run beside the retrain | A wave's last jobs would run at half speed, and a device cannot hold two jobs. It remains as the last resort on a single slot. |
| **Ranks for free slots, and a weight of the slots' time that a class earns once it has yielded for its due time** | Chosen. |

[The manual](../../docs/internals/scheduler.md) has the rules. The one mechanism, a reserved job, replaces all eight remedies. It also settles the
conflicts within a shard: a class keeps its position and earns credit while the shard runs a job of another kind, and an erasure does not cancel a
reserved audit or copy.

## What failed on the way

The first version passed all but five of the tests of the leader.

- **A class stopped being due once a reserved job had ended and no retrain waited for a slot.** With 16 slots and 8 shards under steady erasures, no retrain ever
  waits, but no shard is free either. Copies then ran two in 15 s. A shard that is busy now counts as contention.
- **Retention relied on an idle slot.** It started expiries only while a slot was free, and the old scheduler left slots idle after a preemption.
  It now asks whether retrains need every slot.
- **Copies into the promoted ensemble after a restore** must not wait 15 s. They are a class of their own.
- **A lost wakeup.** A bulk import moves every shard with new records to another class without changing the shard. The randomized test of
  timers found it. Such a shard would have trained up to one ingest interval late.

One old rule stays: a slot runs no two reserved ingest jobs in a row ([the reason](scheduling.md)).

## Result

| | Before | After |
|---|---|---|
| Lines | 1,408 | 1,420 |
| Queues | 13, each with its own rules | One mechanism, with 15 rows in its table |
| Named constants for jobs | 52 | 20, and each row's rank, weight and due time |
| Named constants for fences | 5 | The same 5 |
| Fields of `Shard` | 41 | 31, and a `Backoff` for each kind of job |

Wrong guess: that this would delete about 550 lines. The remedies were short. What a shard needs, and when, is most of the code, and the
timers that replace the scans cost as much as the remedies did.

`expunge plan --training-hours 72 --records 300000000 --users 90000000 --erasures-per-day 3000 --wave-size 50000`, one run each. The random draws
depend on the order of events, so differences of 0.8% are not significant.

| Wave | Recovery before | After | 99% retrained before | After | Lowest vote, both |
|---|---|---|---|---|---|
| New accounts | 320 s | 321 s | 186 s | 186 s | 81.2% |
| Adjacent ids | 4,172 s | 4,198 s | 4,170 s | 4,169 s | 18.6% |
| Uniform | 4,198 s | 4,163 s | 4,141 s | 4,135 s | 18.4% |

`benchmarks/wave_recovery.py --profile medium` on a virtual machine with 32 AMD EPYC cores, three alternate runs of each commit. No run broke a promise.
The second comparison had another machine, and `--shapes adjacent uniform --no-verify-each-wave`.

| | 0.7.0 | 3ad08c14 | Its parent | 3ad08c14 |
|---|---|---|---|---|
| Recovery, new accounts | 1.04-1.13 s | 0.76-1.12 s | | |
| Recovery, adjacent | 1.48-2.03 s | 1.69-2.12 s | 1.64-1.92 s | 1.55-1.98 s |
| Recovery, uniform | 1.37-2.15 s | **2.08-2.28 s** | 1.35-1.66 s | 1.35-1.43 s |
| Purge, adjacent | 17-45 s | 31-42 s | 36-42 s | 30-55 s |
| Purge, uniform | 33-40 s | **48 s** | 31-38 s | 25-29 s |
| Ingest to vote, p99, uniform | 6.6-10.1 s | **10.5-12.2 s** | 6.1-9.5 s | 5.0-6.2 s |
| Ingest to vote, p99, adjacent | 5.3-9.3 s | 6.7-7.8 s | 8.0-12.4 s | 6.4-16.7 s |

The uniform wave was worse than in 0.7.0, and that is unexplained. The first comparison includes every other change since that release, and its
host was busy: the CPUs waited 31 to 262 s in a run, against 2 to 24 s in the second. The second isolates the scheduler, and shows no loss beyond the noise.

The simulation's tests passed with their seeds, as did 1,500 further seeds. Of 1,200 further seeds with several ensembles, two failed at 3ad08c14, outside the scheduler:

- 1000168: a new leader adds `ensembles` to an acknowledged status, and writes it to the ledger at the rank of the earlier copy. The checker sees only the earlier one.
- 1000254: a leader that was frozen issues an ingest attempt's id again, and raises `IndexError` for a batch with the routes of another catalog. A replay
  confirmed that it was deposed: it had commit 12, and the metadata store 43. An id is replied only after its commit, so no gateway gets the repeated one. The cost is the crash of a deposed controller.

## Cost

- Outside a wave, saturating live ingest leaves a build 1/16 of the slots' time and its copies 1/8, where both had a quarter.
- A periodic audit or a restore of checkpoints can take 1/64 of the slots' time in a wave that lasts over 5 minutes.
- A pending promotion gets an eighth, not half, while a deadline is at risk.

## What remains for a larger cluster

This was written before [the work on waves](wave-admission.md) and [steady erasures](steady-erasures.md), which did the first, the third and the fourth.

- The dispatcher visits the open attempts every 50 ms to find late ones, while a slot is free, and sorts the preemptible jobs when it preempts. The trainers'
  timeouts, `publication.py` and the fences' floor still visit every slot or shard. `TimerHeap` can replace the first two.
- Slots with resources are one `FairQueue` for each pool. `Dispatcher.class_queues` then maps a class and a shard's ensemble to the pool.
- A wave is defined in `Dispatcher._update_wave` alone, and the table reads only `ClusterConditions.is_wave_running`.
- A hold of jobs while admission has a queue is a `count_allowed_starts` for the class `retrain` that returns 0.
