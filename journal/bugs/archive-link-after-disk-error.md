# Behind a symbolic link, empty disks miss the archive of a failed disk

If the disk behind the symbolic link of `up` fails and stays mounted, and the link gets a target at another path, the empty cluster stores
erased users again (P2).

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

Each access to the old target gave ENOTCONN. The new cluster started without a question, and accepted the record of a purged user. With the old disk
unmounted, it suppressed the record.

## Cause

`is_owner_directory_absent` is true only for ENOENT. After any other error, `claim_lost_archive` neither takes the archive nor refuses the start.

## Fix

The start is refused if the old directory is unreadable and its archive has erasures. It does not take the archive, because a
running cluster of another user is unreadable too.

## Cost

The operator must unmount the failed disk.

## Tests

- tests/system/test_storage_identity_gaps.py::test_empty_directory_behind_a_link_keeps_the_erasures_of_an_unreadable_target
