# A clone's trial erasures reach its running original

Status: fixed.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A cloned machine with the same host name, path and archive starts as the cluster. The original applies the clone's erasures at its next start.

## Cause

The clone has the location in the archive's claim, as a snapshot of the original has, and a snapshot must recover by itself.

## Fix

A controller records the kernel's boot id and its network namespace on its disk. If they have changed, a start from rest writes a challenge into the archive, and waits 7 s.
A running leader lists the challenges every 3 s, and answers each. After an answer, the start is refused with `identity_conflict`, unless its own cluster has elected a leader meanwhile.

No fix is possible if the original is stopped or cut off from the archive at the clone's start: the clone and a rollback then have the same disks and the same archive.
The check also omits a clone that includes the machine's memory. At first it omitted [empty disks](empty-volume-skips-clone-check.md), and [a deposed leader answered](deposed-leader-answers-clone-check.md).

## Rejected options

A heartbeat of the leader is a write every few seconds, which a versioned bucket keeps for ever. A challenge at every start would add 7 s to each restart of a service and to each restore.
A lock on a file does not exist in a bucket, and a frozen former leader would hold it.

## Cost

A start of the whole cluster takes 7 s longer after a reboot, or in new containers. A failover does not, unless no remaining controller has seen a leader since its reboot. A leader makes 20 more listings a minute.

## Tests

- `tests/system/test_clones.py::test_clone_starts_only_once_its_original_has_stopped`
