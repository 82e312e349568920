# Repeated pauses during an outage of the archive shorten leases

Status: open.

## Found by

The independent, model-run review of the changed fault tests. The case had been replaced with an easier one when it began to fail.

## How it showed

With 2 s of running time between pauses of 4 s, and no successful check of the claims, leases were shortened by 1.5, 7.5 and 13.5 s from the fourth pause on.

## Cause

Each pause above 3 s restarts the timeout of the check, so the timeout never ends and the unchecked time adds up.

## Why it is open

Restarting the timeout only after a pause above the allowance [was tried](serving-short-pauses-stop-leases.md), and let a replaced original serve an erased user. The outage is the lesser fault.

## Tests

- `tests/services/test_pauses.py::test_repeated_pauses_without_any_check_shorten_no_lease`, of which one case is expected to fail
