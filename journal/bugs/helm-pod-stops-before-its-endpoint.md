# A pod closes its ports before the Service has removed it

Status: fixed.

## Found by

The model-run comparison of 0.8.0 with the sources of its outside services.

## How it showed

By reading only. Kubernetes sends SIGTERM while it removes the endpoint, and a node closes its ports 0.25 s later. A client of the Service that connects in between is refused. The SDK does not use the Service.

## Cause

The chart had no `preStop` hook.

## Fix

The hook sleeps for 5 s, and the grace period is as much longer. A longer `drain_seconds` was rejected, because the chart's configuration is a text that the user replaces.

## Cost

Each pod stops 5 s later.

## Tests

`tests/deploy/test_helm_chart.py::test_pod_serves_until_the_service_has_removed_it` checks the rendered chart. No kubelet has run it.
