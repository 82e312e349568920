# Behind nginx, `predict` and `evaluate` could not reach a predictor

On a machine that reaches the cluster only through `deploy/nginx.conf`, `expunge predict` and `expunge evaluate` failed, and no setting helped.

Status: fixed.

## Found by

A lead about the commands behind nginx, reproduced on three nodes.

## How it showed

With `EXPUNGE_GATEWAY_URLS` set to the proxy, and only the proxy's certificate authority trusted, `predict` exited with 1 and named a node's own URL.

## Cause

A gateway lists the predictors by the nodes' addresses. The SDK has `predictor_urls` to replace that list, but the commands set it only from `cluster.json`.

## Fix

The commands read `EXPUNGE_PREDICTOR_URLS`. It applies only with `EXPUNGE_GATEWAY_URLS`, so it cannot redirect a command that has `--data-directory`.

## Cost

One more environment variable.

## Tests

- tests/deploy/test_nginx.py::test_commands_predict_through_the_proxy_without_access_to_the_nodes
