# One long request and one erasure ended a predictor's lease

A request that ran for longer than the lease during an erasure made the predictor refuse every client. A request to an
unpromoted ensemble did so too.

Status: fixed.

## Found by

The independent review of the code, and the independent test of the models.

## How it showed

With one shadow request of 1,024 texts on each predictor, all three lost their leases, and 56 and 72 requests to the
promoted ensemble got 503. With the fix, the same script had 0 of 7,126.

## Cause

A running request pins its version, the predictor confirms its lowest pin, and the grantors refuse to renew below the
version that an acknowledgment needs.

## Fix

When a third of the lease remains, the predictor revokes the pins that the grantors refuse, and confirms the applied
version. The scores of a revoked pin are discarded, and the check is in the same step of the event loop as the response,
so no old score is sent after the confirmation. The request starts again, and gets 503 at its third revocation. Batches
of short requests follow the same rule. The grantors' rules are unchanged.

Two options were rejected. Revoking at the first refusal would restart requests that end in time, and under frequent
erasures they would never finish. Releasing the pin between chunks fails if one call to the model outlasts the lease.

There is one exception. A restarted request to an unpromoted ensemble uses the latest version that this ensemble has
loaded, which may still be the old one. A queued request does the same, and P2 excludes requests in flight.

## Cost

With the default lease, a request that runs for over about 3 s after an erasure is computed again, and fails if that
happens three times. A long request keeps all its inputs until it ends. The thread of a revoked request holds the old
model until its call returns, as it did when the lease expired.

## Tests

- `tests/services/test_predictor_isolation.py::test_slow_request_restarts_instead_of_ending_the_lease`
