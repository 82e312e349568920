# A lease above the deadline lets a cut-off predictor serve an erased user past it

Status: fixed.

## Found by

The independent, model-run test of serving.

## How it showed

With `lease_seconds = 45` and `deadline_seconds = 30`, both within their documented ranges, the nodes started without a warning. A node was cut off and one user erased. Its predictor used that user's
records for 43 s, which breaks P6.

## Cause

A lease that was granted just before an erasure arrived cannot be recalled, so it must end before that erasure's deadline. The check of that bound came with the long lease, and covered only that one.

## Fix

`check_leases` applies one bound to both: the lease plus 5% must fit in the deadline less the margin for a failover. Shortening the lease in silence was rejected, since the operator chose both values, and the smallest lease
of 0.5 s does not fit every deadline.

Two tests had used such a configuration to miss a deadline. They now make the ledger archive unavailable, which is the one case in which P6 lets an acknowledgment be late, and keep their assertions.

## Cost

A node with such a configuration refuses to start until one of the values is changed. With the default lease the deadline must be at least 7 s, and with the default deadline every lease is valid.

## Tests

- `tests/system/test_long_lease.py::test_cluster_refuses_a_lease_that_could_outlast_the_deadline`
