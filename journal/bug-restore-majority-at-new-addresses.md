# A restore fails if a lost majority is replaced at new addresses

If two of three members are lost and their replacements have other addresses, `restore` fails with "the ledger does not answer", and the cluster
stays down. Delete each survivor's `quorum.json`, and start all nodes with `--restore`, the replacements on empty directories.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

The steps were those of the runbook "etcd majority loss". The error told the operator to start `expunge node --restore` on machines that already
ran it. With the old addresses, the same steps restored every record.

The same error follows if the node of an unfinished `quorum add` is lost together with two members, and only the members are replaced.

## Cause

The survivor's quorum record names the lost addresses, and the replacements adopt it. With managed etcd, `Deployment.read_quorum` ignores the
configuration's addresses, and `quorum add` needs a leader. The survivor's etcd and ledger therefore wait for the lost machines.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_majority_at_new_addresses.py::test_restore_succeeds_after_two_of_three_members_are_replaced_at_new_addresses
