# The lifecycle run

## The question

Can a platform run the cluster with no operator? `python -m faults.lifecycle` replaces every machine, grows from 5 to 12 nodes and back, rotates every secret and upgrades, under the fault
harness's workload and with its checker. `faults/README.md` has the phases.

## Choices

- **The platform knows only what Kubernetes knows:** two readiness probes and 10 s. It does not ask `/health/stoppable` or wait for purges between machines, which would have made the run easier.
- **The oldest nodes leave.** Removing the newest, as a StatefulSet does, moves no seat. This way the whole quorum moves, and the last replacements find the cluster only through the archive.
- **A crashed machine loses its address first,** so its peers get no reset, and packets to the old address vanish.
- **Each node's predictor is checked by itself,** besides the SDK. Only that of the node being replaced may fail, or take over 2.5 s.

## Runs

The first five ran on six CPUs that two other workloads shared, on a machine with a load average of 60 to 370.

| Seed; phases | SDK predictions failed | Direct ones that had to be answered, and were not | Lost, wrong or unpurged | Then |
|---|---|---|---|---|
| 0; replace, grow, shrink, replace | 0 of 3,945 | 4 of 29,146 | None | |
| 2, with a bucket; upgrade, replace | 0 of 2,810 | 58 of 17,090 | None | The harness was changed |
| 3; rotate, replace | 0 | 0 of 16,560 | None, but the run ended when a node exited | [The product was fixed](../bugs/etcd-join-asks-a-lagging-peer.md) |
| 0; all | 0 of 10,966 | 64 of 82,422 | None of 2,222 erasures | One more search left the clients' process |
| 0; all | 0 of 11,869 | 156 of 85,760 | None of 2,248 erasures | |
| 0; all, on 32 idle CPUs | 0 | 0; with the SDK's, 89,397 had to be answered | None of 1,836 erasures | |

**Only the run on idle CPUs passed every check.** Nothing was fixed before it, so it shows that the failures need starved CPUs, and not that they are gone. Its longest acknowledgment took 26 s.

The two complete runs on six CPUs replaced ten machines, added seven, drained seven, rotated every secret and upgraded, with no operator's step. The SDK never failed,
nothing was lost, and every erasure was purged. But single predictors missed requests, all of them while eleven or twelve nodes ran on the six CPUs. In the replacements, rotations and upgrades of those two runs, no predictor missed one.

- **During the growth**, predictors returned 503 or timed out: 58 and 68 requests. That was [a bug](../bugs/serving-growth-under-starvation.md).
- **During a drain**, six and nine predictors missed requests in the same second: 6 and 88. The clients' process was stalling at that time, for 1 to 3 s with 0.1 to 0.6 s of CPU time, so the record cannot say whether the predictors were late.
- The longest acknowledgment took 95 s, in the same phase. With five nodes it took up to 27 s. Some of that is the client's: it waits 12 s for a gateway at a vanished address.

**In the first two runs, the timeouts that were examined were the harness's own.** In those seconds its clients sent nothing, even a failed name lookup took 4 s, and the leader logged its progress every second. Disk searches
held the GIL, and listings of processes and `sync` ran on the event loop. They moved to another process and to threads. No limit, rate or check changed, and the log now reports each stall of the clients.

## After the fixes of availability

These runs have the fixes of [the late models](../bugs/serving-growth-under-starvation.md), [the end of a lease](../bugs/serving-lease-ends-before-its-renewal.md) and
[the harness's timeouts](../bugs/harness-stall-counted-as-timeout.md). All have seed 0. Other workloads shared the CPUs in each.

| Phases | CPUs; load of the machine | Predictions that had to be answered | Of those, failed | Result |
|---|---|---|---|---|
| grow | 4; about 300, and the host took 25% | 2,520 | 0 | **Failed** P7 and the controls of the disk search: the new nodes were not all ready for 10 s within 180 s |
| all | 32; 33 to 60 | 90,313 | 0 | Every promise held, with 1,862 erasures |
| grow, without the fix of the late models | 4; 50 | 5,623 | 0 | Every promise held |
| grow | 4; 75 | 6,244 | 0 | Every promise held |
| grow, without that fix | 4; 93 | 5,729 | 0 | Every promise held |
| grow | 4; 105 | 5,914 | 0 | Every promise held |

In the complete run, none of 12,235 SDK predictions failed. The slowest took 0.43 s, the slowest direct answer 0.71 s, and the longest acknowledgment 17 s. Its clients logged no stall.

The growths on four CPUs do not show what the fix of the late models gains, since both runs without it passed too. Only its scripted test does. A third pair was not run.
