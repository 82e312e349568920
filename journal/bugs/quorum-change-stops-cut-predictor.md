# With one link cut, `quorum add` stopped a predictor that was serving

A member that could not reach the leader kept serving until the quorum changed. Its predictor then held no lease, although it
reached three of the four grantors.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

20 of 20 predictions got 503, 15 to 35 s after the change, in two of two runs. With the cut alone, none failed.

## Cause

A majority counts within one generation, and a grantor learned the generation only by calling the leader.

## Fix

After 1 s without an update, a grantor also sends its poll to its peers. A peer with a later generation forwards it to the
leader and returns the reply unchanged. To the lease rules that is a delayed poll, so none of them changes: the state still
comes from a leader's commit, and the countdown runs from the time at which the first grantor sent the poll.

Rejected:

- Counting replies across generations, or taking the generation from the supervisor's file without raising the versions. The
  model checker of the lease rules has a counterexample for each.
- Forwarding every poll. A leader that no majority can call would no longer resign.

## Cost

Without a leader, each grantor calls each peer four times a second. Between changes, the grantor is as cut off as before. If an
erasure was queued at its last update, it grants nothing past that deadline.

## Tests

The finder's script, with real processes in network namespaces, now has 0 of 20 failures. The test uses the new calls, so it
cannot run without the fix.

- `tests/services/test_grantor.py::test_grantor_without_a_link_to_the_leader_gets_a_new_generation_through_a_peer`
