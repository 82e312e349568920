# Behind nginx, `erase` times out while its erasure is queued

Behind `deploy/nginx.conf`, the SDK's `erase` raised `UnavailableError` if the erasure stayed queued for over 40 s. The erasure proceeded.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

On three healthy nodes with `min_slice_seconds = 55`, an erasure of 100 users failed after 40 s with "no gateway answered". nginx logged a timeout of
each gateway, and disabled it. Sent directly to a gateway, the same call returned after 55 s.

## Cause

The SDK sends `Prefer: respond-async, wait=10`, and `proxy_read_timeout` of `/v1/erasures` is 10 s too. So nginx abandons three attempts just before
their 202. The fourth is answered after over 40 s, which is the default `timeout_seconds` plus the long poll.

## Fix

`proxy_read_timeout` of `/v1/erasures` is 15 s.

## Cost

nginx passes an erasure from a gateway that froze with it to the next one after 15 s instead of 10. Operators must update their copy of the file.

## Tests

- tests/deploy/test_nginx_long_polls.py::test_erase_behind_nginx_outlasts_its_timeout_while_queued
