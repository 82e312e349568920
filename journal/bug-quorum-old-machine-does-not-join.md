# An old member does not join a cluster that was restored on new machines

A member that returns with its disk after a restore on entirely new machines keeps its old quorum and never joins. Once `restore --from-disks` has
merged its records, purges wait for it (OP10). Destroy its disk after the merge, and remove the node.

Status: open.

- **Found by:** the independent test of the quorum fixes.
- **How it showed:** a backup of a, b and c was restored on d, e, f and x, which then ran `quorum add x`. Node a started with the new `nodes`, and waited
  for b and c. The cluster reported no `unread_data`, and `store_down` after the merge.
- **Cause:** the restored cluster has other [founding members](bug-quorum-adopts-changed-rehearsal.md), so it looks like a rehearsal. Before that
  field existed, the node joined once the restored cluster had a higher generation.
- **Fix:** none yet.
- **Tests:** `tests/system/test_old_machine_after_restore.py`.
