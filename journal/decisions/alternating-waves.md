# 0.8.0 and 0.9.0 alternately, on the same machines

## The question, written before the run

**What do this release's changes to the admission, the jobs, the control log and the sums gain together, where each node has its own cores, disk and link?** `fleet` has no data and no links, and `medium` has 128 shards on four nodes.
Neither has 4,096 shards' fixed costs on 48 unequal machines. Sets of hosts [differ by 44%](large-time-breakdown.md), so only runs that alternate on one set can show a gain.

The smallest cluster with that shape has 48 nodes in three zones, most of them with 4 cores, and a fifth of `large`'s records. A wave [took as long there](large-runs.md) as at full size.

## The method

Six machines of 8 cores, which include the quorum, and 42 of 4, with six slots each, TLS, an archive bucket and disks of 125 MiB/s. Each release had its own data directory with 200 million records, and one ran at a time.
Six drivers sent 66,000 predictions, 15,000 records and 3.5 single erasures a second. A run is `experiments/repeat_waves.py --profile large --scale 0.6666667 --shapes uniform new --count 2`: two waves of 500,000 accounts, each
until it is purged. Both releases erased the same users, with the newer harness. The first run of each followed its import, and the others a restart. 0.9.0 is 5b1d2f2a, and only its first run was traced, which costs it some time.

It took 166 core-hours. Of those, 50 were my mistake: I started one release while nodes of the other were still stopping. Two new members saw that cluster, and rightly refused to join it. I noticed only after two timeouts.

## The result

| In the order of the runs | 0.8.0 | 0.9.0 | 0.8.0 | 0.9.0 | 0.8.0 | 0.9.0 | Ratio of the medians |
|---|---|---|---|---|---|---|---|
| **Uniform, recovery, s** | 6.11 | 5.31 | 9.74 | 5.04 | 6.52 | 4.90 | **0.77** |
| New accounts, recovery, s | 5.05 | 4.74 | 6.96 | 4.25 | 5.37 | 3.48 | 0.79 |
| The gateway and the ledger's append, mean ms: uniform; new | 686; 469 | 188; 231 | 551; 466 | 220; 229 | 487; 619 | 200; 199 | 0.4 |
| Purged, s: uniform; new | 41; 20 | 56; 27 | 61; 35 | 44; 21 | 34; 20 | 25; 12 | 1.1 |
| One erasure acknowledged before the waves, p50, ms | 436; 443 | 457; 471 | 686; 594 | 281; 336 | 343; 398 | 376; 206 | 0.8 |
| The same in them | 1,265; 1,220 | 925; 1,336 | 1,076; 1,533 | 1,079; 1,255 | 1,494; 1,344 | 988; 733 | 0.8 |
| The first driver's slowest first attempt in them, s | 1.2; 1.5 | 0.6; 0.8 | 2.2; 2.2 | 0.5; 1.1 | 1.0; 0.8 | 0.5; 0.6 | 0.4 |

**Each run of 0.9.0 was faster than each of 0.8.0 in both shapes, but the target of 0.6 is missed.** The purges and single erasures vary more between runs than between the releases.

The first driver's history passed its checks in all twelve waves. In four runs, other drivers had failed or late predictions, all in the last half second of their load, because I stopped the nodes at the same moment. The last run, in which
the load ended first, had no failed attempt in 7.1 million. No run compared scores or audited.

## Where the first run of 0.9.0 spent its time

| Half of the machines; 90%; the last, s | Uniform | New |
|---|---|---|
| First job received | 0.46; 0.50; 0.52 | 0.49; 0.53; 0.54 |
| Last job ended | 3.39; 3.61; 4.01 | 2.83; 3.03; 3.16 |
| The one last version committed | 4.76 | 3.85 |
| That version applied | 4.87; 4.91; 5.24 | 4.15; 4.18; 4.62 |
| Acknowledged | 5.31 | 4.74 |

- **The jobs still take 2.7 to 3.5 s, of 20 and 50 ms of CPU each.** On four cores the trainers got 0.9 to 1.2 of a machine's 4.5, and were runnable for three times as long. The predictors, stores and reducers took 0.9 to 1.0, the tunnels
  about 0.5, and the host 0.3 to 0.5. A fifth to a quarter was idle, before the first job and after a machine's last.
- **One machine set the end.** It lost 45 to 55% of its CPU time to its host. Nearly all partial sums were ready 0.15 s after the announcement, but the whole sum needed that machine's models or its stripe, and took 0.7 and 0.9 s. Its predictor then
  applied the version 0.4 to 0.5 s after the median one, and the acknowledgment must wait for it or for its lease.
- **The last commit takes 0.65 to 0.7 s beside that sum:** 0.37 s for the leader's thread to publish 3,700 models, and the rest to encode and write 2.2 MB. A faster sum alone would therefore gain nothing.
