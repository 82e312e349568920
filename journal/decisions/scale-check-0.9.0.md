# Faults at scale before the release

## The question, written before the run

An independent, model-run test of 0.8.0 on 45 machines found six faults. Five have had fixes since, but only a crash of all nodes was tried again on separate machines.
**Do the promises still hold at that shape when zones lose power or are cut off during waves, and when all nodes restart under load? Which of the six finds remain, and how long does each recovery take?**

One machine cannot answer that. Sums form several rows only from 32 nodes on, a power loss must drop the unsynced writes of one zone alone, and 45 nodes on shared CPUs would measure the CPUs.
The earlier test's shape is the smallest whose figures can be compared with its own.

## The method

5a857aeb, unchanged, tested by a model that wrote none of it. One run, 111 core-hours. The 45 nodes (6 of 8 cores, 39 of 4) had three zones, TLS, an archive bucket, six slots each, 4,096 shards and 200 million records.
The import was trained after 90 s. Disks were not capped. The machines were virtual: their hosts took 6% of the median node's CPU time, and 44% of one node's. The earlier test ran on other machines, so compare the times loosely.

For 17 minutes, the earlier test's recorder sent 20 small ingests, 3.5 single erasures and 250 recorded predictions a second, and a wave of 460,000 to 500,000 accounts every 90 s. `prediction_load.py` added 30,000 predictions a second,
hedged after 50 ms, and another client read the health every second. The clients reached both sides of the partition. A power loss killed a node's processes and dropped its unsynced writes. The whole sequence was rehearsed on three local nodes.

## Every checked promise held

- None of 208,606 recorded replies in 6,296 versions was older than an acknowledgment. No direct reply was older than an earlier one, and each version had one score on all predictors. The load generator's 30.1 million replies passed the same checks.
- All 3,700 erasure requests, with 5.3 million accounts, kept their `first_clean_version`, had the generator's count, and were purged. The final count of 182,639,242 records was exact.
- All 4,096 audits matched, and each predictor's scores equalled independent training on the export.
- None of 6,890 erased users' texts was in any data directory. Each of 88,935 kept ones was on exactly three nodes, in three zones. That search finds texts, not hashes or weights, and ran once, after the last purge.
- No prediction of the SDK or the load generator failed, except while all nodes restarted. No reply had fewer than 4,033 voters.

## Waves

| Wave | Fault | Recovery, s | Purged, s |
|---|---|---|---|
| 1 | None | 5.1 | 47 |
| 2 | A zone loses power 2 s into it, for 27 s | 7.3 | 238 |
| 3, of new accounts | None | 5.8 | 147 |
| 4 | A zone is cut off 2 s into it, for 90 s | 7.7 | 115 |
| 5 | That zone rejoins 2 s into it | 7.7 | 285 |
| 6 | **The leader's zone loses power** 2 s into it, for 37 s | **8.9** | 195 |
| 7 | None | 4.2 | 106 |
| 8 | All nodes lose power in its purge | 4.5 | 83 |
| 9 | None | 3.9 | 26 |
| 10 | None | 4.2 | 43 |
| 11 | All nodes lose power 2 s into it | 29.5 | 86 |

The sixth took 13.3 s with 0.8.0, and the target is 9 s. It is no valid run by the benchmark's rule, because five of the load generator's predictions took over 1 s at the power loss, the slowest 1.75 s.

## Zones

| Period | Direct requests to the other zones that got 503 | With 0.8.0 | One erasure acknowledged: p50; slowest, s |
|---|---|---|---|
| Before any fault, with a wave (all zones) | 0 of 25,039 | 0 of 29,714 | 0.35; 6.8 |
| A zone has no power | 0 of 3,148 | | 1.2; 5.4 |
| The minute after its start | 0 of 7,319 | 101 of 2,801 | 0.48; 1.4 |
| A zone is cut off | 0 of 9,970 | 93 of 7,370 | 0.52; 5.1 |
| The minute after it has rejoined | 0 of 7,346 | 28 of 15,710, in all zones | 0.33; 1.8 |
| The leader's zone has no power | 0 of 4,214 | 32 of 3,557 | 0.39; 5.3 |
| The minute after its start | 0 of 7,242 | 295 of 3,937 | 0.45; 2.9 |

