# A test counted a ping that followed a handshake's timeout

Status: fixed.

## Found by

The developer of the certificate checks, in a run of the transport's tests on busy CPUs.

## How it showed

`test_peer_that_is_slow_to_finish_a_tls_handshake_gets_no_ping` recorded one ping.

## Cause

By reading: the tenth check of the peer, at 0.5 s, coincides with the handshake's timeout. If it runs between the timeout and the return of the call, it pings, as it should.

## Fix

The test counts only pings while the connection is open. It still fails if the client pings during a handshake, which was checked by removing that rule.

## Cost

None for the product.

## Tests

- `tests/transport/test_rpc.py::test_peer_that_is_slow_to_finish_a_tls_handshake_gets_no_ping`
