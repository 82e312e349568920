# Replacing each volume after the readiness probe loses objects

A gateway was ready as soon as it reached a leader, and `remove-node` printed "Removed" at once. Deleting the next volume then lost records (P7).

Status: fixed.

- **Found by:** an evaluation that ran the nodes as an orchestrator does.
- **How it showed:** five nodes behind slow links lost 35 objects, and the jobs of 22 of 64 shards failed. With pulls delayed by 10 s
  instead, the only segment of three of four shards was lost.
- **Cause:** neither looked at the copies.
- **Fix:** [both wait for them](../decisions/readiness-after-a-start.md).
- **Cost:** a rolling replacement takes as long as its repairs.
- **Tests:** `tests/system/test_rolling_replacement.py`, `tests/services/store/test_catch_up.py`.
