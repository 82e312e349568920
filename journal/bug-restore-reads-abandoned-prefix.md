# A restore reads the bucket prefix that its nodes have just left

With S3, if the survivor of a lost majority starts seconds after `restore --backup`, and its replacements know its quorum from an earlier start
without `--restore`, the records since the backup are deleted (BK4). Start every node with `--restore` before the command.

Status: open.

- **Found by:** the independent test of the quorum fixes.
- **How it showed:** without a ledger archive, the survivor started 4 s after the command. The restore exited with 0 and had one of two records.
  The next start swept the other one from the bucket.
- **Cause:** `check_common_prefix` skips a node that does not answer, and `replace_lost_members` then waits 10 s for it. The replacements
  [join its prefix](bug-restore-replacements-create-prefix.md) meanwhile, and the command lists their empty one, which it has cached.
- **Fix:** none yet.
- **Tests:** `tests/system/test_restore_with_returning_nodes.py`.
