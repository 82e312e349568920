# Behind nginx, a queued erasure of many string ids times out

With `user_id_type = "string"` behind `deploy/nginx.conf`, the SDK's `erase` raises `UnavailableError` if the erasure stays queued and the search for damaged ids takes over 5 s, as for 100,000 ids. The erasure proceeds. Pass `verbatim_ids=True`.

Status: open.

## Found by

The independent test of the clients.

## How it showed

With `min_slice_seconds = 55`, an erasure of 100,000 ids failed after 40 s on three healthy nodes. One of 50,000 ids succeeded.

## Cause

The gateway starts the search after the long poll of 10 s, and the search may take 25 s. nginx abandons the attempt after 15 s.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_erasure_reply_timeout.py::test_queued_erasure_with_a_slow_id_search_is_answered_before_the_proxy_times_out
