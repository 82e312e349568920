# A slow prediction request gets 503 under frequent erasures

A request that still runs about 3 s after an erasure starts again on the new version, and gets 503 the third time. It takes a slow model
and many inputs, or a short `lease_seconds`. Smaller requests succeed.

Status: open, except for a plug-in that is called once for each voter while few records arrive.

## Found by

A comparison of the guarantees with those of 0.3.0, which do not list this 503.

## How it showed

A plug-in took 10 s for 1,024 inputs. With an erasure 1 s after each acknowledgment, that request got 503 after 14 s. Without erasures it got 200.

## Cause

An acknowledgment waits until no result of an older version can be sent (P2), and all scores of a reply come from one version (P3). So
[the predictor discards the request's work](serving-long-request-ends-lease.md) before it would lose its lease. It discarded all of it, although an erasure changes one voter.

## What is fixed

The plug-in's process keeps each voter's logits for each chunk of a long request. A restart repeats the same chunks on the new version, and calls only the voters that have changed.
The key is the voter's model, not its shard, so no logit of a replaced voter is used (P2), and the reply has the bits of a new request (P3).
An attempt that reaches a new chunk does not count toward the limit, which still ends a request that makes no progress.

One node with 16 shards, a plug-in that takes 10 s for 1,024 inputs, and an erasure 1 s after each acknowledgment:

| | Without erasures | With erasures, three requests | Acknowledgments meanwhile |
|---|---|---|---|
| Before | 200 after 10.8 to 11.2 s | 503 after 12.6 to 13.5 s | 3.4 to 3.7 s |
| After | 200 after 10.8 s | 200 after 11.6 to 11.8 s | 1.6 to 3.7 s |

## Why the rest remains

With a sum of weights, every score depends on the erased shard, so no work of the old version is valid in the new one. A request that needs T seconds then needs T seconds on one version. Either it
is answered after the acknowledgment, which breaks P2, or the acknowledgment waits T seconds, which any client could then cause, or the request fails while erasures are more frequent than that.

A model that scores all voters in one call (`compute_stacked_logits`, `compute_voter_logits`) keeps nothing either. Its shared work, such as an encoder's, would be repeated for one voter, and no check
shows that a voter's bits are independent of the others in the call. With `voters_per_prediction`, a fence changes which inputs each voter gets.

The independent, model-run test of this fix got 503 in 5 of 5 requests beside 50 new records a second, which replaced nearly every voter between two attempts. With `voters_per_prediction`, the 503 now comes only after about 30 s.

Without the limit on restarts, such a request had no reply after 60 s and 14 erasures. It keeps one of the two slots for long requests
meanwhile, and its client is not told to send fewer inputs.

## Cost

One more round trip to the plug-in's process for each chunk, which the table does not show. That process holds one logit for each input, label and voter of at most two requests.

## Tests

- `tests/services/test_predictor_plug_ins.py::test_long_request_outlasts_erasures_and_repeats_only_the_changed_voters`

Expected to fail, with a sum, three erasures and status 200:

- `tests/services/test_predictor_isolation.py::test_slow_request_restarts_instead_of_ending_the_lease`
