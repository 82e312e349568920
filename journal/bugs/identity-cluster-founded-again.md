# A cluster that was founded again with the same secrets served a purged user

A worker kept the old cluster's model and served it under the new cluster's lease. A restore of a backup from before a change of the id rules applied erasures that matched nothing.

Status: fixed.

## Found by

The independent test of the serving protocol, and the one that followed up unexplained alarms.

## How it showed

Once the new cluster had reached the worker's version, the worker answered it with the erased user's score, and a node with another. After
the restore, the user's record and old score were back, and the erasure read `purged`.

## Cause

Nothing identified a cluster's history to a predictor, which compared only version numbers. Only the configured archive's id rules were
compared, and only by a controller.

## Fix

The first leader writes a random id to the metadata store. It reaches the grantors with the leader's updates, and predictors with each
lease reply. A worker's predictor ignores a reply with another id than its first, and stops. The worker starts a new one, without models.

I rejected putting the id into the relay token, or having the relay read it. A store would then need the metadata store before it could
serve a worker, and a restore that replaces the metadata store would end every worker.

The search for archives, which starts and restores share, now compares the id rules of every archive that has entries. It also looks
for archives of the same location under another shard layout, which had the same effect. Either counts as an unreadable archive.

## Cost

Ten bytes in each lease reply. A worker's predictors restart once after a restore that has replaced the metadata store.

## Tests

- tests/system/test_cluster_identity.py::test_worker_serves_no_model_of_a_cluster_that_was_founded_again
- tests/identity/test_restores.py::test_backup_is_refused_after_its_cluster_was_founded_again_with_other_values
