# An automatic replacement in an outage of the archive shrinks the quorum to two

Status: fixed, as is [an outage that begins during the replacement](archive-outage-interrupts-replacement.md).

## Found by

The independent, model-run test of the fixes to seats, claims and clones, on unchanged nodes in network namespaces.

## How it showed

With four nodes and the archive down, a member was silent for `replacement_timeout_seconds`. It was removed, and the quorum stayed at two, also after its return.
One more failure gave 503 on all three running predictors. 0.8.0 kept three members.

## Cause

Since [an earlier fix](replacement-misses-later-member.md), an addition waits until the archive's claim names the node. The leader still began each replacement with the removal.

## Fix

The leader begins a removal that leaves a vacancy only after a write to the archive has succeeded. A member that returns in the outage keeps its seat.

## Cost

One write to the archive for each replacement. No member is replaced in an outage of the archive. If the archive stalls, each attempt delays `quorum` and `remove-node` commands by up to 10 s.

## Tests

- `tests/services/test_quorum_driver.py::test_silent_member_is_removed_only_while_the_archive_can_record_its_successor`
