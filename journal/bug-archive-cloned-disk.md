# A cloned disk at the same path writes its original's archive

With a shared ledger archive, a block-level clone of the directory of `up` at the same path on another machine counts as the original, which then applies its
trial erasures. So does any copy there that was made before the first start of 0.5.0, or that shares the default archive. Start a copy at another path.

Status: open.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

By reading, and in the test below.

## Cause

A clone keeps its inodes, so it is the same as the original's volume in a new container.

## Fix

None is possible from that evidence, except a refusal of every start under a new host name, which would stop each replaced container.

## Cost

None.

## Tests

- `tests/cluster/test_directory_location.py::test_cloned_disk_on_another_machine_is_refused`
