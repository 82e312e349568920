# A restore reads a bucket prefix that the nodes have just left

With S3 and no archive, if the survivor of a lost majority started a few seconds after `restore`, the restore omitted the records since the backup,
and the next start swept them (BK4).

Status: fixed.

## Found by

The independent test of the quorum fixes.

## How it showed

The replacements had once started without `--restore`. The survivor started 4 s after the command, which exited with 0 and restored 1 of 2 records.

## Cause

The command compared the prefixes only of the nodes that answered at its start. While it then waited for the survivor, the replacements joined the
survivor's prefix, and the command still listed their empty one. No release had that behavior.

## Fix

The prefixes are compared again after each wait: before the members are replaced, and after the disks are read.

## Cost

Such a restore is refused, and must be repeated.

## Tests

- `tests/system/test_restore_with_returning_nodes.py`
