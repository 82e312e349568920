# Predictor processes leave their counters in `/dev/shm`

Status: open.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

With `processes_per_node` above 1, a small file `expunge-predictor-metrics-*` stays after the stop, until the machine restarts. It holds no id or text, and the node's next start reuses it.

## Cause

The processes share their counters by the file's name, and nothing removes it.

## Proposed fix

Remove it when the last process has closed it. One process cannot do so alone, since its successor would then share no counters with the others.

No fix was attempted, for lack of time.

## Tests

- `tests/services/test_small_leaks.py::test_stopped_predictor_leaves_no_shared_memory_file`
