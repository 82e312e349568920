# A refused token can show as a lost connection

Status: fixed.

## Found by

The full test suite, once. It was a regression of the frame that names the server's host, and never released.

## Cause

The client wrote its token, the host and its call separately. If the server refused the token and closed before the second write, that caused a reset, and the third failed before the refusal was read.

## Fix

The token and the host go in one write. Several first calls at once can still lose the refusal, as in 0.8.0. Both errors count as an unavailable peer.

## Cost

None is known.

## Tests

- `tests/transport/test_rpc.py::test_refusal_is_read_if_the_server_closes_directly_after_the_first_write`
