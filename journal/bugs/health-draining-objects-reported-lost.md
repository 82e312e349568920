# Objects on a draining store were reported as lost

If every copy of an object was on removed nodes that still ran, the health had `objects_lost` until they had handed it over. Its runbook advises a restore.

Status: fixed.

- **Found by:** a name in the notes of a lost branch.
- **Cause:** a member reads only from members, and each of them answered that it had no copy.
- **Fix:** the leader reports no loss while a store drains. A member stops listing a key as soon as it has the copy.
- **Cost:** a real loss shows as `copies_missing` until the drain has ended.
- **Tests:** `tests/control/nodes/test_membership.py`.
