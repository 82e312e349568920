# nginx writes an oversized chunked body to disk

Status: open.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

Before its 413, nginx wrote 268 MB of message text to an unlinked file in `client_body_temp_path`.

The same test saw three smaller leaks once, which have no test. An item's `reason` quotes an unknown key, which can be an id. The predict-only token that is derived from a token with the monitor scope reads `/metrics`. With two predictor processes, counters stay in `/dev/shm` after the stop.

## Cause

`deploy/nginx.conf` makes the buffer as large as the limit, but the buffer also holds the chunks' framing.

## Proposed fix

A margin in the buffer, and `client_body_temp_path` on a tmpfs.

No fix was attempted, for lack of time.

## Tests

- `tests/deploy/test_nginx_chunked_bodies.py::test_oversized_chunked_body_reaches_no_temporary_file`
