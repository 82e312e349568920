# A retired token keeps working on a worker

After `rotate-secrets retire`, a worker's predictor still accepted the old client tokens. A worker that had joined with the admin token kept reading records after that token was retired.

Status: fixed.

## Found by

The independent tests of the clients and of the security guards, both run by a model.

## How it showed

Ten seconds after the last restart of a rotation, the nodes answered the old `predict_token` and admin token with 401, and the worker with 200, for any
request whose head it had seen before. A worker that had joined with the retired admin token trained on 100 records that arrived afterwards.

## Cause

- The predictor's head cache skips authorization. A node's tokens are fixed for the life of the process, but a worker replaced its token digests every
  second and kept the cache.
- An admin got the relay token of the current `worker_token`, which does not depend on the admin token.

## Fix

A change of the digests clears the head cache. The relay token is derived from `worker_token` and from the token with which the worker joined.

Deriving it from the admin token alone was rejected, because retiring `worker_token` would then no longer end every worker. Refusing the admin token
would break `expunge worker` beside `expunge up`.

## Cost

A worker that joined with the admin token must be restarted during a rotation of that token.

## Tests

- `tests/system/test_worker_secrets.py::test_worker_refuses_a_retired_token_that_it_has_accepted_before`
- `tests/system/test_worker_secrets.py::test_worker_that_joined_with_the_admin_token_exits_after_a_retirement`
