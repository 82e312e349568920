# A preview or an old version is read in the wrong ensemble

A preview during a promotion says `no_match` or doubles counts. After a promotion, an old version is listed without voters.

Status: fixed.

## Found by

The independent tests of the clients and of the models.

## How it showed

Of 300 users with 3 records each, 61 had no match and 74 had 6 records. `GET /v1/versions/N` answered 200 with no voters for a version that
16 shards had answered.

## Cause

The SDK splits a preview by shard index, and each part read whichever ensemble was promoted by then. The version route resolved the name in
the current catalog.

## Fix

Each part of a preview states its ensemble's id, and the SDK repeats the preview in one part if they differ. If the ensemble is deleted
during a read, the gateway answers 503 and the SDK retries; no test covers that race. Splitting by a hash of the user was rejected, because
every gateway would read every shard.

The leader stores the names and the promoted ensemble of each replaced catalog for 100,000 versions. Earlier releases left no such record,
and a restore may lose it. For those versions the route answers only for an ensemble that voted and still exists, without a name only if no
other voted, and otherwise gives 404.

## Cost

One small key in the control state for each change of the catalog.

## Tests

- tests/client/test_ensemble_changes.py::test_preview_is_repeated_if_its_parts_have_read_different_ensembles
- tests/system/test_ensemble_replies.py::test_old_version_is_described_with_its_own_ensembles
