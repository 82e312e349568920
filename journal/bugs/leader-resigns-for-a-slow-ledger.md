# A ledger that is slow for everybody costs the leader its term

While a majority of the ledgers answered nobody, the cluster had no leader, so no job, fence or status either.

Status: fixed.

## Found by

The [second run of the large profile](../decisions/large-runs.md), in which [a wave overloaded the ledger](ledger-large-wave-overloads-reads.md).

## How it showed

The controllers' logs, in seconds from the first timeout of a probe:

| | |
|---|---|
| 3.4 | The leader resigns, because a write has timed out. |
| 8.8 to 16.8 | Four attempts to take over fail, each after the 5 s of a read of the watermark. |
| 20.1 | A standby leads. Its first write times out too. |
| 27.2 | It resigns. |
| 32.8 | The first controller leads again. |

## Cause

A leader resigned whenever a ledger command failed for 5 s, since [it may be cut off](leader-without-ledger.md). But a takeover must read the watermark, to detect a rollback, so nobody can take over while the ledger
fails for all. The 29 s were the ledger's overload, and no timeout of the election. The resignations probably prolonged it, since each closed the jobs, whose successors read the tombstones again.

## Fix

Once a command has waited 0.5 s, the leader asks the other controllers to rewrite the watermark. It resigns only if one of them could, or if none answers. Otherwise it repeats the command without a limit.
So the time until a leader that is cut off resigns is unchanged.

## Tests

- `tests/system/test_ledger_outage.py` pauses every ledger.
- `tests/services/test_ledger_probe.py`
