# A node that started after a recovery from empty disks deleted all its records

If the members' disks were emptied and another node started after they had recovered, that node swept every segment that it held.

Status: fixed.

## Found by

The model-run correctness review of release 0.3.0.

## How it showed

Three members and node-3 held 2,000 records. The members were emptied and started, and node-3 followed. Within 10 s it had no segment. If
node-3 started first, the start was refused and its segments stayed.

## Cause

An automatic recovery waits only for the stores that the old state lists, and an empty state lists none. It then continued in a new epoch, in
which every older attempt counts as closed. Only a restore recorded which disks it had not read.

## Fix

An automatic recovery stores the attempt ids between the old state's last one and the new epoch as
[skipped](sweep-later-records-of-one-node.md). Every store keeps the records of those attempts, including partial copies of batches, until
a restore has read its disk. That also covers `--skip-archive-check`, which made no comparison with the disks.

Rejected: keeping everything older on each disk that the recovery did not inspect. A node that was merely down, or is not in the members'
configuration, would block purges after a consistent rollback. Also rejected: waiting for every configured node, since one may be gone.

## Cost

Purges wait, with `unread_data`, until `restore --from-disks` has merged or discarded the records.

## Tests

- `tests/system/test_partial_rollbacks.py::test_node_that_starts_after_a_recovery_from_empty_disks_keeps_its_records`
- `tests/services/store/test_sweep_guard.py::test_records_of_skipped_attempts_stay_on_the_disks_that_no_restore_has_read`
