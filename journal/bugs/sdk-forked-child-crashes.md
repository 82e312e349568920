# A forked child dies of SIGSEGV at exit

If a process forked after its `Client` had sent a request, a child that sent none crashed when it exited.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

10 of 10 children that called `sys.exit(0)` ended with SIGSEGV.

## Cause

uvloop resolves every address, even a numeric one, in libuv's thread pool. The pool's exit handler joins its threads, which a child does not
have.

## Fix

The client's loop resolves a numeric address directly, and a host name in a daemon thread, so the pool never starts.

asyncio's own loop was rejected. It resolves in a `ThreadPoolExecutor`, which refuses work once the main thread has ended, so other threads
could no longer reach a host name.

## Cost

One short-lived thread for each lookup of a host name, which aiohttp caches for 10 s.

## Tests

- tests/client/test_forked_child.py::test_forked_child_without_a_request_exits_normally

It failed without the fix, with exit status -11. The original script passes.
