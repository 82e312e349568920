# The status page stays green with a frozen gateway, and its estimates ignore other ensembles

If its gateway is frozen while the user switches tabs, the page stays green. With two ensembles, the end of a wave and the progress of a build are far off.

Status: fixed.

## Found by

An independent test of release 0.2.0.

## How it showed

With a switch of tabs every second, the page never showed "No gateway". In simulated time, it estimated 40 s for a wave of 243 s, showed 38% after 1% of a build, and counted
27 of 80 ids as retrained before any job. After a promotion, the chart drew the new floor over the old history. The test also reported tables that were
cut off on a phone, and record ids that were counted as users.

## Cause

Each switch started a refresh that superseded the running one, whose timeout was then discarded. The estimate counted only the promoted ensemble, although `retrained`
waits for all built ones. A build's copy counted as half of it, whatever the model. The samples had no floor.

## Fix

Refreshes run one at a time. The estimate queues the other ensembles' jobs after the promoted one's, with a measured ratio for each. The copy's share of a build follows from the
model's time for each record, against 10 µs for reading and writing one, which is an order of magnitude and was not calibrated. Each sample has its floor.
Table cells wrap, and a wave counts ids.

## Cost

`build_progress` no longer passes 0.5 at the end of the copy. For a new model, it stays at 2% until the first shard is trained.

## Tests

- `tests/system/test_status_page.py::test_page_shows_a_frozen_gateway_while_the_user_switches_tabs`
- `tests/system/test_status_page.py::test_page_keeps_the_floor_before_a_promotion_and_fits_a_phone`
- `tests/control/test_retrain_estimate.py::test_estimate_includes_the_retraining_of_a_slower_ensemble`
- `tests/control/test_retrain_estimate.py::test_wave_does_not_count_the_shards_of_a_build_as_retrained`
- `tests/control/test_retrain_estimate.py::test_build_progress_is_proportional_to_its_time`
