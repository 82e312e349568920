# The health is `down` during a first import, and the status omits untrained records and the ids of a wave

A new cluster was `down` from its first record to its first model. The page showed 0 records meanwhile, and a wave of 5,000 ids as "1 queued".

Status: fixed.

## Found by

Watching the status page during an import, a build and a wave.

## How it showed

An import of 1.5 million records was `down` with `no_voters` for 5 s, until its first shard was trained. `ExpungeNoVoters` fires after a minute of that.

## Cause

The verdict did not tell a cluster that has lost its voters from one that has yet to get any. `record_count` is what jobs have reported, and
`queued_erasures` counts requests.

## Fix

While no shard has ever been trained and no job has failed, the problem is the notice `first_training`, and the alert is silent. The page and
`expunge status` show the batches that await training beside the records. The page shows the unacknowledged ids of a wave beside the requests.

Rejected: adding the records of batches to the count. A record may replace an earlier one, and each shard reads its part of a batch at another time, so
the sum would rise above the true count and then fall.

A build was also reported to jump from 50% to ready. That did not reproduce in three builds, polled every 0.3 s. With the promoted ensemble's model, the copy ended near
50%, and training then rose in steps of at most 10%. It took 2 s for 1.5 million records on four CPUs, so with more it can end between two polls of the page.
A build with another model jumped from 2% to 56% with its first trained shard. No figure for that model's cost exists earlier, and
[the low start](status-page-green-and-wrong-estimates.md) keeps the percentage from falling.

## Cost

`healthy` no longer implies that a cluster with records answers predictions. It never did for an empty one.

## Tests

- `tests/control/status/test_health_verdict.py::test_first_import_is_healthy_before_any_shard_is_trained`
- `tests/system/test_status_page.py::test_page_shows_the_batches_of_a_first_import`
- `tests/system/test_status_page.py::test_page_follows_a_wave_a_timed_out_node_and_a_lost_leader`
