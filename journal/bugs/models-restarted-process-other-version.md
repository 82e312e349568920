# A restarted process uses another version of the founding plug-in

After a newer version of the founding ensemble's plug-in was installed, a predictor or trainer that restarted used it with the old weights. One version then gave opposite labels, and audits failed.

Status: fixed.

## Found by

The independent test of models, ensembles and workers, run by a model.

## How it showed

At one version, two predictors gave the labels [1, 0] and the restarted one [0, 1]. Retrains published weights of both plug-in versions, and the cluster was `healthy`.

## Cause

The founding ensemble's `model_version` is empty, because the cluster's identity holds it, and an empty version skipped the comparison. Only the supervisor compared it, once.

The same gap existed in the gateway's backup, and for a founding ensemble that is rebuilt under a new id. The reducer compared no ensemble's version.

## Fix

`load_ensemble_model` requires the cluster's identity, and every process loads models through it. A trainer with another version fails the ensemble's jobs, and a
predictor does not load the ensemble. The status names the machine and both versions.

Exiting instead was rejected: the process would restart in a loop, show no cause in the status, and stop the ensembles that it can load.

## Cost

Such a process does no work for that ensemble until the old version is installed again and the node restarts. The manual now says to install a new version under another module name.

## Tests

`tests/system/test_plug_in_versions.py::test_restarted_process_uses_no_other_version_of_the_founding_plug_in`. The reducer, the backup and the rebuilt ensemble have no test of their own.
