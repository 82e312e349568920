# Contradictions in the manual of 0.3.0

An independent reading of the manual found 14 pairs of statements that could not both be true. Where the code fell short of the stronger one, it was fixed.

| Subject | Settlement |
|---|---|
| Predictions after a power loss wait for the vote floor, or resume with the first shard. | [Fixed](../bugs/serving-floor-after-power-loss.md): they resume with any clean shard. The list of stops names the case. |
| The list of stops omits a token above every version. Predictions survive a failed ledger, or "can stop". | The list has the token. The runbook says that they continue until a queued erasure nears its deadline. |
| An erasure only moves forward, but a restore changes its state and times. | Its times now survive a rollback. It returns from `purged` to `retrained` only if old disks bring its data back, which is then the truth. |
| What overrides the vote floor. | The reference lists the deadline, a restore, a power loss and a failed audit, and says that the floor is the promoted ensemble's. |
| The floor counts shards with records, or trained shards. | Shards with records, less those that await their first training. |
| A saturated predictor delays acknowledgments, or does not. | None waits for its queue. A saturated CPU slows its switch of versions. |
| The search for damaged ids is empty unless ids are `string`, or finds `'@ann` under `auto`. | It finds that spelling. The reference was wrong. |
| An idle leader writes four revisions a second, or none. | None, unless a standby cannot reach it. |
| `retrained` needs a committed job, or a served model. | A served model, which is the stronger statement and what the code does. |
| Which ensemble replaces a rebuilt promoted one. | The one with the most records. |
| `erase_token` allows every command of the privacy manual but two. | But four, which the page names. Widening the token would break the table of scopes. |
| Every problem raises an alert. | Every problem above a notice. The alert for the quorum's members names grantors. |
| New records vote within 10 s, or 11.8 s. | [Fixed](../bugs/jobs-ingest-to-vote.md) by a shorter interval. The figure of 16 machines is that of 0.3.0, and could not be measured again. |
| The delays of two alerts. | The manual states them. |
