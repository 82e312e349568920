# A worker receives the admin token or a node's private key

The SDK sent its own token, often the admin token, to the predictors of workers. With one PEM bundle as key, certificate and CA file, every worker received the node's private key.

Status: fixed.

## Found by

The independent test of the security guards, run by a model.

## How it showed

After 20 predictions with the admin token, that token was in the memory of a worker that had been given only `worker_token`. With a bundle, the
worker's `ca.pem` held the node's key.

## Cause

The SDK had one `Authorization` header for all URLs, and discovery adds the workers' URLs. The enrollment held the whole text of `ca_file`.

## Fix

The SDK sends its token only to the predictors that a gateway lists as nodes. Every other one gets an HMAC of it, which predictors accept without the admin
scope and gateways refuse. That includes fixed `predictor_urls`, because a load balancer may forward to a worker. The derived token is retired with its source.
The enrollment holds only the certificate blocks of `ca_file`.

| Rejected | Why |
|---|---|
| Hide the workers from an admin's client | `predict_token` would still reach them, and an admin's load would miss them. |
| Let workers refuse the admin token | They have received it by then. |
| Repeat with the client's own token after a 401 | Any worker could ask for it that way. |
| `SSLContext.get_ca_certs` | It omits a self-signed certificate without the CA flag. |

A program without the SDK that calls a worker's URL still gives that worker whatever token it sends. No server can prevent that, and the manual says to use `predict_token`.

## Cost

This release's SDK with fixed `predictor_urls` gets 401 from a cluster of 0.3.0, as it does from that release's workers. A node's predictor computes one SHA-256
for each request head that is not cached. I did not measure it.

## Tests

- `tests/system/test_worker_secrets.py::test_token_that_a_worker_gets_from_the_sdk_only_predicts`
- `tests/system/test_worker_secrets.py::test_worker_gets_no_private_key_from_a_pem_bundle`
