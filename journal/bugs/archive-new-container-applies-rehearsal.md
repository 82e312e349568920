# A replaced container applies the trial erasures of a rehearsal

A backup is rehearsed under `up` in another container, at the same path and with the same `ledger_archive`. If the original then starts under
a new host name before its next erasure, it applies the trial erasures (P7).

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

The rehearsal had its own volume and its own archive, which the running original had recorded as a fork. After an ordinary stop, the original started
in a new container, recovered into a new epoch, and deleted the records of the user. With its old host name, or after an erasure of its own, it kept them.

## Cause

If the owner of the named archive has another host name, `add_configured_archives` adds every archive with the same path, also a fork. The recovery
follows one that contains the head of its ledger. `check_replacements` counts it as history, and `record_archive_host` skips it.

## Fix

Disks whose ledger names their archive apply no other one of their path. Under a new host name, `check_replacements` asks about the erasures in
such an archive that no fork record covers, because the cluster may have continued there with an emptied volume.

An empty volume in a new container had the same fault. It is refused if one archive of its path has recorded, as a fork, an erasure that it lacks itself.

## Cost

A new container needs `--skip-archive-check` once if a rehearsal at its path has erased a user since it last ran. An empty volume still
applies such an erasure, because the rehearsal then looks like the cluster's own continuation.

## Tests

- tests/system/test_storage_identity_gaps.py::test_new_host_name_applies_no_erasure_of_a_rehearsal_at_the_same_path
- tests/services/store/test_archive_of_copies.py::test_new_container_beside_another_archive_of_its_path
