# The fault harness plants no bug in a worker

With `--planted-bug`, a worker ran the unchanged code. So the harness could not show that it finds a bug of a worker's trainer or predictor.

Status: fixed.

## Found by

The attempt to put [the trainers' deadlock](trainers-deadlock-after-corrections.md) back as a planted bug.

## How it showed

The scenario `corrected_wave` kept every promise with `read_under_shared_lock`. Earlier attempts took that for a rare race, and added shards
and a worker, so that every read is remote. A log in the planted function then showed calls from every node, and none from the worker.

## Cause

The hooks were installed in processes started as `expunge.services.main`. `expunge worker` forks its processes instead.

## Fix

The worker's supervisor installs the planted bug, and its processes inherit it. Crash points and the error switch stay on the nodes:
they are addressed by a node's name, and existing seeds must hit the same processes.

## Cost

None.

## Tests

`tests/faults/test_planted_bugs.py::test_planted_bug_reaches_the_processes_of_a_cluster`. By hand, `python -m faults --fault-count 0 --scenario corrected_wave
--planted-bug read_under_shared_lock` reports P7: the wave stays `queued` until the nodes' trainers are thawed.
