# A restore fails if a lost majority is replaced at new addresses

If two of three members were lost and their replacements had other addresses, `restore` failed with "the ledger does not answer", and the cluster
stayed down.

Status: fixed.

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

The restore sends the supervisors a record of the next generation, with configured nodes in place of those that neither answer nor are configured, and without an
unfinished change. It does so only if the old record cannot start: the surviving members of managed etcd have no data or, with an existing etcd, are no majority.
Every configured node must answer, since any may have a later record, and a lost majority needs `--allow-lost-ledger`.

Letting the supervisors do this under `--restore` was rejected: an outdated configuration would then have changed the quorum without the operator's consent.

## Cost

A restore waits 10 s for members that are not configured and do not answer. The new members remain if the restore is then refused for another reason.

## Tests

- `tests/system/test_majority_at_new_addresses.py::test_restore_succeeds_after_two_of_three_members_are_replaced_at_new_addresses`
- `tests/cluster/test_member_replacement.py`
