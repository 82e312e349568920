# Nodes and workers check the plug-in of the wrong ensemble

A cluster did not start without the plug-in of its deleted founding ensemble. A worker without a later ensemble's plug-in joined, and then failed its jobs or held the ensemble in `loading` without a cause.

Status: fixed.

## Found by

It was a known issue of 0.3.0. The independent test of models, ensembles and workers, run by a model, confirmed it and found the failing jobs.

## How it showed

After `default` was replaced, deleted and uninstalled, `expunge up` exited with "cannot be imported". A worker with version "1" of a promoted version "2" stayed, and a wave
took 5.5 to 7.5 s instead of 2.1 s, with `jobs_failing`.

## Cause

Supervisors, trainers and predictors loaded the model of the configuration file at their start, and checked no other.

## Fix

- A process loads the founding model at its start only if it can.
- A worker gets the catalog when it joins, and checks every ensemble. If a later job needs a model that it lacks, it exits. Its predictors report the cause to the status
  instead, because creating an ensemble must not end them.
- A node of an existing cluster starts without the plug-in, asks the leader, and stops if the founding ensemble is promoted. A node with an empty disk takes the model's version,
  which is part of the cluster's identity, from its peers.

Never refusing a start was rejected, because a forgotten `PYTHONPATH` would give a running cluster that answers nothing. The store's copy of the catalog cannot decide, because a new node has none.

## Cost

The refusal of a node now comes after its processes have started. If no leader answers within 30 s, the node keeps running, and the status names it.
Two regressions followed from that, and were fixed: [a refused node had joined](nodes-refused-node-blocks-purges.md),
and [backups failed](nodes-wrong-plug-in-fails-backups.md).
A worker's start checks each plug-in ensemble, which takes a few seconds each.

## Tests

- `tests/system/test_plug_in_versions.py::test_cluster_starts_without_the_plug_in_of_a_deleted_ensemble`
- `tests/system/test_plug_in_versions.py::test_empty_node_joins_with_another_version_of_a_deleted_plug_in`
- `tests/system/test_plug_in_versions.py::test_start_is_refused_without_the_promoted_plug_in_in_its_version`
- `tests/system/test_plug_in_versions.py::test_worker_needs_the_plug_ins_of_the_current_ensembles`
- `tests/system/test_plug_in_versions.py::test_worker_needs_no_plug_in_of_a_deleted_ensemble`
- `tests/system/test_plug_in_versions.py::test_running_worker_exits_at_a_job_whose_plug_in_it_lacks`
- `tests/system/test_plug_in_versions.py::test_status_names_the_running_worker_whose_predictor_lacks_a_plug_in`

I did not run `expunge node --restore` or `--compile-only` without the plug-in. The restore itself is [another bug](backup-restore-needs-deleted-plug-in.md).
