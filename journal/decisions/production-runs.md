# The production profile in 0.8.0

## The question, written before the run

`production` was last run with 0.3.0, and [`large`](large-runs.md) costs too much for a run with faults on data that fits its checks. **Do 16 machines meet the targets for a wave and an import, and how long does a wave take when a
zone is cut off, or the leader's machine is lost?** The answer depends on separate disks and links, and on machines that fail as a whole. A valid run with the leader's loss also shows whether recall really falls then.

0a8a5f5a, two runs on the same machines, 53 core-hours in all. **Both passed every check.** Neither was alternated with an earlier release.

## Without a fault

| 50,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 2.4 | 3.5 | **4.1** |
| Purged, s | 5.8 | 27 | 74 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.16; 0.30 | 0.19; 0.61 | 0.16; 0.47 |
| Mean ms of the last job: slot; job; publication; serving | 1,143; 641; 20; 264 | 2,512; 204; 12; 245 | 2,659; 304; 0; 335 |

The import was trained after 200 s, and after 210 s in the second run. It includes one compaction, which disks of 24 GB need. Ingest to vote took 8 to 12 s at p99.

The target of 2.5 s is missed by the jobs: the last of 1,024 starts after 2.7 s, so each of the 128 slots needs a third of a second for one. A job has about 0.14 CPU-seconds. That is the same gap as at `large`, with a quarter of
the jobs for the leader, so the leader's thread is probably not its only cause. No profile was taken here.

## With faults

| Fault | Shape | Recovery, s | On the cluster's clock | Slowest prediction of the first driver, s |
|---|---|---|---|---|
| The leader's zone, 6 of 16 nodes, is cut off 0.5 s into the wave, for 43 s | Adjacent | **17.2** | 6.2 | 0.36 |
| The leader's machine is cut off 1.1 s into the wave, and then killed | Uniform | **7.8** | 7.6 | 0.26 |

The next leader began 2.1 s after the cut of the zone. The cluster had finished that wave after 6.2 s, but the benchmark's client waits 15 s for a gateway that has fallen silent before it asks another, and so measured 17.2 s. The SDK
probes a silent gateway after a second, but was not the client here. So the target's own measure is missed, and the client is the next thing to change.

Recall stayed above 99% through the loss of the leader. That supports the explanation of the fall that `large` reported with the wrong seed.

## A slow link, and the zone again

**The question, written before the run:** how long does a wave take with one link at 20 Mbit/s, which has not been measured at this size? And does the lost zone meet its target now that the benchmark's client fails over as the SDK does?
Both need separate links. The run is also the first of the shorter publication on real machines, before a run of `large` depends on it.

c8f045da, 45 core-hours. **It passed every check,** and no prediction of the first driver took over 0.4 s. The hosts took 27% of the nodes' CPU time in the first wave, and up to 61% on one, so its times do not compare with those above. The import took 234 s.

| Fault | Shape | Recovery, s | One erasure acknowledged, p50, s: before the wave; in it |
|---|---|---|---|
| None | New | 5.2 | 0.41; 1.16 |
| One link at 20 Mbit/s, from a minute before the wave | Adjacent | **50.7** | 11.8; 30.7 |
| The leader's zone, 5 of 16 nodes, is cut off 1.6 s into the wave, for 52 s | Uniform | **11.7**; 11.2 on the cluster's clock | 0.69; 2.98 |

- **The slow link found [a bug](../bugs/sums-slow-store-blocks-all-reducers.md) that no local test had.** The wave's jobs had ended after 6.5 s, but most predictors loaded no version for 16 s at a time, and two healthy ones refused requests. Five nodes
  with small data had taken 4.9 s. Before the wave I also extracted a trace on every node, which takes a core for a few seconds. I lifted the limit after four minutes, when the purge had not ended.
- **The client no longer adds to the zone's time.** The target of 9 s is still missed. This wave has no trace, so the shares of the election, the lost jobs and the hosts are not known.
- **Without a fault,** slots spent 40% of their time on writes to other machines and reads from them, 16% waited for the admission, and 7% computed. Three machines had lost over half of their CPU time to the host, and a job waits for its stores.

## The released code

**The question, written before the run:** does the fix for the slow link hold on the machines that showed the bug, and what does a wave without a fault take after the last changes? The local reproduction had eight nodes on one machine, and did not finish.

fe843b56, 40 core-hours. **It passed every check.** The hosts took 10 to 18% of the CPU time in the two traced waves. The kernel needed 85 ms for a job, which for a shard of `large` would be 71 ms, so these were slow machines too. The import took 222 s.

| 50,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 4.1 | 3.8 | **4.3** |
| Purged, s | 15 | 55 | 68 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.32; 0.55 | 0.28; 0.44 | 0.29; 0.50 |
| Last job ended: half of the machines; 90%; the last | 2.99; 3.30; 3.36 | Not traced | 3.23; 3.59; 3.60 |
| A slot until the 90%: computing or runnable; waiting for other machines; for the leader or the admission; no job left | 16; 40; 18; 22% | | 67; 3; 8; 14% |

The uniform wave is now bound by its jobs' CPU time, and 0.7 s follow the last. **New accounts took 4.1 s, and 5.2 s in the run before, where the first run had 2.4 s.** In both, slots waited 40% of the time for writes to and reads from other machines. The first run has no
trace and had other hosts, so a loss from the changes in between is not excluded.

**One link at 20 Mbit/s: 5.2 s, where it took 50.7 s before the fix.** That was a further adjacent wave from `repeat_waves.py` at the full load, a minute after the link was limited. Single erasures took 0.33 s before it and 0.70 s in it, and every prediction was answered within 1 s.
It has no purge, comparison of scores or audit. The slow node itself stopped reporting and fell behind with its copies, and 133 erasures were not purged after 81 s.
