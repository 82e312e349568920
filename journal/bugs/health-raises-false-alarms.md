# The health raises four false alarms

Status: open.

## Found by

The independent, model-run tests of availability, scale, buckets and request histories.

## How it showed

1. After a power loss, `objects_lost` lasted up to a minute, although no record was lost.
2. One lagging predictor made the health `down`.
3. `below_vote_floor` appeared when emptied shards got records again.
4. In an outage of the archive, a failover gave clients `archive_unreadable` for a second, with advice to skip the check.

## Cause

1. The newest models are only in memory, and count like segments although they are being retrained.
2. Any predictor's `stop_reason` raises `predictions_stopped`.
3. A shard counts as trained after any job.
4. The leader client ranks a restarted controller's refusal above the standbys' `NotLeaderError`.

## Proposed fix

In that order: report lost models as a notice; report a minority as `degraded`; count only dropped shards; prefer the answer of a standby.

No fix was attempted, for lack of time. The fourth has no test.

## Tests

- `tests/control/status/test_false_health.py::test_model_that_a_power_loss_has_lost_is_no_lost_object`
- `tests/control/status/test_false_health.py::test_cluster_is_not_down_while_two_of_three_predictors_serve`
- `tests/control/status/test_false_health.py::test_emptied_shards_that_get_records_again_are_not_below_the_floor`
