# A merge of two old disks ran under their lost quorum

After a restore on new machines, two old members could return for `restore --from-disks`. If they started last, the command used their ledger and metadata
instead of the cluster's. It asked for a flag, and then wrote the records of a user whom only the restored cluster had erased.

Status: fixed.

- **Found by:** a test of the fix for [an old member that does not join](quorum-old-machine-does-not-join.md).
- **How it showed:** a backup of a, b and c was restored on d, e and f, without an archive. With a and b listed too, the merge failed with "the ledger does not
  answer on ['c']". With `--allow-lost-ledger`, it applied only the erasures of a and b.
- **Cause:** without a data directory, the command starts from the first five nodes. They overlapped both records, and the higher `history_number` won.
- **Fix:** the command is refused while two unrelated quorums each have a running majority. The first attempt preferred the record whose members are all in
  `nodes`. An independent test showed that it then chose empty replacements over two intact members, so that a purged user returned, and that it missed
  new machines after the fifth entry. It was undone.
- **Cost:** old members are merged one at a time.
- **Tests:** `tests/cluster/test_quorum_keeper.py::test_command_refuses_the_majorities_of_two_clusters`.
