# A restore with a replaced member does not ask for `--allow-two-ledgers`

If an empty machine replaces one lost member of three under its name and address, `restore --config` runs without `--allow-two-ledgers`. If another member was rolled
back too, and there is no ledger archive, an erased user can return without a flag or a warning. Keep a ledger archive.

Status: fixed.

## Found by

The independent test of quorum records after rollbacks and restores.

## How it showed

With `ledger_archive = "none"`, a and b acknowledged an erasure while c was down. Then a was rolled back and b was lost. `restore --from-disks` exited with 0
and restored all 400 records, with the replacement at b's address and at a new one. docs/backup.md says that it refuses without the flag.

## Cause

`Restoration._read_node_ledger` counts the ledgers that answer, and the replacement's does. Only a restore of `expunge up` checks for empty
ledger directories. `replace_lost_members` also removed an absent member before that count, and checked only `--allow-lost-ledger`.

## Fix

`replace_lost_members` requires the flag, which covers a replacement with a new name or address. It changes the record only afterwards.
At the old address, the ledger does not show that it started empty, but the store does: its directory has `awaits-restore`. The restore
counts such a member as lost.

## Cost

A restore with an empty replacement of one member needs the flag that the manual names. A machine that was first started without `--restore`,
or that has [lost only its ledger directory](restore-lost-ledger-directory.md), has no such file, and counts as a survivor.

## Tests

- `tests/cluster/test_member_replacement.py`
- tests/system/test_replacement_consent.py::test_restore_with_a_replaced_member_needs_allow_two_ledgers
