# `restore --replace` misses a member that joined during an outage of the archive

Status: fixed.

## Found by

The independent, model-run test of the late fixes to restores and membership, on unchanged nodes in network namespaces.

## How it showed

The original could not reach its archive, and `quorum add` and `quorum remove` succeeded. Its former members were killed. The restore exited 0 without `--original-stopped`,
and the original answered 20 of 20 predictions with the score of a user whom the replacement had erased.

## Cause

The restore probes the members in the archive's claim. The leader recorded a change there only after it had taken effect, and only if the archive answered.

## Fix

A claim also names the node that is being added, and the restore probes it. An addition takes effect only after the leader has read that claim back from the archive.
A removal does not wait, because the claim then names more nodes than the quorum has.

That alone failed the repeated test. The waiting node already ran a controller, which had seen a leader, and so led without reading the claims once the killed members started again.
A joining or leaving node that is no member now takes over only with the start-up checks.

## Rejected options

Probing every node that the archive lists misses one that joined the cluster during the outage. Asking the running supervisors finds nothing if all known ones are stopped.

## Cost

`quorum add`, and the addition within a drain or an automatic replacement, wait while the archive is down. No erasure is acknowledged then either.
A claim has the new field `joining_members`, which 0.8.0 ignores. A leader of 0.8.0 does not wait.

## Tests

- `tests/deploy/test_quorum_changes.py::test_node_becomes_a_member_only_once_the_archive_names_it`
- `tests/identity/test_original_stop.py::test_node_that_was_joining_at_the_last_claim_must_confirm_its_stop`
- `tests/identity/test_joining_controller.py::test_only_a_member_takes_over_without_the_start_up_checks`
