# A worker serves without TLS beyond loopback

In a loopback cluster without TLS, `expunge worker --host` accepted any address without `allow_plaintext`. Clients then sent tokens and texts there unencrypted.

Status: fixed.

## Found by

The independent test of the security guards, run by a model.

## How it showed

`GET /v1/predictors` listed the worker's `http` URL, which answered 200. `expunge node` refused the same host.

## Cause

Only the hosts of the configuration file were checked.

## Fix

The enrollment carries `allow_plaintext`, and the worker applies the nodes' check to its host.

## Cost

Such a worker now needs TLS or `allow_plaintext` in the cluster's configuration.

## Tests

`tests/system/test_worker_secrets.py::test_worker_needs_allow_plaintext_for_the_same_hosts_as_a_node`
