# The duration of CI

CI must take under 15 minutes on 32 cores. After ensembles, workers, revisions and the new restore, the tests alone took 20.

## Runs

Each row is one run, on a later commit than the row before, with other work on the machine. So the rows do not isolate what each
change gains.

| Run | Workers | Tests | Wall time | CPU time |
|---|---|---|---|---|
| Tests only, in pytest-xdist's order; one test hung for 600 s | 8 | 2,384 | 20 min 5 s | 166 min |
| Tests only, longest first, with bytecode and kernels compiled beforehand | 8 | 2,532 | 13 min 52 s | 151 min |
| All of CI in a fresh clone, each worker pinned to two cores | 16 | 2,563 | 11 min 47 s | 151 min |
| All of CI in a fresh clone | 16 | 2,576 | 8 min 19 s | 152 min |

152 CPU minutes on 32 cores are at least 4 min 45 s. More than 16 workers were not tried, since a cluster would then have less than
the two cores on which the tests are meant to pass. The pinned run is the check of those two cores.

## Changes

- pytest-xdist starts the groups with the most tests first, whatever their duration. `tests/support/scheduling.py` sorts by recorded
  duration instead: 158 tests of 10 s or more account for 5,037 worker seconds.
- The 11 planted bugs were one group, and so ran in sequence, although they share no cluster.
- uv compiles the dependencies' bytecode but not that of an editable package. Under `PYTHONDONTWRITEBYTECODE`, every process of every
  cluster compiled its modules again.
- The linters, the lowest versions and the examples run concurrently with the tests. Installing PyTorch and the encoder's libraries
  alone took 2 minutes.

The restore tests still wait for the SDK's 30 s timeout in several places. Those waits use little CPU, so more workers hide them.

## What the whole runs found

Most failures were fakes and expectations that a feature had outdated. Four depended on timing:

| Symptom | Cause | Fix |
|---|---|---|
| `expunge status` named only frozen gateways | The SDK tried two gateways at most | [A third attempt](sdk-failover.md#two-frozen-gateways) |
| `no_clean_model` after a restore from the disks | The test predicted before the first retrain | It waits for a voter |
| The fault checker reported a changed `purged_at` | The leader sets that time before the archive write and the commit, and the snapshot fell in between | The checker orders purges by their reports |
| A quorum change never finished | The test's kill missed an etcd member that had just started, and also killed the guard that would have ended it | It kills the process group |

The first guess for `purged_at` was a slow commit. The history refuted it: a later state change had been reported before the snapshot.
