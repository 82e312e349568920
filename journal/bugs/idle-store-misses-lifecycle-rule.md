# An idle cluster never notices a rule that expires its objects

Status: fixed. No release checked such rules.

## Found by

The independent, model-run test of the fix that refuses a bucket's replication and expiration rules.

## How it showed

A rule that expires every object after a day was added. The cluster stayed `healthy` for 150 s, and sent no request for the rules.

## Cause

The check ran only before a write or a deletion, and an expiration needs neither.

## Fix

Each store also checks on a timer, without writing. [The leader checks the archive's bucket](leader-misses-lifecycle-rule-of-archive.md).

## Tests

- `tests/storage/bucket/test_bucket_replication.py::test_store_that_writes_nothing_reports_a_new_expiration_rule`
- `tests/services/store/test_store_reports.py::test_idle_store_reports_a_new_expiration_rule`

## Cost

Two requests a minute from each store of an idle cluster.
