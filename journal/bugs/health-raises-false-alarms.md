# The health raises four false alarms

Status: fixed.

## Found by

The independent, model-run tests of availability, scale, buckets and request histories.

## How it showed

1. After a power loss, `objects_lost` lasted up to a minute, although no record was lost.
2. One lagging predictor made the health `down`.
3. `below_vote_floor` appeared when emptied shards got records again.
4. In an outage of the archive, a failover gave clients `archive_unreadable` for a second, with advice to skip the check.

## Cause

1. The newest models are only in memory, and counted like segments although they were being retrained.
2. Any predictor's `stop_reason` raised `predictions_stopped`. So did one that could not load a plug-in.
3. A shard counted as trained after any job.
4. The leader client ranked a restarted controller's refusal above the standbys' `NotLeaderError`.

## Fix

1. `objects_lost` omits models and checkpoints. A notice for them was not added: they count in `copies_missing`, and other problems appear if predictions suffer.
   A store reports up to 100 of them and 100 other keys, since models could displace a lost segment from one sorted list.
2. Refusals raise `predictors_down` while any predictor serves. A majority was the other candidate, but two dead predictors of three are `degraded` already,
   the SDK needs only one, and workers on a bad link could outnumber the nodes.
3. A shard counts as trained if it votes, or its last training had a slice.
4. A standby's answer outranks `archive_unreadable`. In a cluster at rest every controller comes to refuse, so the report is only later, by their takeover timeout of 2 s.

## Cost

No problem names a lost model, a cluster with one serving predictor is only `degraded`, and `archive_unreadable` can come 2 s later.

## Tests

- `tests/control/status/test_false_health.py`
- `tests/services/test_leader_retries.py::test_unreadable_archive_is_reported_only_if_no_standby_can_take_over`
- `tests/services/store/test_copies_in_flight.py::test_lost_models_do_not_displace_a_lost_segment`
