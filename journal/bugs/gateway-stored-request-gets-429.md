# An ingest that is stored gets 429, which means that nothing was applied

Status: fixed.

## Found by

The independent, model-run test of request histories.

## How it showed

The leader crashed between the commit of the last batch that fits and its reply. The client got `overloaded`, and the user's export had the record.

## Cause

The new leader answers the repeated commit with `AttemptClosedError`, whether or not the first one landed. The gateway opened another attempt, and passed its refusal on.
A repeated `SubmitErasures` could be refused in the same way.

## Fix

Once a commit or a submission may have landed, a later refusal is reported as 503, which says so.

## Cost

An erasure whose call is repeated across a failover, and whose routes lack a new ensemble, gets 503 in place of a retry inside the gateway.

## Tests

`tests/services/test_gateway_bulk_ingests.py::test_ingest_whose_first_commit_may_have_landed_is_not_reported_as_refused`, `tests/services/test_leader_retries.py::test_erasure_is_refused_only_if_no_earlier_call_may_have_stored_it`
