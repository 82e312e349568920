# A restore that barely passes its space check can run out of space

Status: open.

## Found by

The independent, model-run check of recorded histories, in one of 15 restores with [the previous fix](restore-space-check-omits-models.md).

## How it showed

Three nodes shared one file system, and the backup had 24 MiB of model copies. With 2% to 5% more room than that, a restore sometimes passed the check, and then failed with `no room`:
two of five did in a repeat. The same command succeeded once there was more room, and the scores were unchanged.

## Cause

The check has no margin, and a store can need more than the estimate:

- It subtracts a pending write from the free space although the file system has already done so. One failure was short by about one model, which fits that.
- The estimate omits manifests, the ledger, logs and the rounding to blocks. The other failure was short by 116 KB.

## Failed attempts

Without the subtraction, the test passes. That was not kept, because concurrent writes could then take the reserve that etcd and the ledger need, and the second cause would remain.
A proportional margin was not tried: on large disks it would refuse restores that fit.

## Tests

- `tests/services/store/test_disk_reserve.py::test_written_bytes_of_a_pending_write_are_counted_once`, an expected failure. It shows only the first cause.
