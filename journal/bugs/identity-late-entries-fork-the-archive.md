# A paused original's late write of several entries stops its replacement's next start

If a cluster is paused within a write of several erasures to its archive, replaced, and then resumed, the replacement's next start can give
`archive_forked`. `restore --from-disks` repairs that, and no erasure is lost.

Status: open.

## Found by

The [independent test of replacements](../decisions/identity-test.md) predicted it. It was reproduced at 8225ec9d, with `up` on one node.

## How it showed

The original queued three erasures during an outage of its archive. An audit hook stopped its leader before the rename of the file with the entries 2 to 4, and all its
other processes were then stopped too. A replacement acknowledged an erasure as its own entry 2, and the original resumed and finished the rename.

The running replacement stayed healthy. After a restart it answered 503 with `archive_forked`, and so it did after a rollback of its disk. In both runs `restore --from-disks`
succeeded, and the cluster then suppressed the users of both branches.

## Cause

`LedgerArchive.load_position` takes the file with the highest sequence for the head. The version decides only between equal sequences.

## Why it remains

The later epoch could win whatever the sequence. But an original of a release before 0.8.0 obeys no claim, and that rule would hide the erasures that it has acknowledged. The rule must
tell those two originals apart. The case needs a pause between one check of the claims and one rename, and costs a restore.

## Tests

- `tests/storage/archive/test_ledger_archive.py::test_late_entries_of_a_replaced_leader_do_not_displace_a_lower_head`
