# nginx keeps trying a silent node

With `max_fails=0`, a third of the requests through nginx wait 1 s while one of three nodes is frozen.

Status: fixed.

## Found by

The independent test of [the first fix for nginx](nginx-frozen-node-and-503.md), which caused it. No release had it.

## How it showed

One sequential client fell from 38 to 3 predictions a second. I had expected `least_conn` to hide the cost, which it does only under concurrent load.

## Cause

`max_fails=0` stops a 503 from marking a server as down, but also a timeout.

## Fix

Each server has a normal entry, and a backup entry with `max_fails=0` that serves while all normal ones are marked as down. Repeating a 503 through
`error_page` was rejected, because that attempt may select the same server again.

The backups alone gave a refused request 502, because nginx had tries left and no server. A limit of three tries returns the last 503.

## Cost

The file lists each server twice, and a request is tried on three servers at most.

## Tests

tests/deploy/test_nginx.py::test_frozen_gateway_is_not_tried_again_within_its_fail_timeout counts the timeouts, and fails with `max_fails=0` alone.
