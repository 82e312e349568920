# A paused original's late write of several entries stops its replacement's next start

If a cluster is paused within a write of several erasures to its archive, replaced, and then resumed, the replacement's next start gave
`archive_forked`. `restore --from-disks` repaired that, and no erasure was lost.

Status: fixed.

## Found by

The [independent test of replacements](../decisions/identity-test.md) predicted it. It was reproduced at 8225ec9d, with `up` on one node.

## How it showed

The original queued three erasures during an outage of its archive. An audit hook stopped its leader before the rename of the file with the entries 2 to 4, and all its
other processes were then stopped too. A replacement acknowledged an erasure as its own entry 2, and the original resumed and finished the rename.

The running replacement stayed healthy. After a restart it answered 503 with `archive_forked`, and so it did after a rollback of its disk. In both runs `restore --from-disks`
succeeded, and the cluster then suppressed the users of both branches.

## Cause

`LedgerArchive.load_position` takes the file with the highest sequence for the head. The version decides only between equal sequences.

## Fix

The last file does not count for the head if a file of a later epoch ends within it, and the claims show a replacement. The replacement had not read that file, so the original
saw the claim after its write, and acknowledged none of its entries. An original of a release before 0.8.0 obeys no claim. It has none of its own either, and its files still count.

## Rejected options

The later epoch could win whatever the sequence. But a repair writes an old block with the current version, so the head would fall behind acknowledged entries.
That rule would also hide the erasures that a clone, or a release before 0.8.0, has acknowledged.

## Cost

One listing of the claims, only if there is such a file. A late write that crosses a multiple of 1,000 entries has two files. If the first is the paused one, the second still gives `archive_forked`.

## Tests

- `tests/storage/archive/test_ledger_archive.py::test_late_entries_of_a_replaced_leader_do_not_displace_a_lower_head`
- `tests/storage/archive/test_ledger_archive.py::test_entries_that_may_be_acknowledged_stay_in_the_head`
