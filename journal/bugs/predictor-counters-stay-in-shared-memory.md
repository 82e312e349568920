# Predictor processes leave their counters in `/dev/shm`

Status: fixed.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

With `processes_per_node` above 1, a small file `expunge-predictor-metrics-*` stays after the stop, until the machine restarts. It holds no id or text, and the node's next start reuses it.

## Cause

The processes share their counters by the file's name, and nothing removes it.

## Fix

One process cannot remove the file alone, since its successor would then share no counters with the others. So each holds a shared `flock` on it. At its start and its stop, a process removes every such file of its
user that nobody has locked. The kernel releases the lock of a killed process, so its file lasts only until the next start or stop of such a predictor on that machine.

Removal by the supervisor was rejected: nodes and workers have different ones, and either can be killed.

## Cost

One listing of `/dev/shm` at a start and at a stop.

## Tests

- `tests/services/test_small_leaks.py::test_stopped_predictor_leaves_no_shared_memory_file`
- `tests/services/test_small_leaks.py::test_successor_of_a_stopped_process_shares_the_counters_of_the_others`
- `tests/services/test_small_leaks.py::test_table_of_a_killed_process_is_removed_at_the_next_start`
