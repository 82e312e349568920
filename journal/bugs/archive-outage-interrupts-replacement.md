# An outage of the archive that begins during a replacement leaves two members

Status: fixed.

## Found by

The developer of [the fix for an outage that begins earlier](replacement-in-archive-outage-leaves-two-members.md), from the code. It was shown against scripted peers, and not on real nodes.

## How it showed

The archive fails after the leader has begun to remove a silent member, and before its claim names the successor. That takes at least one lease.
The quorum has two members until the archive returns, and a failure of either stops the cluster. Nothing is lost.

## Cause

The removal comes first, because the successor may have the member's name or address. The addition [needs the archive](replacement-misses-later-member.md).

## Fix

The record that prepares the removal also names the successor, so the claim has it among its joining members. The removal takes effect only after the leader has read that claim back.
The addition of that node then needs no archive, under any leader. In an earlier outage, the member keeps its seat.

## Rejected options

Adding the successor first is impossible if it has the member's name or address. The driver could write the claim before it commits the removal, but the leader's
next update of the claim would omit the successor until that commit.

## Cost

A removal waits for one write of the claim, which starts within 0.4 s. The field is set only once the upgrade is finalized, because a leader of 0.8.0 would omit it from the claim.
If the successor fails too, the addition of another node waits for the archive.

## Tests

- `tests/services/test_quorum_driver.py::test_started_replacement_ends_with_three_members` starts the outage before each step. Its first version expected the addition even if the
  archive failed before any claim could name the node, which would let [a restore miss a member](replacement-misses-later-member.md). There it now expects the three old members until the archive returns.
