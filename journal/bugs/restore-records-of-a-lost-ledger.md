# A restore brings erased users back after a start on empty disks without the archive

The disks and the ledger archive were lost, and a bucket or one disk kept the records. After one start, the `restore --from-disks` that `status` advised brought erased users back, with no flag and no warning.

Status: fixed.

## Found by

The independent test of the operator's tools, run by a model.

## How it showed

The restore exited with 0 and the cluster was `healthy`. The user of an acknowledged erasure was exported, and the records of a purged user were accepted again.

## Cause

The start founded a new cluster, whose ledger and archive looked complete. It kept the old records as unread data, but swept their manifests.
The sequences in those were the only evidence of a lost ledger that the restore used.

## Fix

The stores keep unread manifests. That alone is not enough: no manifest has an erasure that no job has applied, and the new cluster's own erasures reach the same sequences.
A restore therefore also counts the ledger as lost if it merges objects from before the cluster's first attempt id, or from a later epoch, and no archive is ahead of the metadata.
It then needs `--allow-lost-ledger`, and reports `erasures_unknown_since` although the new archive exists.

## Cost

An unread manifest delays purges, as an unread segment does. The flag is also needed if the lost cluster had no erasure.
Without an archive, a rollback within one epoch still shows only if a kept manifest has a later sequence than the ledger.

## Tests

- `tests/cluster/test_unread_records.py::test_restore_of_the_records_of_a_lost_ledger_needs_the_flag_and_warns`
- `tests/recovery/test_lost_evidence.py::test_records_of_a_lost_ledger_need_consent_despite_a_new_archive`
- `tests/services/store/test_sweep_guard.py::test_records_of_skipped_attempts_stay_on_the_disks_that_no_restore_has_read`
