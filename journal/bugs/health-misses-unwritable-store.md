# Stores that cannot write are `healthy`

Status: fixed.

## Found by

The developer of [the same fix for the ledger](health-misses-unwritable-ledger.md), who repeated its fault on the stores of real nodes.

## How it showed

With a file size limit of 0 on two stores of three, every ingest got 503 while the health was `healthy`.

## Cause

A store reported only missing copies and a lack of space. A failed ingest commits nothing, so no copy was missing.

## Fix

A store reports a failed write until a later one succeeds, or for a minute. That raises `disk_failing`, and blocks the stop of other nodes. It is `degraded`,
like `disk_full`, because predictions and the enforcement of erasures continue.

Failing the peers' probes instead was rejected: the others would take over its copies and stop reading those that it has.

## Cost

After one failed write, other nodes may not stop until a write succeeds, or for a minute.

## Tests

- `tests/services/store/test_unwritable_store.py`
- `tests/control/status/test_false_health.py::test_no_other_node_may_stop_while_a_store_cannot_write_or_awaits_a_copy`
