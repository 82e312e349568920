# A restore misses an archive that the cluster wrote

Status: fixed.

## Found by

The independent, model-run test of restores. The last case: the independent, model-run test of suspected bugs.

## How it showed

- A cluster was upgraded, returned to 0.7.0 by its old backup, and erased a user. 0.8.0 ignored the new archive and `migrated_archive_id`, and a restore revived the user.
- A replacement whose own archive had the higher version left no pointer in the original's. A return to the original's disks revived its erased users.
- After a return from a replacement with another archive, `up` exited with "this cluster was replaced".
- A restore called an intact archive with other id rules unreadable, and the flag that it advised wrote erased text to the disks.

## Cause

- The link to an old archive was final.
- A replacement recorded only the archive with the highest version. A restore without `--replace` recorded none.
- `up` read the claim of the configured archive, and the restore had claimed only the one that it points to.
- The search had one field for every error.

## Fix

- The key overrides the link. The link lists the archives that were rejected, and a restore or an empty directory asks again if there is another. A cluster with its disks does not ask, or any test restore of an earlier release would stop it.
- The link to an old bucket prefix had the same fault, and has the same fix. It lists no rejected prefixes, so every restore onto empty disks asks while another one remains.
- Every restore records all archives that it has read as `predecessors`, so the first leader leaves a pointer in each.
- `up` follows the pointers.
- Other id rules are an error that no flag skips.

## Cost

A link of 0.8.0 lists no rejected archives, so a cluster that has several needs the key once more at its next restore. 0.8.0 ignores the link's new field.

## Tests

`tests/identity/test_old_archives.py::test_archive_from_a_return_to_an_earlier_release_is_chosen_again`, `tests/identity/test_restores.py::test_restore_leaves_a_pointer_although_its_own_archive_has_the_higher_version`, `tests/identity/test_restores.py::test_up_starts_after_a_return_from_a_replacement_with_another_archive`, `tests/identity/test_restores.py::test_backup_is_refused_after_its_cluster_was_founded_again_with_other_values`, `tests/system/test_replacements_and_copies.py::test_restore_without_a_mode_leaves_a_pointer_in_the_archive_of_its_backup`
