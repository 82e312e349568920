# Queued status requests overload each new leader

After a long stall of etcd, the status requests that had queued at the gateways all reached the new leader at once, which could make it lose
the leadership again.

Status: fixed.

## Found by

Fault tests during development after 0.3.0.

## How it showed

It was reported as elections without an end. That was not reproduced with real processes for this fix. In one process, 500 waiting requests
made 500 calls to the new leader.

## Cause

A status visits every shard, and the leader computed one for each request within one iteration of its event loop, which delays its
heartbeats.

## Fix

Concurrent requests share one call at the gateway, and one status at the leader. A request joins only a read that has not yet observed any
state, so no status is older than its request. A cache was rejected for that reason. The leader spaces its statuses so that they take about
a tenth of its time.

## Cost

Consecutive status requests at one gateway are 50 ms apart. With many shards, the leader adds up to 0.5 s.

## Tests

- tests/services/test_shared_status.py::test_status_requests_of_an_outage_share_few_calls_and_none_gets_an_earlier_status
- tests/services/test_shared_status.py::test_concurrent_status_requests_share_one_status_and_none_gets_an_earlier_one

Both failed without the fix.
