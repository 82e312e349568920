# A first import serves a model of few records without a notice

Status: open.

## Found by

The independent, model-run tests of scale and of the status page.

## How it showed

For four minutes, 309 of 4,096 shards voted with 0.1% of 200 million records, and the cluster was `healthy` without a notice.

On the status page, "No leader" omits that predictions fail, a build of another model stays at 2% until it ends, and a build's batches read as untrained records.

## Cause

`first_training` ends with the first voter. A build's progress counts no running job. The page's other two texts omit those cases.

## Proposed fix

Keep the notice while most shards await their first training. Count running jobs, and correct the texts.

No fix was attempted, for lack of time. The status page's faults have no test.

## Tests

- `tests/control/status/test_false_health.py::test_status_has_a_notice_while_few_shards_of_a_first_import_vote`