So the target of none is met, with 0 of 39,239. Half of a started zone's predictors answered after 5.4 s, and half of the rejoined zone's after 1.4 s. The cut-off zone answered nothing from 0.1 s after the cut.

## Restarts of all nodes under load

| Seconds from the first node's start | An erasure is acknowledged | **Half of the predictors answer** | All do | Every trainer reports |
|---|---|---|---|---|
| Power loss, 28 s after a wave began | 8.8 | **13.3** | 14.3 | 19 |
| SIGTERM, which took up to 2 s | 9.4 | **10.7** | 11.5 | None was reported missing |
| Power loss, 2 s into a wave | 8.7 | **10.8** | 12.1 | 24 |

The target is 20 s, and 0.8.0 never answered under load. No predictor failed a recorded request after its first answer. The last crash came before the wave's jobs, so no row shows the loss of nearly all models.

## The health

Of 971 samples under load, 337 were `healthy`, 618 `degraded` and 6 `down`, and 10 got no answer in 3 s. The last two kinds came only while all nodes restarted and no predictor answered.
`degraded` was mostly `copies_missing` (533 samples) and `store_down` (173). `link_down` appeared in 15 samples, all within 14 s of a start or of the partition's end. The notice `disk_slow` was in 761, and named the starved node in 578.

## The six earlier finds

| With 0.8.0 | Now |
|---|---|
| No predictor starts after a restart under load | Gone in three of three. One reducer was sampled after the last: its peak was 0.54 GB. |
| Healthy predictors refuse requests when a zone leaves or returns | Gone, and the health was never `down` for a zone. |
| `objects_lost` after a power loss | Not seen in four power losses. |
| Purges fall behind after faults | **Partly remains.** All nodes but one had purged 23 to 60 s after each return or restart, and the sweep's warning now has its reason. One node took minutes, as below. |
| The load generator does not recover from a lost zone | Gone. It also caught up within 6 s of the predictors after each restart. |
| A first import serves few records without a notice | Gone. `first_training` lasted through 2,757 voters, and all shards voted 30 s after the first. |

## New finds

None breaks a promise. They were seen in this run only, and their causes were read, not proved.

**1. [One node that is short of CPU time holds back every purge for minutes.](../bugs/store-pacing-holds-purges-on-starved-cpus.md)** The status named one node as the only blocker for 155 s, 45 s and 108 s, while its host took 39 to 64% of its CPU time. Wave 9, in which it lost 9%, was purged in 26 s.
In three stack dumps of its store, the threads of purges, repairs and models waited in `IoScheduler._wait_for_turn`, at 5.6 to 8.3 MB/s. Its probes took 19 to 115 ms, against 0.4 ms when idle, and the disk had I/O in progress for under half of a sample of 3 s.
So the pacing seems to take slow probes for a congested disk, and steady ingest then uses most of the rate. The first wave's purge took only 47 s at 47%, so it also needs a backlog.

**2. [After a power loss, a node trains nothing until it has rebuilt its tombstones from the ledger.](../bugs/tombstone-footer-is-not-flushed.md)** Each of the four power losses damaged the oldest tombstone file of every node that it hit, and usually the later files too. That logged 390 errors.
`_write_run` flushes a large file's tables, but never its footer, and a trainer reports only once its index is loaded. With 5 million tombstones, the last trainers reported 15 s after the first acknowledgment, which is half of the last wave's 29.5 s.
The planned restart had no such delay. The rebuild grows with the ledger, and the runbook for a power loss does not mention it. A kernel that writes dirty pages back within 30 s would lose only recent files, so these machines may overstate it. 0.8.0 has the same code.

**3. The load generator's predictions are late for 2 s when a zone starts.** 9,679 and 6,611 took 1 to 1.4 s, about 5 s after each start, when the returned predictors begin to accept connections. In those minutes the SDK's slowest took 0.35 s,
and no direct request to another zone took 1 s in those seconds. So the cause is probably in the generator, whose limit of 1 s such a run fails.

**Not examined:** the largest process of a node, which at the end was its store, grew to 4.3 GB on a machine of 16 GB, and hardly shrank until its restart. The buffer pool's limit there is 2 GB.
