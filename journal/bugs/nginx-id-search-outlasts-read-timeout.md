# Behind nginx, a queued erasure of many string ids timed out

With `user_id_type = "string"` behind `deploy/nginx.conf`, the SDK's `erase` raised `UnavailableError` if the erasure stayed queued and the search for damaged ids took over 5 s, as for 100,000 ids. The erasure proceeded. No release has this bug.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

With `min_slice_seconds = 55`, an erasure of 100,000 ids failed after 40 s on three healthy nodes. One of 50,000 ids succeeded.

## Cause

The gateway started the search after the long poll of 10 s, and [its new timeout](ids-damaged-spelling-search-is-partial.md) was up to 25 s. nginx abandons the attempt after 15 s.

## Fix

With `respond-async`, the search ends 14 s after the request. The SDK [searches in a second request](sdk-id-search-delays-erasures.md), which has no long poll.

## Cost

After a long poll of 10 s, an HTTP caller's search has 4 s.

## Tests

- tests/system/test_erasure_reply_timeout.py::test_queued_erasure_with_a_slow_id_search_is_answered_before_the_proxy_times_out
