# What an acknowledgment waits for

## Problem

On 63 machines an acknowledgment took 1.6 s under ingest and 0.25 s without. In the uniform medium wave it had gone from 87-106 ms in 0.7.0 to 133-210 ms
([the comparison](wave-after-the-fixes.md)). The only metric was the total. The targets are 0.15 s when quiet and 0.5 s in a wave.

Roofline: a ledger lookup and an append (4 to 10 ms), three commits (10 ms each between zones), two archive writes with a listing each, of which one runs beside the
load (40 to 100 ms in a bucket), one load of a changed model (30 ms) and two rounds. That is 0.11 to 0.17 s.

## Stages first

`expunge_erasure_stage_seconds` has a sum and a count for twelve stages, which add up ([the reference](../../docs/reference/metrics.md#the-stages-of-an-erasure)). A histogram for each
would be 450 series, and quantiles of stages do not add up. For a wave, the retrain's stages are those of the job that is published last.

## Behind freshness

[A model](../experiments/leader_model.py) runs the real leader against a predictor whose sums share a processor and take 0.2 s and more. With 1,024 shards, ingest and 2 erasures a second it gave
an acknowledgment of 0.84 s, of which 0.73 s was the stage `load`. **Wrong guess:** that a fence was queued behind one version of new records, and needed to overtake it. The
predictor was busy 98% of the time: each erasure causes two whole sums, beside those of the ingest. No order of versions helps a saturated resource.

With a fence as one changed model, which a predictor subtracts from a sum that it holds, the same model gives 0.11 s (`--delta 0.03`) **without any change in the leader**. A group is committed only
once it is loaded, so a fence always differs by one voter from a sum that the predictors hold. Holding groups for a pending acknowledgment, and replacing an open offer early, were
therefore not built. Groups of new records became rarer on many nodes, since each costs every node a sum.

## Behind the slowest predictor

With that in place, 63 machines gave a median of 0.9 s, and these means in ms: ledger 73, commit 37, load 353, **leases 1,062**, report 213. A version is active once half of the predictors hold it, but the
acknowledgment waited for the last, and some machine is always starved by its host.

| Option | Verdict |
|---|---|
| A shorter lease | It shortens only the worst case, and makes every pause of the grantors an outage. |
| A predictor that lags by 0.1 s confirms the version and holds all requests | A client that uses only that predictor would wait, and get 503 after 2 s, where it had answers for a whole lease (P4). |
| **The same, but only if it has answered nothing for 50 ms while requests wait for the newer version** | Chosen. Those requests wait in any case. |

A client that returns with an old token after such a silence now waits too. That is the cost. Four rules keep it small:

- The version must be active. The first design lacked this, and seed 3137 of the simulation failed: one restarted grantor required a version that nobody could load, and a predictor promised it
  and stopped, although the other two grantors would have kept it serving.
- A predictor keeps one promise before it makes the next. Otherwise a stream of erasures would keep the required version ahead of its loads, and it would never answer.
- A promise extends no lease. A predictor that cannot load leaves the service when it did before.
- It is made only while no admitted request is unanswered, so I6 holds as it stands.

The simulated predictors promise whenever a request waits, and the planted bug `promise_ignored` shows that the checker notices an answer below a promise. A predictor whose process is
starved, and not only its load, still delays the acknowledgment by one round.

## The six durable steps

They stay. The lookup and the append make a repeat join its original, and the first commit fences. The last three store the acknowledgment's time: a commit, the archive's record, and a commit.

- Replying after the archive's record would save one commit, 3 ms of 33. But a new leader would show `queued` after the client had seen `acknowledged`, and could record a missed deadline.
- Writing the record beside its commit would let two leaders archive different times.
- The listing of the claims after the entry's append is implied by the one after the record. It runs beside the load, so removing it would gain nothing.

The stage `archive` was 0 to 22 ms in the medium runs, and `report` 25 to 160 ms, mostly spent waiting for the commit in progress.

## The regression in the medium wave

Ten individual erasures a second around a uniform wave, on a virtual machine with 32 cores and a busy host. Two runs of each commit, two waves in a run. "After its time" is from the cluster's
`acknowledged_at` until the client has the reply: the stage `report`, and then the gateway. Medians in ms, with the host's steal time for the run:

| | Steal | Acknowledged | After its time |
|---|---|---|---|
| 5c8e6166 | 198 s | 569, 688 | 181, 198 |
| 5c8e6166 | 38 s | 316, 376 | 75, 114 |
| ce655e44 | 159 s | 354, 202 | 94, 31 |
| ce655e44 | 40 s | 197, 331 | 50, 81 |

Under `auto`, each erasure of an id with 7 to 15 digits read the stored signs from etcd **after** its acknowledgment, and a wave's lists were toggled in Python on the same gateways. That read now runs
beside the erasure, and a list is toggled only if the other sign is stored. The later commit has other changes too, and the host's noise is as large as the difference, so **the cause is likely and not proved**.
The earlier comparison had about three samples in each wave. The stage `archive` stayed at 0 to 1 ms in three of the four later waves, which clears the first archive write and its listing. The second listing is part of `report`, and was not timed alone.
