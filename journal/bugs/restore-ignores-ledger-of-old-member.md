# The merge of an old member's disk ignores its ledger

After a restore on new machines without a ledger archive, `restore --from-disks` merges the records of an old member that has returned, but not its erasures (BK4).
So does the first restore, if the replacements started before the only survivor was in their `nodes`. The cluster then has users who were erased after the backup.
Send those erasures again, as after any `--allow-lost-ledger`.

Status: fixed.

- **Found by:** the independent test of the quorum fixes.
- **How it showed:** a, b and c purged a user after their backup, which was then restored on d, e and f. The merge of a's disk needed no flag, and `export` still returned the user's record.
- **Cause:** `Restoration._read_node_ledger` reads only the members of the selected quorum, although the restore scans the disk of every configured node.
- **Fix:** the store of every other disk reads that disk's ledger file for the restore ([decision](../decisions/required-archive.md)).
- **Cost:** one more read of a ledger for each former member.
- **Tests:** `tests/system/test_merge_of_old_ledger.py`.
