# A worker cannot renew its certificate after a change of authority or gateway

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of the fix that gives each token of workers its own authority.

## How it showed

After a documented change of the cluster's authority, or the removal of the node whose gateway the worker was given, a rotation of `worker_token` left the worker with a revoked certificate.
It stayed listed, and no client could verify it.

## Cause

The renewal used the gateway URLs and the `ca_file` of the worker's start. Everything else in a worker follows the nodes and their authorities.

## Fix

The renewal uses the current nodes' gateways, and the authorities that the worker copies from them.

## Cost

None is known.

## Tests

- `tests/system/test_worker_secrets.py::test_retiring_a_token_revokes_its_certificates_and_the_worker_renews_its_own` now invalidates the file of the start.
