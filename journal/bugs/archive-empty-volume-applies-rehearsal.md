# An empty volume in a new container applies the erasures of a rehearsal at its path

If a rehearsal in another container has the path and the `ledger_archive` of its original, and erases a user after the original last ran, an empty volume
under a new host name applies that erasure (P7). Mount the volume of a rehearsal at another path.

Status: fixed in 0.8.0.

## Found by

The developer who fixed [the same fault for an intact volume](archive-new-container-applies-rehearsal.md).

## How it showed

In the test below.

## Cause

Empty disks under a new host name read every archive of their path, because each earlier container with an empty volume has started a new one.

## Fix

[Identity is declared](../decisions/declared-identity.md). A copy has its own cluster id, and empty disks read only the archive of their id.

## Earlier attempts

The start is refused if the original has recorded the erasure as a fork's. Without that record, the rehearsal looks like the cluster's continuation. Refusing
whenever a path has two archives was not built: every second loss of a volume would then need an operator.

## Cost

None.

## Tests

- `tests/identity/test_starts.py::test_empty_volume_applies_no_erasure_of_a_copy_at_its_path`
