# An empty volume starts beside its running original

Status: fixed.

## Found by

The independent, model-run test of the operator's tools.

## How it showed

A second container of `up` had production's host name, path, secrets and archive, and an empty volume. It started, and its erasure deleted production's records.
Without any request, the two deposed each other every 10 to 20 s, and production purged nothing. A clone that was refused printed only that it was running.

## Cause

[The check](clone-starts-beside-running-original.md) took a missing boot id on the disk for no reboot. A controller's refusal went only to its log file and to the health.

## Fix

Each leader writes its boot id into the archive, and a disk without a record of its own compares with that one. This also covers a copy of disks that last ran 0.8.0.
An archive without the file has had only leaders of 0.8.0, which answer no challenge. `up` prints each kind of refusal on standard error until a controller leads.

## Rejected options

A challenge from every disk without a record adds 7 s to each restore, upgrade and recovery on the same machine, where no second cluster can have the location.
If `up` exited at the refusal, a service manager would restart the clone until a start met a failover or a restart of the original, and passed.

## Cost

One write for each term. Empty disks on another machine, or after a reboot, start 7 s later.

## Tests

- `tests/identity/test_clone_check.py::test_empty_disks_are_refused_beside_a_leader_on_another_machine`
- `tests/identity/test_clone_check.py::test_empty_disks_send_no_challenge_that_no_leader_could_answer`
- `tests/system/test_clones.py::test_clone_starts_only_once_its_original_has_stopped`
