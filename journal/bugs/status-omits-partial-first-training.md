# A first import serves a model of few records without a notice

Status: fixed.

## Found by

The independent, model-run tests of scale and of the status page.

## How it showed

For four minutes, 309 of 4,096 shards voted with 0.1% of 200 million records, and the cluster was `healthy` without a notice.

On the status page, "No leader" omits that predictions fail, a build of another model stays at 2% until it ends, and a build's batches read as untrained records.

## Cause

`first_training` ends with the first voter. A build's progress counts no running job. The page's other two texts omit those cases.

## Fix

The notice lasts until three quarters of the shards with records have been trained. A build counts a running job by its trainer's estimate.
The two texts name their cases. A shard that was never trained is no longer called dropped, and a sign-in at a frozen gateway shows "Connecting".

Tried and reverted: a wider first column in the receipt's page, whose "Acknowledged" overlaps its time at 390 px. A page verifies only if it equals the rendering of its data,
so every issued receipt stopped verifying. That needs a new format version, which a phone's layout does not justify.

"Of 4,999 ids" for 5,000 single requests stays: the first requests are individual erasures, and so not part of the wave.

## Cost

One more notice, which leaves the health `healthy`.

## Tests

- `tests/control/status/test_progress_reports.py`. The test of the notice was an expected failure.
- `tests/system/test_status_page.py` checks both texts in Chromium.
