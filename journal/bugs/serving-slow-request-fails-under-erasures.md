# A slow prediction request gets 503 under frequent erasures

A request that still runs about 3 s after an erasure starts again on the new version, and gets 503 the third time. It takes a slow model
and many inputs, or a short `lease_seconds`. Smaller requests succeed.

Status: open.

## Found by

A comparison of the guarantees with those of 0.3.0, which do not list this 503.

## How it showed

A plug-in took 10 s for 1,024 inputs. With an erasure 1 s after each acknowledgment, that request got 503 after 14 s. Without erasures it got 200.

## Cause

An acknowledgment waits until no result of an older version can be sent (P2), and all scores of a reply come from one version (P3). So
[the predictor discards the request's work](serving-long-request-ends-lease.md) before it would lose its lease.

## Fix

None. Without the limit on restarts, the same request had no reply after 60 s and 14 erasures. It keeps one of the two slots for long requests
meanwhile, and its client is not told to send fewer inputs.

Finishing on the old version would send its scores after the acknowledgment. Renewing the lease for that version would let any client delay
every acknowledgment.

## Cost

None.

## Tests

Expected to fail, with three erasures and status 200:

- `tests/services/test_predictor_isolation.py::test_slow_request_restarts_instead_of_ending_the_lease`
