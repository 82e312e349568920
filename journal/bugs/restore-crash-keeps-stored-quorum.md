# A restore that was killed after its commit left the lost members in an existing etcd

With your own etcd, a restore onto new machines could commit and print its result before it had replaced the stored quorum. If it was killed then,
the nodes adopted the lost members at their start, and the cluster stayed down.

Status: fixed.

- **Found by:** a review of the restore fixes.
- **How it showed:** a restore onto c, d and e was killed after its commit. After the start, c had a, b and c in `quorum.json`.
- **Cause:** [the record was replaced](restore-keeps-stored-quorum.md) last, and nothing marked the restore as unfinished in between.
- **Fix:** the restore replaces the record after its checks and before its commit.
- **Cost:** none.
- **Tests:** `tests/system/test_restore_with_stored_quorum.py`, with a crash point.
