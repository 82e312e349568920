# A restore with a replaced member does not ask for `--allow-two-ledgers`

If an empty machine replaces one lost member of three under its name and address, `restore --config` runs without `--allow-two-ledgers`. If another member was rolled
back too, and there is no ledger archive, an erased user can return without a flag or a warning. Keep a ledger archive.

Status: open.

## Found by

The independent test of quorum records after rollbacks and restores.

## How it showed

With `ledger_archive = "none"`, a and b acknowledged an erasure while c was down. Then a was rolled back and b was lost. `restore --from-disks` exited with 0
and restored all 400 records, with the replacement at b's address and at a new one. docs/backup.md says that it refuses without the flag.

## Cause

`Restoration._read_node_ledger` counts the ledgers that answer, and the replacement's does. Only a restore of `expunge up` checks for empty
ledger directories. `replace_lost_members` also removed an absent member before that count, and checked only `--allow-lost-ledger`.

## Fix

`replace_lost_members` now requires the flag, which covers a replacement with a new name or address. It changes the record only afterwards.
No fix was attempted for the old address, where nothing tells the restore that the answering ledger started empty.

## Tests

`tests/cluster/test_member_replacement.py` and the case `bcd` of the test below show the partial fix. Expected to fail:

- tests/system/test_replacement_consent.py::test_restore_with_a_replaced_member_needs_allow_two_ledgers[abc]
