# One health verdict

## Problem

The page, `--wait-healthy` and the alert rules each judged health from the status's raw fields, by three different lists.
A script drove release 0.1.0 and then the change (three nodes, etcd, four shards), and read the page in Chromium:

| Fault | 0.1.0 | Now |
|---|---|---|
| Empty cluster | "Settled" | "Empty", with a notice; `--wait-healthy` still exits 0 |
| All predictors frozen | "Settled"; exit 0 | "Down" after 3.5 s; exit 1 |
| All trainers frozen | "Settled"; exit 0 | "Degraded" after 3.6 s; exit 1 |
| Leader killed, twice | Once, all three stores DOWN for 1 s | No store DOWN; "Degraded" for 3.2 s |
| Two nodes frozen | "no reply in 4 s" | Both are named |
| Every copy of a shard's segments deleted | "Settled", with a warning after 25 s | "Degraded" after 21 s, when the scrub finds it |

## Decisions

- **The leader computes the verdict** (`control/health.py`). Most of it is a function of the status's fields, so a gateway or
  CLI applies the same function to the status of a 0.1.0 leader.
- **Without a leader the reply stays a 503**, and gains `health` and `problems`. A 200 would have no version or shards, and
  existing clients could not decode it. The standby's explanation already existed; the page gave up at 4 s, and the gateway
  answered at 10 s. The first fix still named no node for 6 s, because the timeout of the frozen leader replaced that explanation.
- **`--wait-healthy` waits for exactly `healthy`.** The alternative, a second list of problems that it skips, would bring back
  two verdicts. So states that are normal in the documented procedures are not faults: an empty cluster is a notice, and shards that
  await their first training do not count against the floor. `--ignore` is for a restart that fixes the problem.
- **A missed deadline degrades for 5 minutes**, then is a notice for a day. The alert's 15 minutes would exceed the default
  `--wait-seconds` of 600. Its time is committed, because misses and changes of leader come together.
- **A new leader is `degraded` for 3 s.** Assuming that all is up would report false health, and withholding the status would look
  like an outage.
- **Stores report how many trainers and predictors their node runs.** The first version flagged any node with none, which would
  have kept a cluster that uses `--roles` degraded for ever.
- **The existing alerts keep their names.** Two new ones match `expunge_problem` for every code without its own alert, so a new code
  needs no new rule.

## The end of a wave

`control/retrain_estimate.py` list-schedules the remaining jobs on the live slots. The leader cannot know how far a job will roll back, so
a job is its shard's retrain from nothing, times the ratio measured over the wave's finished jobs. Two runs each, with 3,000 users,
1,024 shards and 12 slots, on a machine that other work loaded:

| Wave | Estimated / actual remaining seconds |
|---|---|
| 1,000 requests, `min_slice_seconds = 0.15`, 83 s | 48.0 / 51.2, 43.6 / 41.6, 31.1 / 30.4, 19.1 / 21.2, 9.7 / 11.2 |
| The same, 97 s | 51.9 / 43.0, 40.6 / 31.7, 35.8 / 27.6, 17.8 / 16.3, 11.5 / 8.6 |
| One request, unpaced, 8.3 s | 0.5 / 8.2, 7.1 / 7.6, 10.1 / 6.9, 4.3 / 5.6, 2.7 / 4.2, 2.3 / 2.3 |
| The same, 8.8 s | 0.9 / 8.7, 5.3 / 8.1, 4.2 / 6.6, 4.5 / 4.5, 3.7 / 2.4, 2.8 / 1.0 |

The first figure of the fast wave precedes any finished job. It counts only training, and that wave is nearly all overhead.
