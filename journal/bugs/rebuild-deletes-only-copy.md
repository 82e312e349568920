# The automatic rebuild of an ensemble deletes the only copy of records

Status: fixed.

## Found by

The independent, model-run test of commit 3b96c908, which [rebuilds an ensemble that blocks a purge](jobs-unreadable-unpromoted-shard.md). By reading, the rebuild of a lagging ensemble in 0.8.0 had the same bug.

## How it showed

In a bucket, one segment of promoted shard 0 of 64 was damaged, and one of another shard of an unpromoted ensemble. Every record was still readable in one of the two.
About 55 s after an erasure, the leader deleted the unpromoted ensemble to build it again. 25 of 1,499 users were lost, and the new build could never finish.

## Cause

The leader took the absence of a reported loss for proof that the promoted ensemble was readable. Only a read finds damage, and no job had read that segment. With 4 shards the scrub arrived first, which hid the bug.

## Fix

Nothing is deleted on the strength of a copy that has not been read and verified since the failure. Before either rebuild, each promoted shard gets a *read check* (`control/read_checks.py`): a copy job without targets,
which reads what the new build will need, and writes nothing. Only attempts that started after the failure count. A new leader repeats them all.

The checks also replace the wait of 10 s after the report of a lost object. A draining store now counts as an outage, because it may have the objects that the members report as lost.

| Other option | Why not |
|---|---|
| No automatic deletion | It was written first, and kept all 1,499 users. But purges were blocked again, and the lagging rebuild kept the bug. |
| An audit of each shard | It costs a full retrain, and leaves out the batches. |
| A pass of the scrub | It reads at most one object of a bucket in 2 s, so it takes up to days. |
| Build the successor first | It needs two ensembles of one name, and space for both, which a build that does not fit lacks. |

The independent, model-run test of this fix damaged a promoted segment after the early checks of a lagging ensemble. The leader reported the loss, rebuilt anyway, and lost 373 of 1,500 users. A reported loss in the promoted ensemble now voids the checks.

Two tests of the rebuild failed with the first version, whose checks began at the limit of the lag, and yielded to ingest jobs. They now begin at 7/8 of that limit, and have the rank of an audit.

## Cost

- A rebuild reads the promoted records twice, and the purge waits for the first read. Train jobs of new records get 1/64 of the slots meanwhile.
- While a check fails, or until an upgrade from 0.8.0 is finalized, nothing is rebuilt. Purges then wait, and ingest is refused from 16,384 batches on, until the operator acts.
- Damage that follows a shard's check is not found by it. For a lagging ensemble, 1,024 batches can pass meanwhile, and only the scrub or a job then reports it.

## Tests

- `tests/control/scheduling/test_stalled_erasures.py::test_unpromoted_ensemble_is_kept_if_a_promoted_shard_has_unreported_damage`
- `tests/control/scheduling/test_stalled_erasures.py::test_rebuild_follows_a_read_of_every_promoted_shard_by_the_current_leader`
- `tests/control/test_ensembles.py::test_lagging_ensemble_is_kept_while_a_promoted_shard_is_unreadable`
- `tests/control/test_ensembles.py::test_reported_loss_voids_the_read_checks_of_a_lagging_ensemble`
- `tests/training/test_read_check.py`
