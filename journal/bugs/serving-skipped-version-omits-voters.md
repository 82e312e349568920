# A predictor that has skipped the active version cannot decode it

Status: fixed.

## Found by

The model-run review of the design of 0.8.0, and the independent, model-run test of suspected bugs.

## How it showed

A frozen predictor resumed, knew a later version than the active one, and answered 503 until the next activation.

## Cause

The leader sends a skipped version once. It omitted the voters that it had ever announced, but a predictor keeps only the last announcement. The predictor dropped the update, and had already recorded the activation.
[Copies from another predictor](../decisions/versions-from-peers.md) hide that, but only after `finalize-upgrade`.

## Fix

A skipped version omits no voter.

## Cost

That reply has about 100 more bytes for each announced voter.

## Tests

`tests/control/versions/test_announced_voters.py::test_skipped_version_omits_no_voter_because_it_is_sent_only_once`
