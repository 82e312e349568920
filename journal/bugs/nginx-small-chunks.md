# A body in small chunks takes nginx quadratic time

Status: fixed.

## Found by

The independent, model-run test of the fixes.

## How it showed

An upload of 80 MiB in chunks of 200 bytes took nginx 1.22.1 two minutes, and needed no valid token. Predictions through the same worker took up to 14.6 s.

## Cause

nginx keeps one buffer descriptor for each chunk of over 128 bytes, and by the timings walks all of them at each read. `deploy/nginx.conf` keeps the whole body in memory, so the list never shrank.

## Fix

A chunked request first passes through a location that streams it to the same server, on a loopback port. Each read of up to 256 KiB leaves as one chunk. The second pass buffers and repeats it like any other request.

| Option | CPU time for 80 MiB | Verdict |
|---|---|---|
| Unchanged | 14 s for 32 MiB | |
| 411 for chunked bodies | Not run | Clients that stream their JSON would fail. |
| Streaming to the gateway | Not run | nginx could no longer repeat the request. |
| A buffer of 1 MiB, and the rest in the tmpfs | 0.4 s | Every large body would fill `/run`, or reach a disk where that is no tmpfs. |
| A second pass through a Unix socket | 1.3 s, with reads of 1 MiB | A killed nginx leaves the socket's file, which blocks its next start. |
| **A second pass through a loopback port** | As with the socket | Chosen. |

## Cost

nginx needs port 8699 on loopback, and two more connections for each chunked request. A local process can call that port, with a token, and name any client address for the log.
A client that sends its chunks one by one, slower than nginx reads, still makes the list long. Reads then merge as they slow down, so other requests wait for one walk at most.

## Tests

In `tests/deploy/test_nginx_chunked_bodies.py`:

- `test_small_chunks_take_no_quadratic_cpu_time`
- `test_chunked_request_is_repeated_with_its_query_and_its_client_address`
- `test_body_whose_framing_fills_the_buffer_overflows_into_the_tmpfs` now sends to the loopback port, because the first pass drops a chunk's extension. Its former request must now reach no file at all.
