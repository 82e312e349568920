# A node that reached only one listed address joined the rehearsal there

If a rehearsal ran at an address in the original's `nodes`, a member with an empty disk that started before its peers joined the rehearsal. So did a member
with its disk, if a release before 0.6.0 had changed the rehearsal's quorum. The original then waited for that member.

Status: fixed.

- **Found by:** a review of [the previous fix](quorum-adopts-changed-rehearsal.md).
- **How it showed:** a, b and c listed d, and their backup was restored on d, e and f. They stopped, and a started first with an empty disk. It logged
  "the quorum's members are d, e, f", and etcd on b and c did not start.
- **Cause:** without `founding_members` on both sides, any higher generation from any configured address counted as a descendant.
- **Fix:** `exchange_quorum` ignores such a record unless it or its sender shares a node with the own record, or `nodes` lists most of its members.
  It is still adopted under `--restore`, and if every proposed member is empty, because the sender may then be the only survivor.
  With S3, that alone left the node with the rehearsal's prefix. It now prefers a prefix whose owners are all listed to that of such a peer.
- **Cost:** a node whose outdated `nodes` reaches only a minority of an entirely replaced quorum waits until that list is updated.
  [Other lists remain ambiguous](quorum-empty-node-proposes-rehearsal.md).
- **Tests:** `tests/system/test_quorum_of_another_cluster.py::test_empty_member_that_reaches_only_a_copy_waits_for_its_peers`, and `tests/cluster/test_quorum_keeper.py`.
