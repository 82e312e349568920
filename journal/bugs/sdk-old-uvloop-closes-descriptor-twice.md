# With an old uvloop, the SDK could close another file's descriptor

**Found by** CI, once: the demo with the lowest allowed dependencies aborted in libuv's `uv__io_poll`, whose epoll descriptor was invalid.

**Cause.** A hedged request cancels the attempts that have lost. If that interrupts `create_connection`, uvloop before 0.23 closes the descriptor, and the socket object later closes the same number again, which may by then be
another file's. I reproduced the double close with 0.21.0 and 0.22.1, and not with 0.23.0 or 0.24.0. The abort itself did not repeat, so that it had this cause is an inference.

**Fix.** The package requires uvloop 0.23. The lock file already had 0.24.

**Cost.** The package cannot be installed beside an older uvloop.

**Test.** `tests/client/test_cancelled_connections.py`, which fails with the two older releases.
