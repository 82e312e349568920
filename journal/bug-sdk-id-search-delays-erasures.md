# The search for damaged ids delays the submission of other erasures

With `user_id_type = "string"`, one client submits as few as 25 single erasures a second, so a wave of 50,000 calls can take over 15 minutes to reach the cluster. Send lists, or pass `verbatim_ids=True`.

Status: open.

## Found by

The independent test of the clients.

## How it showed

Concurrent `erase(wait="queued")` calls on one client ran at 190 a second with 300,000 records, at 80 with 3 million and at 55 with 12 million.
With `verbatim_ids=True`, they ran at 1,000 to 1,500 a second. The report counts none of this wait, because the cluster has not received the calls.

## Cause

Each reply waits up to 5 s for the search, which reads every segment once a group has 32 spellings in each shard. The call holds one of the
client's 128 slots of the route meanwhile, and its hedges repeat the search on the other gateways.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_client_scopes_and_limits.py::test_slow_id_search_does_not_keep_other_erasures_in_the_client
