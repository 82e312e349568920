# The wave at full size, after the new data path

300 million records and 1,024 shards on virtual machines with 8 cores, 7 slots each, a quorum of five, no TLS and no ledger
archive. Each figure is one uniform wave under the full profile's load. The checks of the clients' history were on, and
passed; the recomputed scores and the audit ran only on 100 machines. The hosts are shared: a machine lost up to half of
its CPU time, which varies more than most changes below gain.

## Roofline and account, 16 machines

| | Bound | Measured |
|---|---|---|
| Admission: a 1.7 MB ledger entry to four peers, and a commit | 0.1 s | 0.15-0.26 s |
| Jobs: 64 a machine, on the 4 to 5.5 cores that serving, stores and tunnels leave | 0.9 s for the kernels' 75 ms a job | 2.7-3.1 s, at 185 ms of CPU a job |
| The last sum | 0.1 s | 0.22-0.45 s |

`perf` divides a trainer's CPU time into 38% compiled kernels, 23% writing checkpoints to the page cache, 12% other kernel
time, 12% Python and 8% BLAKE3. These machines return free pages to their host: `dd` wrote 0.3 to 0.4 GB/s into new
pages, and 2.7 GB/s into pages that had just been freed. That cost, about 0.5 s, is the size of the miss.

## Steps

| Change | Recovery, s | Purge, s | p99 before; in the wave, ms | Acknowledgment p50 before; in the wave, ms |
|---|---|---|---|---|
| Reducers, packed objects, 5 slots (from the leader's trace) | 3.7 | About 80 | | |
| 7 slots | 3.46 | 65 | 32; 56 | 136; 308 |
| Compressed sums | 3.56 | 59 | 22; 39 | 90; 261 |
| Segment patches. One machine lost 2 to 4 cores to its host. | 4.98, 4.48 | 54, 49 | 38; 53, and 63; 60 | 174; 476, and 157; 317 |
| That machine killed a second into the wave | 6.70 | 46 | 27; 47 | 116; 2,731 |
| Backup attempts after 1.25 median jobs, not 2; half of the slots rewrite, not a quarter | 4.00 | 32 | 56; 60 | 188; 307 |
| And a job first drops its old checkpoints from the page cache | 3.46 | 50 | 23; 67 | 103; 312 |
| The same, with the leader's machine killed | 9.43 | 39 | 22; 51 | 133; 4,209 |

The first row's client timed out in the purge, so it has no checks. No prediction failed in the others.
An individual erasure was purged in 0.7 to 1.1 s at the median.

- **Kept: earlier backups.** With a factor of 2, the slow machine's last job ended 0.7 s after all the others.
- **Not kept: more rewrite slots.** The purge still missed 30 s, and the effect on a single shared disk was not measured.
- **Not kept: dropping old checkpoints,** so that the new ones reuse their pages. The typical machine's last job ended at
  2.9 s with and without it.
- **A killed machine costs one lease:** 1 s + 5.25 s. With the leader's, that wait starts after a takeover of 2.8 s. All jobs had
  ended by 3.5 and 6.6 s.
- **Ingest to vote** had a p99 of 4.8 to 5.6 s before a wave (10 to 30 samples each), and of 11 to 26 s across its purge.
- **An acknowledgment** passes two ledger calls and two commits of 9 ms, each behind a commit in progress. The fence is
  committed after about 30 ms. The slowest of 16 predictors then takes 35 ms or more to fetch the model and confirm. That
  fetch is the price of holding no models.

## 48 machines

5.10 s (the first wave after the import, with one machine stalling), 2.62 s, and 3.12 s (while a node was being removed). Purges
took 14 to 17 s. In the best wave, admission took 0.35 to 0.58 s, the jobs ended at 1.9 s, and the last sum and an individual
erasure's job took until 2.5 s. Half of the time on 16 machines would need these fixed parts to shrink. The load generator's two
threads fell 150 ms behind, so the prediction latencies are not valid; the full profile now has four.

Every trainer fetched the wave's ledger entry itself, and hedged after 20 ms: 190 MB or more on 16 machines, from the nodes that
also carry commits. Reading it once for each node was already in these runs, and was not measured alone. Passing it down the
reducers' tree came later: a wave of 50,000 on 100 machines took 1.56 s without that, and 1.47 and 1.45 s with it.

## 100 machines

900,000 records, one slot each; 48 machines had 8 cores and 52 had 2. Import and training took 14.5 s. Three waves of 5,000 took
1.66 s (the first after the import, with every check), 1.46 s and 1.35 s. In the first, the jobs ended at 0.8 s, and two
groups took 0.45 and 0.3 s to load.

## Three whole runs, and the release

c7d34bb on three clusters of 16 machines at the same time, with the seeds 1 to 3:
`wave_recovery.py --profile full --hedge-seconds 0.05 --quiet-seconds 10`. Every check passed, and no prediction failed.
37dd66a ran once, ten minutes earlier, on 16 other machines with its 4 slots each. The builds did not alternate.

| | Run 1 | Run 2 | Run 3 | 37dd66a |
|---|---|---|---|---|
| Recovery: new, adjacent, uniform, s | 5.77, 3.38, 3.36 | 4.09, 3.24, 3.74 | 5.48, 4.64, 3.77 | 14.7, 13.9, 12.3 |
| Wave purged, s | 16, 25, 32 | 15, 26, 29 | 15, 29, 30 | 32, 94, 107 |
| Prediction p99 before the wave, ms | 84, 35, 22 | 68, 87, 49 | 74, 33, 44 | 101, 62, 82 |
| nginx's p99 on the same machines, before the run, ms | 21 | 37 | 46 | |
| Prediction p99 in the wave, ms | 115, 51, 48 | 65, 63, 52 | 84, 60, 57 | 322, 473, 215 |
| Acknowledgment p50 before the wave, ms | 699, 107, 105 | 690, 103, 94 | 699, 115, 119 | 947, 235, 234 |
| The same in the wave, ms | 927, 254, 261 | 698, 248, 255 | 824, 325, 255 | 1,432, 1,222, 1,460 |
| Individual purge p50, s | 2.7, 0.8, 0.6 | 2.0, 0.6, 0.7 | 2.5, 0.7, 0.7 | 29, 19, 21 |
| Ingest to vote p99, wave included, s | 9.6, 6.5, 6.3 | 8.1, 6.5, 6.7 | 10.0, 7.8, 6.3 | 28, 34, 34 |
| Lowest vote | 1,021 | 1,021 | 1,020 | 841 |
| Import: durable, trained, s | 243, 324 | 275, 332 | 322, 370 | 347, 378 |
| Afterwards, with history checks only: a second wave of new accounts, s | 1.68 | 1.97 | 2.02 | |
| Ingest to vote p99 before that wave (105 samples), s | 4.9 | 4.9 | 5.1 | |
| Then a uniform wave with a machine killed, s | 8.91, the leader's | 6.62 | 8.87, the leader's | |

**The worst wave is the first one, and its shape is not the cause:** the same shape later took under half as long. It starts
about 15 s after the import. On the one machine that I examined, the trainers used under one core in it, and the store used 0.7
cores before any load. The deletion of the import's batches is the likely cause, but I did not trace it.

In the quiet periods with a p99 of 84, 68 and 87 ms, the generator itself sent 39, 20 and 60 ms late at its p99. The audit took
6.8 to 6.9 s, against 5.3 s in [the release's own run](full-scale.md#sixteen-machines). Private memory afterwards, on three machines: predictor 139-156 MB,
reducer 311-349 MB, trainer 512-915 MB, store 534-1,192 MB, leader 88 MB.
