# A clone in a container with a reused namespace number skips the clone check

Status: fixed. No release has a clone check.

## Found by

The independent, model-run test of the fixes to the cluster's identity.

## How it showed

Production's volume was copied, and production was redeployed into another container on the same host. The copy then started in a new container without a challenge, and its erasure deleted production's records.

## Cause

A container was identified by the boot id and the inode number of its network namespace. Linux gives a new namespace the lowest free number, which was that of production's first container.

## Fix

The identity includes the namespace's cookie, which is never reused within a boot. A kernel before 5.14 has none, and keeps the gap.

## Cost

One socket for each reading of the identity. A container that is redeployed always sends the challenge, and so starts 7 s later.

## Tests

- `tests/identity/test_boot_id.py` scripts the cookie. The original script ran with real namespaces.
