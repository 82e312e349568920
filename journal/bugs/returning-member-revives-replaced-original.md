# A replaced cluster serves a purged user when its stopped members start again

Status: fixed.

## Found by

The independent, model-run test of the restore fixes.

## How it showed

Three nodes were cut off from their archive, and two were killed. `restore --replace` exited with 0 without `--original-stopped`. After a purge in the replacement, the two nodes
started again, and the original answered 204 of 204 predictions from the version with the purged user. With all three killed, it answered none.

## Cause

The [check of the original's stop](replaced-cluster-keeps-serving.md) needed only a majority of stopped members, and assumed that those read the claims before they serve again.
But the third controller had seen a leader run, so it skipped the start-up checks and led as soon as it had a majority. An unreachable member can do the same.

## Fix

Every member must refuse connections or confirm its stop. The restore waits for a running member, and refuses without a write if one is unreachable. The error names those members.

Rejected: reading the claims in every failover, which makes an outage of the archive block it; and accepting an unreachable member beside a majority that has seen the claim,
because a member's refusal does not show that the ledger has stored the replacement.

## Cost

A replacement needs `--original-stopped` if even one member's machine does not answer. It makes no additional call.

## Tests

`tests/identity/test_original_stop.py::test_running_minority_must_confirm_its_stop`, `tests/identity/test_original_stop.py::test_unreachable_member_is_refused_without_a_write`
