# nginx writes an oversized chunked body to disk

**Found by** the independent, model-run test of guards and alarms.

**How it showed.** Before its 413, nginx wrote 268 MB of message text to an unlinked file in `client_body_temp_path`.

**Cause.** `deploy/nginx.conf` made the buffer as large as the limit, but the buffer also holds the chunks' framing, which the limit does not count.

**Fix.** The buffer has a margin of a sixteenth. No margin is enough for tiny chunks or long chunk extensions, so `client_body_temp_path` is also on `/run`, a tmpfs. Refusing chunked bodies would have broken streaming clients.

**Cost.** Up to 16 MiB more for each large request. Where `/run` is no tmpfs, as in some containers, the operator must mount one.

**Tests.** Both of `tests/deploy/test_nginx_chunked_bodies.py`, which fail without the fix.
