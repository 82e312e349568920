# An error in the load of a later version ended the predictor

With an ensemble that is not fused, a disk read error or a lack of file descriptors made predictors crash in a loop.

Status: fixed.

## Found by

The independent review of the code, and the independent stress test.

## How it showed

An unreadable shard directory on one node restarted its predictor four times in 25 s. Under `ulimit -n 1024`, an
unpromoted ensemble of 1,024 shards failed 45 of 60 predictions of the promoted one.

## Cause

The loader caught only the project's own errors, so an `OSError` ended the process. It also bypassed the read from
another node. Each shared model holds up to two descriptors, and only the founding ensemble was checked against the
limit.

## Fix

Any exception of a load is a failed attempt, which is retried. A local read error falls back to another node's copy.
Models are shared only while descriptors remain beyond those reserved for connections. A further model is a private
mapping, which holds no descriptor.

Refusing an ensemble that exceeds the limit was rejected: the worst case is twice the usual need, so ensembles that work
today would stop loading.

## Cost

Under a hard limit below about 17,000, the predictors of a machine may each hold their own copy of a later ensemble's
models.

## Tests

- `tests/services/test_predictor_isolation.py::test_unexpected_error_in_a_load_is_retried_while_the_applied_version_is_served`
- `tests/services/test_predictor_isolation.py::test_models_take_only_the_descriptors_that_the_connections_leave`
- `tests/services/test_predictor_isolation.py::test_model_is_read_from_a_peer_after_a_local_read_error`
