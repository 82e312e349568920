# A cluster that had lost its metadata forgot its other disks

After the loss of the metadata, or a start of every node without its disk, erasures became `purged` while an old directory or an unmounted disk
had the text.

Status: fixed.

## Found by

The independent test of the operator's tools found the first case. The second came from reading, during the fix of
[one unmounted disk](disks-unmounted-disk-counted-as-destroyed.md). An existing test asserted it.

## How it showed

The health had `unswept_directory`. After etcd was emptied and `restore --from-disks` had run, the problem was gone, and an erasure was `purged`.

## Cause

Only the metadata knew the members' disks and the previous directories.

## Fix

Each store saves that list in `disks.json`, and sends it with its polls. A leader that has no disk for the sender takes every disk of the list that is not
in use as a previous directory. It ignores a list that lacks the sender's own address, path and disk id, since that is a rehearsal's copy.

A cluster that starts with only its archive gives each configured node a previous directory with an unknown disk id. The list of a surviving node
replaces those. Rejected: letting purges wait for `accept-recovery`, which would be a second mechanism, and says nothing about disks.

Not covered: a restore onto empty disks only, for which `--allow-lost-ledger` is taken as the operator's word. If every node has run on its mount
point and then returns to its disk, [the archive remembers the files below the mount points](disks-every-node-ran-unmounted.md).

## Cost

A new file in each node's directory, which may be absent. One `remove-node NAME@ID` for each disk that was lost with the metadata.

## Tests

- tests/control/test_membership.py::test_previous_directory_survives_the_loss_of_the_metadata
- tests/cluster/test_recovery_report.py::test_start_on_empty_disks_is_unhealthy_and_a_restore_corrects_the_receipts_of_that_time
- tests/cluster/test_restore.py::test_lost_node_needs_a_flag_and_lost_etcd_majority_is_replaced
