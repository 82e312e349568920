# A failing node with many slots gets every retry

If jobs fail or hang on one node with over ten slots, a dropped shard does not return, although other nodes are idle.

Status: fixed.

## Found by

The independent test of the data path.

## How it showed

All 89 attempts in 90 s ran on the failing node. A job that hung for 300 s went to the same node again.

## Cause

The penalty applied to one trainer for 10 s, and the shard's first owner always had another trainer without one.

## Fix

Each shard counts the failed attempts of each kind of job by node, and a retry goes to a free node with the fewest. A job that
times out also makes its node the last choice for an hour. Penalizing the node for every failure was rejected: one shard that
fails everywhere would end the locality of all others.

## Cost

A failing node still gets each job's first attempt, and retries while no other node has a free slot.

## Tests

- `tests/control/test_job_progress.py::test_retry_leaves_a_failing_node_with_many_slots`
- `tests/control/test_job_progress.py::test_jobs_avoid_the_node_of_a_hung_job`
