# A symbolic link at a moved directory's old path split the archive

After `mv data moved; ln -s moved data`, the cluster wrote a second archive. A restore of an earlier backup then brought back the users who were erased since.

Status: fixed.

## Found by

The independent test of the identity fixes.

## How it showed

The restore reported "left out 0 erased ones" without a warning, and a purged user was exported again.

## Cause

[A directory counts as moved](identity-moved-directory-or-layout.md) if its recorded path holds no cluster. That check followed the link,
so the cluster found itself there, and counted as a copy.

## Fix

A directory also owns its archive if the recorded path, on the same machine, resolves to it. Rejected: treating any link as an absent
directory, with which a copy could take the archive of the original behind the link.

## Cost

None. An archive that was already split in this way is not merged, so only a backup from after the move finds its second part.

## Tests

- tests/services/store/test_archive_ownership.py::test_directory_behind_a_symbolic_link_at_its_old_path_keeps_the_archive

This test starts no cluster. The finder's script, which does, passed in one run.
