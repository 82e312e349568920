# Replacements that started before the survivor restored into a new bucket prefix

With S3, if two of three machines were replaced at other addresses and started before the survivor, the restore succeeded without the bucket's records (BK4).
The survivor then refused to start.

Status: fixed.

- **Found by:** the independent test of the operator's tools.
- **How it showed:** the runbook for a lost majority restored 588 of 888 records. If the survivor started first, it restored all.
- **Cause:** an empty node that reaches no peer creates a prefix. It left that only for the prefix of a majority of the members, which was lost.
  The restore took the prefix of most nodes, and made the replacements the majority.
- **Fix:** a node with `--restore` whose prefix is empty joins that of any peer in its quorum, if that has objects and the cluster owns it.
  The restore refuses, before it replaces a member, while the nodes use several prefixes of which one has objects.
- **Cost:** a restore in the first seconds after the survivor's start may be refused, and must be repeated.
- **Tests:** `tests/system/test_restore_with_late_survivor.py`.
