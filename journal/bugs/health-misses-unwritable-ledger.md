# Ledgers that cannot write are `healthy`

Status: open.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

With one such ledger, another member was reported as stoppable, and erasures got 503 after its stop. With two, every erasure and ingest got 503 while the health was `healthy`.

## Cause

The probe is an empty read, and no problem covers a commit that does not finish.

## Proposed fix

Fail the probe from a failed write until the next successful one, and report a stalled commit as `down`.

No fix was attempted, for lack of time.

## Tests

- `tests/services/store/test_unwritable_ledger.py::test_probe_fails_after_a_failed_write`
