# A refused restore on a minority has already stored its quorum

Status: fixed.

## Found by

The independent, model-run test of the restore fixes.

## How it showed

One of three members was cut off, and was restored with two new nodes. The restore exited with 1, for lack of `--replace` or because the original was unreachable.
When the partition ended, the majority adopted the restore's quorum record. No prediction or erasure succeeded after that.

## Cause

`replace_lost_members` sent the record before any check of the claims, because the checks read the ledger through nodes that run only on members.

## Fix

Before the record is sent, `Restoration.check_identity` reads the planned members' ledgers through their stores. It checks the cluster ids, the mode, the archive with its claims, and whether the original can be reached.

The other refusals still follow the record, since most need the new members' ledger nodes or etcd. With most members replaced, they are reached only with `--replace` or without an archive.
That includes an original whose grantors answer while its supervisors do not, and which then does not confirm its stop.

Rejected: reverting the record after a refusal. It may have spread by then, and a killed command reverts nothing.

## Cost

A restore that replaces members reads the ledgers and the archive once more. Other restores are unchanged.

## Tests

`tests/system/test_majority_at_new_addresses.py::test_restore_succeeds_after_two_of_three_members_are_replaced_at_new_addresses`
