# A member that started alone adopted the changed quorum of a rehearsal

If a rehearsal ran at an address in the original's `nodes`, and had changed its quorum more often than the original, a node that reached none of its members adopted
the rehearsal's quorum.

Status: fixed.

- **Found by:** a review of the restore fixes.
- **How it showed:** a, b and c were stopped, and a cluster with their secrets ran `quorum add` on d. Node a started first, and stored that cluster's members.
- **Cause:** [a record without a common node](quorum-adopts-record-of-rehearsal.md) needed only a higher generation, because every member may have been replaced.
- **Fix:** the first change of a quorum records its `founding_members`. A record without a common node must have the same ones, or one of the node's own members among them.
- **Cost:** one more field in the record. A rehearsal whose first change was made by an earlier release has no such field, and a node with an empty disk
  has none to compare. [A later fix](quorum-empty-node-joins-rehearsal.md) covers those.
- **Tests:** `tests/system/test_quorum_of_another_cluster.py::test_member_that_starts_alone_ignores_a_copy_with_a_higher_generation`, and
  `tests/cluster/test_quorum_keeper.py::test_stale_node_adopts_the_descendants_of_its_record_and_no_copy`.
