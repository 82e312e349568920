# What `plan` predicts for a fast model

## Problem

`expunge plan` was within 10% for [slow models](slow-model-figures.md), whose waves are all training. For the default model it said 1.1 s where `wide` took 5.4 s, and 16 GB for a node of `large` that held 9.
It also took minutes, because it simulated an hour of 175 jobs a second. The target is 25%.

## Options

| Option | Verdict |
|---|---|
| Simulate the ledger, the sums and the leases | Their time is that of the slowest machine, which depends on the hosts. The parameters would be guesses, and more of them. |
| **Add a fitted time to the scheduler's** | Chosen: 0.6 s, 0.8 s for each doubling of the nodes beyond four, and 1 µs for each id. A job also gets 0.25 µs for each record, from [its measured cost](job-roofline.md). |

## Result

**The constants are fitted to the first three rows, so their agreement is no test.** The kernel is timed on the machine that runs `plan`.

| Recovery, s: new; adjacent; uniform | Measured | Before | After |
|---|---|---|---|
| `medium`, 4 nodes | Not run; 1.65-1.76; 1.54-1.72 | Under 1 | Under 1; 2.0; 2.0 |
| `production`, 16 nodes, an older release | 2.8-3.4; 4.7-5.2; 4.0-4.3 | Not run | 2.4; 4.5; 4.6 |
| `wide`, 63 nodes | 4.2; 4.5; 5.4 | Under 1; 1.1; 1.1 | 4.1; **5.9**; 5.9 |
| `large`, 48 nodes | 4.6; 7.3; 7.3 | Under 1; 1.3; 1.4 | 4.2; 6.2; 6.3 |

The bold figure misses 25%. **`large` is the test:** its prediction was committed before that run, and is 8 to 15% early. Two earlier runs took 17.0 and 22.5 s, with defects that [have since been changed](shard-tombstones.md),
and in one of them on hosts that took a third of the CPU time. `plan` knows neither. It states no time for a purge, which took 136 s there.

| Size | Measured | Before | After |
|---|---|---|---|
| Checkpoints of a shard of `large`, MB | 18.1 | 28.1 | 22.6, from the job's own encoder |
| A node of `large`, GB | 9, with segments that were a tenth smaller | 16.4 | 11.2, since a fast model's checkpoints have one copy |

A purge counts 14 kB for each erased record and copy, which is within 16% of [the three measured sizes](purge-in-place.md#bytes) to which it is fitted. The lowest vote is 81% wherever the scheduler may fence early, and `wide` kept 99.6%.
