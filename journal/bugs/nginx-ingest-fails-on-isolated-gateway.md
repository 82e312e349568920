# Behind nginx, every third ingest gets 503 while one node is cut off

If nginx reached a gateway that was cut off from the leader, it returned that gateway's 503 for `POST /v1/records`, and tried no other node.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

With one of three nodes cut off, every third ingest got 503 after 10 s. With the fix, all got 200, the slowest after 4.7 s.

## Cause

The fix for [an ingest without a leader](nginx-ingest-hides-leader-loss.md) limited nginx's retries to 9 s, and a gateway waits 10 s for a leader.

## Fix

The limit is gone. nginx sends `Expunge-Probe-Leader`, and the gateway then probes the leader for up to 4 s before it queues the ingest.
Without any leader, four concurrent 5 MB ingests got their 503 after 13 to 14 s. None failed during a 6 s stall of etcd or the kill of the leader's node.

Rejected: allowing two tries of 10 s. An ingest also waits for those queued before it, so the SDK could again time out before the 503.

## Cost

An ingest through nginx takes one more round trip to the leader. With one gateway down, it waits 8 s for a new leader, not 10 s.

## Tests

- `tests/deploy/test_nginx_ingest_isolated_gateway.py`
