# A replaced cluster that starts with its last state misses the erasures of its replacement

If a replaced cluster starts again with the state in which it stopped, it serves the users whom its replacement has erased, and its backups and snapshots
then miss those erasures too. They also do if they do not use the replacement's archive location. Delete all three after a replacement.

Status: fixed in 0.8.0.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

In the test below, disks that name the original's archive find none of the replacement's entries, and no error.

## Cause

Such a start is the same as that of an original after a rehearsal during its downtime.

## Fix

[Identity is declared](../decisions/declared-identity.md). A replacement is declared. It claims the original's archive, and leaves a pointer there if it uses another location. The original then refuses to start,
and its backups find the later erasures.

## Earlier attempts

[Disks that are rolled back, emptied or were seen to be absent](archive-rollback-misses-replacement.md) are refused, and every restore asks.
Two parts remain.

**The last state.** Take these steps: stop A, restore its backup as B, erase a user in B, start A. If B is a rehearsal, A must serve that user (P7).
If B is the replacement, A must not (P2). The commands, the disks and both archives are identical, so no rule gives both answers. A refusal
would let every rehearsal in a maintenance window stop production, which the manual promises that it cannot. Once A runs, it records B as a
fork, for the same reason. Only a declaration at the restore could separate the cases, and it would have to be mandatory to change the default.

**Another location.** A restore needs only read access to the original's archive, and none with `--skip-archive-check`. The replacement then
changes nothing that the original's disks or backups name. An optional pointer from each copy was considered and not built: a rehearsal would
write into production's archive, and production could not tell a deleted rehearsal's location from an unreachable replacement's.

## Cost

Before the old disks start, `restore --from-disks --include-archive ID` applies the replacement's erasures.

## Tests

- `tests/identity/test_restores.py::test_every_state_of_a_replaced_cluster_gets_the_later_erasures_or_is_refused`
