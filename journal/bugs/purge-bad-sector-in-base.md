# A bad sector in a base keeps purged text, or stops the store

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

With an unreadable block in a base, an erasure was `purged` while 23 to 28 of its 30 texts stayed in a live segment. If the store restarted then, it exited at every start.

## Cause

A read ends before a bad sector without an error, and the store cleared only the bytes that it had got. The start did not handle an error of that step.

## Fix

A read continues to the full size, or raises. An overlay has its object's digest as an appended field, and a base takes the object's name only if its cleared bytes
have that digest. A base that fails stays, and its object is marked invalid, so repair writes a whole file. The sweep is incomplete until it has then deleted the base.
A store that starts indexes the deleted predecessor again, so that this survives a restart.

Deleting a failed base at once was rejected, because an error that hits all three stores, such as a full disk, would lose the segment.
Reading the file back from the device was rejected, because it would read each whole segment for a write of a few pages. The scrub does that later.

## Cost

One more BLAKE3 pass over each cleared segment in each store. With a damaged base, the purge waits for the repair.

## Tests

- `tests/services/store/test_overlays.py::test_bad_sector_fails_the_deletion_until_repair`
- `tests/services/store/test_overlays.py::test_store_confirms_a_sweep_only_after_it_has_replaced_a_bad_base`
