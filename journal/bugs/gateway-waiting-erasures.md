# Waiting erasures fill a gateway, even after their clients have left

A wave of single erasures could take every descriptor of a gateway, which then could not reach a new leader. If the callers timed out and
repeated, it refused every erasure and lookup.

Status: fixed.

## Found by

The independent stress test.

## How it showed

Under `ulimit -n 1024`, 3,413 of 6,000 callers had no answer after three deadlines and a restart of the controllers. In another run, a
gateway without any client answered 429 "100000 requests are waiting", and held 1.7 GB.

## Cause

The limit of waiting requests was above the limit of descriptors, and nothing was reserved for internal calls. Nothing ended a wait when its
connection closed.

## Fix

- A wait ends when its client disconnects. The erasure is durable by then, and continues. Cancelling the whole handler was rejected, because
  it could stop a request before its submission.
- A quarter of the descriptors, up to 2,048, is never given to clients.
- Two thirds of the connections may wait. Beyond that, a plain erasure gets 429 and is not applied, one with `respond-async` is accepted
  without a wait, and a lookup gets 429 only if it would have to wait.
- While over a quarter of the connections are open, each new response closes its connection, so that refused callers hold none.

A client that vanishes without closing its connection, or pipelines another request, keeps its waiter until the erasure is acknowledged.

## Cost

One more task for each waiting request. With 65,536 descriptors, 42,325 requests may wait at one gateway.

## Tests

- tests/system/test_gateway_connection_limits.py::test_waiting_erasures_leave_descriptors_free_and_end_with_their_connections

It failed without the fix. Both original scripts pass. Under `ulimit -n 1024`, all 6,000 erasures were acknowledged, the slowest 114 s after
its first attempt, including any retries after 429. The deadline there is 60 s, and counts from the accepted request.
