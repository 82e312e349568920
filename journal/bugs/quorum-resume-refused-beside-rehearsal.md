# `quorum resume` is refused beside a rehearsal

If `nodes` still lists most members of a running rehearsal, `quorum resume` is refused with "the quorums of two clusters", and the original keeps waiting (OP1).
Stop the rehearsal, and repeat the command. Empty no data directory of the original.

Status: fixed.

- **Found by:** the independent test of the quorum fixes.
- **How it showed:** a and b waited for c, and listed d and e, which ran another cluster with the same secrets. Release 0.6.0 resumed them.
- **Cause:** `fetch_current_quorum` makes [the check of a restore](restore-selects-quorum-of-old-members.md) for this command too, although its data directory names the quorum.
- **Fix:** none yet.
- **Tests:** `tests/system/test_resume_beside_rehearsal.py`.

## Fix in 0.8.0

With [the declared identity](../decisions/identity-of-connections-and-prefixes.md), the command does not reach a test restore, so `_check_single_cluster` is gone. The tests above pass, with the test restore or the replacement declared.
