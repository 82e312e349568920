# The fault harness demands the vote floor after a loss of most models

With `--shipped-defaults`, the checker reported a small vote after `kill_cluster`, although the lost models could not vote.

Status: fixed.

## Found by

The fault harness, with seed 4003 ([the runs](../decisions/stricter-checks.md#runs)).

## How it showed

Five of six voters' models had been only in memory, and one shard of eight voted for 8 s.

## Cause

The check was wrong. The floor is promised for erasures, and limits the shards that the leader chooses to drop. After a power loss the only
way to keep it is 503, which the promises allowed and never required. P4 wants predictions to continue, so [the leader drops lost models](serving-floor-after-power-loss.md).

## Fix

The checker excuses the floor only with the shipped write delay, after a kill of every node, and if no node answered in the 10 s for which the
leader must wait. The excuse ends with the first version that reaches the floor or has fewer voters than its predecessor. The second condition
comes from a review: without it, erasures could have emptied the small vote unnoticed. Other campaigns are checked as before.

## Cost

None.

## Tests

- `tests/faults/test_campaign.py::test_floor_is_excused_only_after_lost_models_have_stopped_every_node`
