# A stalled gRPC client stops every other client's calls

Status: open within one connection, and beside an overload. No release had it.

## Found by

The independent, model-run test of [the bound on a predictor's memory](memory-has-no-bound.md).

## How it showed

A client with 16 connections was frozen while it sent messages of 1 MB. Then 10 of 10 calls of another client timed out.
The developer found a second case: 8,192 calls without a message made the predictor refuse all others, and its probes.

## Cause

A call held one of the process's 64 read slots, and one of its 8,192 open calls, while it waited up to 30 s for its client.

## Fix

- No call waits for another connection. A connection may always read one message, and up to four while the process reads fewer than 48.
- gRPC's core reports neither the size of a message nor the progress of its read. So above 48 reads, the predictor polls its resident memory. Once that has grown by 256 MiB plus 64 KiB for each open call, it refuses all but the oldest 24 and the newest 24 reads.
  With messages of 16 MiB, the bound on messages is 1 GiB, as before.
- At the limit of open calls, a new one evicts the oldest that has no message yet.
- `ServerLive` and `ServerReady` read no message, and no limit applies to them. So a client without a token holds nothing.

| Case, one run each | Before | After |
|---|---|---|
| Calls that succeed beside the frozen client | 0 of 10 | 94 of 94 |
| Calls and probes that succeed beside 10,500 calls without a message, on 1,500 connections | 0 of 15 | 180 of 180 |
| Peak memory, 800 calls of 4 MB on 800 connections | 1,307 MiB | 1,213 MiB |
| Peak memory, 300 calls of 15 MB on 300 connections | 1,593 MiB | 1,495 MiB |

With 64 in place of 48, the peaks were 1,391 and 1,847 MiB. Without the 64 KiB, the stalled calls' own overhead counted as growth, and one of 78 calls of another client was refused.

The first version kept the newest 48. The independent, model-run test of it had 100 clients that sent 12 MB over a link of 100 MB/s and retried after 1 s. Each retry evicted a read that was nearly complete,
so no call succeeded for 40 s. The oldest reads now always finish: 84 calls succeed in that test, against 221 when reads queued.

Rejected, without a trial:

- Releasing the slot after 50 ms while the read continues. Memory would have no bound across connections, and 8,192 stalled reads would still delay a call by 6 s.
- Evicting the oldest read by count alone. A hundred clients on a slow link would evict each other's messages, although those take little memory.

## Cost

A small call takes 450 to 520 µs of CPU time, against 420 to 510 µs before. The bound is polled every 10 ms, so a busy event loop can exceed it briefly.
Other growth of the process counts too, such as a new model. A read that 48 newer ones have joined is then refused, where it used to queue.

Calls still share the four reads of their own connection. That matters behind a proxy that streams several clients' messages over one connection.

## Stalled calls beside an overload

The independent, model-run test of the second version added 24 calls without a message to those 100 clients, which now retried after 0.1 s. The stalled calls are the oldest reads, so no large call succeeded for 22 s,
against 25 to 37 without them. Small calls were not affected, nor were large ones with retries after 1 s.

An attempt protected a read only for its first 5 s. It evicted the stalled calls, but also every message that takes longer: without any stalled call, 0 of 464 calls succeeded, against 37 of 603.
gRPC's core reports no progress of a read, so a stalled one looks like a slow one until its timeout.

## Tests

- `tests/services/test_grpc_limits.py`
- `test_stalled_calls_delay_no_other_call_of_their_connection` and `test_stalled_call_does_not_cost_the_oldest_other_read_its_protection` there are expected to fail.
