# An outage of the archive that begins during a replacement leaves two members

Status: open.

## Found by

The developer of [the fix for an outage that begins earlier](replacement-in-archive-outage-leaves-two-members.md), from the code. It was shown against scripted peers, and not on real nodes.

## How it showed

The archive fails after the leader has begun to remove a silent member, and before its claim names the successor. That takes at least one lease.
The quorum has two members until the archive returns, and a failure of either stops the cluster. Nothing is lost.

## Cause

The removal comes first, because the successor may have the member's name or address. The addition [needs the archive](replacement-misses-later-member.md).

## Possible fix

Not attempted. Add the successor first if its name and address are free, or record it in the claim and in the quorum's record before the removal.

## Tests

- `tests/services/test_quorum_driver.py::test_started_replacement_ends_with_three_members` is expected to fail with the outage.
