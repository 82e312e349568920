# An old member does not join a cluster that was restored on new machines

A member that returns with its disk after a restore on entirely new machines keeps its old quorum and does not join, so the cluster reports no
`unread_data` for it (OP10). It joins once `restore --from-disks` has merged its disk.

Status: fixed.

- **Found by:** the independent test of the quorum fixes.
- **How it showed:** a backup of a, b and c was restored on d, e, f and x, which then ran `quorum add x`. Node a started with the new `nodes`, and waited
  for b and c. The cluster reported no `unread_data`, and `store_down` after the merge.
- **Cause:** the restored cluster has other [founding members](quorum-adopts-changed-rehearsal.md), so it looked like a rehearsal. Before that
  field existed, the node joined once the restored cluster had a higher generation, and never otherwise.
- **Undone:** a node that reached none of its members adopted a higher generation if its `nodes` listed every member of that record, and no majority of
  its own. A rehearsal's disk then joined the original too, whose next start was refused with `metadata_rolled_back`.
- **Partial fix:** purges no longer wait for the node after a merge.
  After its commit, a restore sends its record to every configured node, in `JoinRestoredCluster`. A node that runs with `--restore`, and lists all
  of those members but not all of its own, adopts it whatever its rank. A first attempt required only a listed majority. With two old members running,
  the restore selected their quorum, and d, e and f then left their own.
- **Rejected:** adopting any generation on the configuration alone. Replacements that start without `--restore` can found an empty cluster, and the only
  survivor would then leave its quorum before a restore has read its ledger.
- **Cost:** one more internal request. If the restored quorum has no higher generation, or two old members return together, they join only at the merge.
- **Tests:** `tests/system/test_old_machine_after_restore.py`, and `tests/cluster/test_quorum_keeper.py` for the records that must not be adopted.

## Fix in 0.8.0

With [the declared identity](../decisions/identity-of-connections-and-prefixes.md), the restored quorum has a higher incarnation, which the old member adopts. `founding_members` and
`JoinRestoredCluster` are gone. The tests above pass, with the test restore or the replacement declared.
