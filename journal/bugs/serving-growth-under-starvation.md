# On starved CPUs, a predictor fell behind while many nodes joined

Status: fixed.

## Found by

[The lifecycle run](../decisions/lifecycle-run.md), in two of its three growths from 5 to 12 nodes. All twelve shared six CPUs with other workloads. On 32 idle CPUs it did not happen, in one run.

## How it showed

One or two of the old predictors answered 503 (`did not reach version`, `holds no lease`) for 4 to 12 s. The others answered, and the SDK had no failure. No answer was stale.

## Cause

The changed models of one version missed `CHANGE_TIMEOUT_SECONDS`, so the predictor dropped them and asked for a whole sum. That needs the reducers of the seven new nodes, which were still starting. Each later
version waited for that sum for 1 s, and then asked for another, until the reducers answered `4 other sums are in progress`. The predictor stayed at one version for 11 s.

## Fix

The timeout starts the whole sum, and no longer cancels the changed models (`services/predictor/fallback.py`). The first to finish cancels the other. The same holds for the wait for a sum in progress. If the
predictor refuses the whole sum because four are running, the models get 2 s more. A sum of more than 64 MiB is still loaded one way at a time, since both at once would double its memory.

A fence on 13 simulated nodes, which is deterministic:

| Added delay of the changed model | Of the whole sum | Before | After |
|---|---|---|---|
| 0 | 0 | 0.51 s | 0.51 s |
| 1.5 s | 10 s | 11.52 s | 2.01 s |
| 10 s | 0 | 1.52 s | 1.52 s |

The attempt runs in the task of the load, and a timer starts the second task. A task for each way would add iterations of the event loop to every acknowledgment.

The other candidate, to leave a node out of the sums until it is ready, was not tried. It needs each node's readiness in the version updates. So a version that differs in too many models for
anything but a whole sum can still wait for a node that is starting, until that node's calls are late and go to a substitute.

A later growth on busy CPUs [still left a predictor behind](serving-late-sums-refuse-requests.md), because neither way finished in time.

## Tests

- `tests/services/test_sum_distribution.py::test_late_changed_model_is_used_while_the_whole_sum_is_slower`, and the three that follow it
