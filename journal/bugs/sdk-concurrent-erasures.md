# Thousands of concurrent `erase` calls deliver no erasure

`asyncio.gather` of 15,000 `erase` calls on one client made every call time out, and the cluster received none.

Status: fixed.

## Found by

The independent stress test.

## How it showed

All 15,000 calls raised `UnavailableError` after about 50 s, against an idle cluster. With a semaphore of 200, all were acknowledged.

## Cause

Connections had no limit, and each call was hedged twice. The event loop was too busy to use a connection within the connect timeout, and
the retries sustained that.

## Fix

A client runs 128 calls to each gateway route at once, and 128 long polls. Other calls queue. Their time in the queue counts only while no
call gets a reply or a 429, so a long queue times nothing out, and a dead cluster fails the whole queue within about two timeouts. While all
long polls are in use, `erase` submits without one, and polls at intervals of up to 2 s.

One connection limit was rejected: the long polls of a wave, or ingests under back-pressure, would delay a new erasure.

The first fix left predictions out. A trial then showed that 14,999 of 15,000 concurrent ones failed in the same way. Now 256 run at once,
and all 15,000 were answered in 11 s. The timeout of a prediction includes its time in the queue.

## Cost

Beyond 128 waiting erasures, a client learns of a new state up to 2 s later, or more if its polls queue.

## Tests

- tests/client/test_concurrent_calls.py::test_waiting_erasures_use_bounded_connections_and_do_not_block_a_later_one
- tests/client/test_concurrent_calls.py::test_concurrent_predictions_use_bounded_connections_and_keep_their_timeouts

Both failed without the fix, with 600 open requests. The file's other two tests cover the queue's timeout. In the original script, all
15,000 are now acknowledged, in 146 s on a saturated machine.
