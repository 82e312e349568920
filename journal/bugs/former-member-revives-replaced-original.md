# A former member that missed its removal revives a replaced original

Status: fixed.

## Found by

The independent, model-run test of the fixes to seats, claims and clones, on unchanged nodes in network namespaces.

## How it showed

A paused follower was removed from the quorum, so the claim lacked it, and `restore --replace` did not wait for it. The original's members restarted without their archive, and refused to serve.
The follower's controller resumed 5 s before its supervisor, and led. The members then answered 20 of 20 predictions with the score of a user whom the replacement had erased.

## Cause

A controller that has seen a leader skips the start-up checks. [The earlier fix](replacement-misses-later-member.md) refused that only to a node that its own record of the quorum showed as joining or leaving.

## Fix

Before such a takeover, the controller reads the quorum's record from the metadata store, and refuses unless it is a member.

## Cost

One more read of the metadata store in each failover.

## Tests

- `tests/identity/test_joining_controller.py::test_former_member_that_missed_its_removal_does_not_take_over`
