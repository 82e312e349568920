# An idle leader that is cut off from the ledger keeps leading

If an idle leader cannot reach the other members' ledgers, erasures get 503 until something unrelated commits.

Status: fixed.

## Found by

The independent test of serving.

## How it showed

In five of seven runs, the first acknowledgment came after 24 to 44 s. Any commit hides the bug, and one more run before the fix did not show it.

## Cause

Only an overdue watermark made the leader step down. An erasure's lookup and its append precede any commit, so no watermark was due, and
they were repeated without a limit.

## Fix

Every kind of ledger command has the same timeout of 5 s, from when it is first sent. A leader that steps down also removes its key, and lets the
other controllers take over first.

## Cost

An idle cluster without a ledger majority now also loses its leader at the first erasure, as it already did at the first ingest. That was [corrected later](leader-resigns-for-a-slow-ledger.md).

## Tests

tests/control/test_leader.py::test_idle_leader_steps_down_when_a_ledger_command_before_any_commit_times_out fails without the fix, for both commands.
