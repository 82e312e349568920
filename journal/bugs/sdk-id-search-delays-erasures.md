# The search for damaged ids delayed the submission of other erasures

With `user_id_type = "string"`, one client submitted as few as 25 single erasures a second, so a wave of 50,000 calls could take over 15 minutes to reach the cluster.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Concurrent `erase(wait="queued")` calls on one client ran at 190 a second with 300,000 records, at 80 with 3 million and at 55 with 12 million.
With `verbatim_ids=True`, they ran at 1,000 to 1,500 a second. The report counts none of this wait, because the cluster has not received the calls.

## Cause

Each reply waited up to 5 s for the search, which reads every segment once a group has 32 spellings in each shard. The call held one of the
client's 128 slots of the route meanwhile, and its hedges repeated the search on the other gateways.

## Fix

The SDK submits with `Expunge-Defer-Id-Search`, and the gateway answers without the search. If the answer says that one applies, the SDK repeats the request, which
is the same erasure, in a queue of its own and without hedges. Skipping the search under load was rejected, because the call would then succeed while records remain.

## Cost

One more request for each erasure that needs a search, and one optional header. A call still returns only after its search, so a caller that limits its own concurrency,
or that uses HTTP without the header, should send lists.

## Tests

- tests/system/test_client_scopes_and_limits.py::test_slow_id_search_does_not_keep_other_erasures_in_the_client
