# Where a large wave's time goes

The problem: [`large`](large-runs.md) took 7 s for a wave whose roofline is 2.7 s, and the means of its stages did not say why. The slots seemed to wait for half of the time, for an unknown reason.

## The method

`experiments/wave_trace/` has the tools. With it on `PYTHONPATH`, each role records its events in memory and writes them once a second. `sample.py` reads the machine's and each thread's counters ten times a second, for 0.03 cores.
`extract.py` cuts the waves out on each node, and `report.py` prints the tables from all nodes' files. The cost of the hooks themselves was not measured.

Times are seconds from the leader's receipt of the wave's first request, on each machine's own clock. Messages bound the clocks' offsets to between -0.05 and 0.15 s.

## The first traced run

9bb8d382: 48 machines of 8 cores, 384 slots, 4,096 shards, a billion records, 500,000 accounts a wave, and 250,000 predictions a second. It is one run.

| | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery, on the client's clock** | **5.3** | **7.6** | **7.7** |
| CPU-seconds of the jobs' threads; of the trainers' event loops and the stores | 97; 90 | 515; 161 | 503; 170 |
| **The limit** | **1.5** | **2.9** | **2.9** |
| Recovery over the limit | 3.5 | 2.6 | 2.6 |

**How the limit is counted.** Those CPU-seconds are divided among 355 cores, which is what the predictions leave of 384. That gives 0.5, 1.9 and 1.9 s. To it are added the roofline's estimates of 0.5 s for the admission and 0.5 s for the last sum and the
acknowledgment. It takes today's cost of a job as given, and no steal time. The kernels alone are 11, 213 and 212 CPU-seconds. Disks and links are far from their limits.

| Phase: half of the machines; 90%; the last | New | Adjacent | Uniform |
|---|---|---|---|
| First job received | 0.91; 0.94; 0.95 | 0.97; 1.00; 1.02 | 0.94; 0.97; 1.03 |
| Last job ended | 2.64; 2.89; 3.79 | 4.79; 5.07; 5.82 | 5.21; 5.81; 6.09 |
| Last version committed, at the leader | 4.41 | 6.52 | 6.48 |
| Last version loaded | 4.67; 4.72; 5.00 | 6.70; 6.80; 6.91 | 6.84; 7.01; 7.17 |
| Last version applied | 4.69; 4.73; 5.00 | 6.75; 6.85; 6.91 | 6.88; 7.01; 7.17 |
| Enforced; acknowledged, at the leader | 4.87; 5.08 | 6.97; 7.25 | 7.30; 7.61 |

| Until 90% of the machines had ended their jobs | New | Adjacent | Uniform |
|---|---|---|---|
| **A slot:** computing | 9% | 26% | 22% |
| Runnable without a core | 8% | 19% | 14% |
| Waiting for the admission, before its first job | 32% | 19% | 16% |
| Waiting for the leader to take its report and send a job | 14% | 16% | 27% |
| Waiting for writes to other processes and machines, with their disks | 13% | 4% | 4% |
| Waiting for tombstones; for remote reads | 6%; 3% | 5%; 0% | 3%; 0% |
| No job left for it | 15% | 7% | 10% |
| Other | 1% | 4% | 3% |
| **A core:** busy; taken by the host; idle with disk I/O pending; idle | 43; 10; 2; 45% | 58; 13; 0; 29% | 54; 12; 1; 33% |
| **A disk:** busy; MB/s read; written | 14%; 2; 20 | 13%; 7; 8 | 13%; 7; 7 |
| **A link:** MB/s sent | 26 | 17 | 14 |
| **The leader's thread:** running; runnable | 73; 12% | 62; 22% | 60; 20% |

The run-queue share is an upper bound, since it includes the wake-ups that end a wait. Reads of local files count as computing; they take 16 ms of a uniform job, 8 of them on a CPU.

| Single requests, ms: p50; p99 | New | Adjacent | Uniform |
|---|---|---|---|
| A prediction of the first driver, in the wave | 3; 182 | 10; 208 | 5; 200 |
| One erasure acknowledged, in the wave (the slowest of 18 to 28) | 1,054; 1,669 | 1,628; 3,018 | 1,724; 3,566 |
| A job's CPU time | 22; 44 | 121; 207 | 119; 192 |
| A job from its dispatch to its trainer | 80; 207 | 120; 497 | 115; 607 |
| A job from its receipt to its end | 270; 909 | 462; 2,102 | 442; 1,681 |
| A job's report, until answered | 271; 428 | 395; 1,000 | 627; 1,211 |

### Why the last were last

- **Mostly they waited for the leader.** It takes no report and sends no job during a commit, and three commits publish the wave's models. In the uniform wave they took 0.86, 0.37 and 0.66 s with their iterations, for 12,000 to 19,000 keys
  and 2.9 to 4.4 MB in 5 to 8 writes to etcd. That is ten keys a shard. A slot holds four jobs, or 0.5 s of work, and runs out. The last jobs of the uniform and adjacent waves reached their trainers at 5.6 to 5.8 s, just after such a commit.
  The last such commit, 0.5 to 0.7 s, is wholly on the critical path.
- **Slow machines got less work, and were not much later.** Those that lost 41 to 53% of their CPU time to the host ran 45 to 58 jobs, where the mean is 86. No machine was late because it had more work, and there was no fault.
- **With new accounts, the last jobs waited for a checkpoint on another machine,** for up to 1.3 s.
- **The acknowledgment waits for the slowest predictor,** which applied the version 0.16 to 0.31 s after the median one.

So the machines mostly wait, and what must change is how they coordinate: the size of the publishing commits, the jobs that a slot holds across one, and the 0.9 s of admission, in which two or three ledger appends follow each other.

## The second traced run

3a853fcb, on other machines. In between, trainers got enough jobs to outlast a commit, large commits were compressed, and the order of a wave's last groups changed. It is one run, and it passed every check.

**Every wave was slower than in the first run, and so were the machines.** The kernel's code is the same, and it took 74 ms of CPU time in a uniform job, where it had taken 51. With new accounts it rose by the same 44%, although the cores were as idle as
before, so more concurrent jobs do not explain it. The two runs therefore show where the time has moved. They show no gain in recovery, and do not rule out a loss.

| | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery, on the client's clock** | **7.1** | **8.6** | **8.4** |
| CPU-seconds of the jobs' threads; of the trainers' event loops and the stores | 135; 137 | 726; 233 | 747; 214 |
| **The limit**, counted as above | **1.8** | **3.7** | **3.7** |
| Recovery over the limit; in the first run | **4.0**; 3.5 | 2.3; 2.6 | 2.3; 2.6 |
| Jobs dispatched for 4,096 shards; in the first run | 4,339; 4,253 | 4,300; 4,154 | 4,477; 4,128 |

The limit includes those repeated jobs, which are 5 to 9%.

| Phase: half of the machines; 90%; the last | New | Adjacent | Uniform |
|---|---|---|---|
| First job received | 1.22; 1.24; 1.25 | 0.83; 0.85; 0.85 | 0.93; 0.96; 0.96 |
| Last job ended | 3.52; 3.92; 3.98 | 5.53; 6.31; 6.80 | 5.69; 6.11; 6.25 |
| Last version committed, at the leader | 5.63 | 7.31 | 7.14 |
| Last version loaded | 5.85; 5.98; 6.22 | 7.93; 8.04; 8.27 | 7.78; 7.95; 8.11 |
| Last version applied | 5.91; 6.00; 6.22 | 7.96; 8.04; 8.27 | 7.81; 7.95; 8.11 |
| Enforced; acknowledged, at the leader | 6.23; 6.58 | 8.21; 8.43 | 8.03; 8.24 |
| From the last job to the acknowledgment; in the first run | **2.6**; 1.3 | **1.6**; 1.4 | **2.0**; 1.5 |

| Until 90% of the machines had ended their jobs | New | Adjacent | Uniform |
|---|---|---|---|
| **A slot:** computing | 9% | 29% | 31% |
| Runnable without a core | 11% | 25% | 28% |
| Waiting for the admission, before its first job | 31% | 13% | 15% |
| Waiting for the leader to take its report and send a job | 8% | 7% | 3% |
| Waiting for writes to other processes and machines, with their disks | 13% | 3% | 2% |
| Waiting for tombstones; for remote reads | 4%; 6% | 2%; 0% | 3%; 0% |
| No job left for it | 17% | 16% | 12% |
| Other | 1% | 5% | 6% |
| **A core:** busy; taken by the host; idle with disk I/O pending; idle | 44; 16; 1; 39% | 65; 11; 0; 24% | 66; 13; 0; 21% |
| **A disk:** busy. **A link:** MB/s sent | 17%; 21 | 13%; 21 | 16%; 18 |
| **The leader's thread:** running; runnable | 74; 19% | 69; 25% | 73; 22% |

| Single requests, ms: p50; p99 | New | Adjacent | Uniform |
|---|---|---|---|
| A prediction of the first driver, in the wave | 6; 209 | 14; 216 | 11; 216 |
| One erasure acknowledged, in the wave (the slowest of 23 to 31) | 1,909; 2,294 | 1,612; 4,214 | 1,630; 2,244 |
| A job's CPU time | 29; 66 | 166; 304 | 164; 274 |
| A job from its dispatch to its trainer | 180; 449 | 122; 540 | 180; 485 |
| A job from its receipt to its end, in a longer queue | 380; 1,764 | 1,302; 4,348 | 1,331; 4,146 |
| A job's report, until answered | 396; 650 | 292; 1,295 | 242; 803 |
| A predictor's load of a whole sum | 487; 1,188 | 479; 1,671 | 566; 1,324 |

**Why the last were last.** Slots hardly wait for the leader now: 3% of a uniform wave, down from 27%. Instead, several of the last machines are those that lost 38 to 58% of their CPU time to the host, and ended with jobs that they had received 1.5 to 2 s before. The
others ran jobs that were dispatched late. With new accounts, the last jobs again waited for checkpoints on other machines.

In that run's uniform wave, the jobs took 5.3 s, the end 2.0 s and the admission 0.9 s. The last models took two versions, with a commit of 26,000 keys, and the ledger's appends followed each other.

## The third traced run

005614ab, on other machines again, with [one append](one-append.md), [balanced pipelines](balanced-pipelines.md), [one last version](wave-end.md) and [early sums](last-sum.md). It is one run, and [failed the check of predictions' latency](large-runs.md#the-eighth-run).
A uniform job's kernel took 69 ms, against 74 and 51 before.

| | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery, on the client's clock** | **6.2** | **8.6** | **7.5** |
| CPU-seconds of the kernels; of the jobs' threads with them; of the trainers' event loops and the stores | 30; 145; 124 | 308; 762; 165 | 311; 733; 160 |
| **The limit** | **0.5** | **1.6** | **1.6** |
| Recovery over the limit | 12 | 5.4 | 4.7 |
| The limit as the earlier runs counted it, from today's cost of a job | 1.8 | 3.6 | 3.5 |

**How the limit is counted now.** The kernels and [the bytes that a job must read, verify and checkpoint](job-fixed-costs.md) are 1.4 times the kernels' time, on the 355 cores that the predictions leave: 0.1, 1.2 and 1.2 s. The admission needs
about 0.2 s, to hash 50,000 ids at each gateway, and for one append and one commit. The end needs about 0.2 s, for the four hops of a sum, a commit, a round of leases and a write to the archive. Those two are estimates. It assumes no steal time.

| Phase: half of the machines; 90%; the last | New | Adjacent | Uniform |
|---|---|---|---|
| First job received | 0.57; 0.59; 0.64 | 1.44; 1.46; 1.48 | 0.75; 0.77; 0.79 |
| Last job ended | 3.08; 3.73; 4.27 | 5.98; 6.30; 6.47 | 4.82; 5.05; 5.22 |
| Last version committed, at the leader | 4.83 | 7.07 | 6.29 |
| Last version applied | 4.99; 5.10; 5.24 | 7.20; 7.28; 7.46 | 6.45; 6.50; 6.80 |
| Enforced; acknowledged, at the leader | 5.25; 6.07 | 7.38; 8.33 | 6.85; 7.20 |
| From the last job to the enforcement; in the second run | 1.0; 2.3 | 0.9; 1.4 | 1.6; 1.8 |
| From the last job to the acknowledgment; in the second run | 1.8; 2.6 | 1.9; 1.6 | 2.0; 2.0 |

| Until 90% of the machines had ended their jobs | New | Adjacent | Uniform |
|---|---|---|---|
| **A slot:** computing | 10% | 31% | 37% |
| Runnable without a core | 11% | 26% | 30% |
| Waiting for the admission, before its first job | 15% | 23% | 15% |
| Waiting for the leader to take its report and send a job | 7% | 5% | 7% |
| Waiting for writes to other processes and machines, with their disks | 16% | 2% | 3% |
| Waiting for tombstones; for remote reads | 5%; 5% | 1%; 0% | 1%; 0% |
| No job left for it | 30% | 3% | 3% |
| Other: its own disk, the host, or a lock | 1% | 10% | 4% |
| **A core:** busy; taken by the host; idle with disk I/O pending; idle | 44; 18; 1; 37% | 61; 15; 3; 21% | 67; 16; 1; 17% |
| **A disk:** busy; MB/s read. **A link:** MB/s sent | 21%; 13; 23 | 20%; 74; 13 | 21%; 29; 15 |
| **The leader's thread:** running; runnable | 68; 12% | 57; 27% | 57; 26% |

| Single requests, ms: p50; p99 | New | Adjacent | Uniform |
|---|---|---|---|
| A prediction of the first driver, in the wave | 5; 205 | 15; 215 | 25; 230 |
| The p99 of its first attempts | 222 | 249 | 275 |
| One erasure acknowledged, in the wave (the slowest of 21 to 30) | 1,159; 1,932 | 2,197; 3,837 | 1,689; 2,670 |
| A job's CPU time | 26; 188 | 181; 285 | 171; 284 |
| A job from its dispatch to its trainer | 151; 410 | 166; 392 | 178; 378 |
| A job's report, until answered | 358; 761 | 422; 783 | 355; 655 |
| A predictor's load of a whole sum | 398; 783 | 370; 751 | 467; 1,354 |

**Why the last were last.** In the two full waves, the machines now end together: the last is 0.4 to 0.5 s after the median one, whatever its steal time, and 3% of the slots' time has no job left, where 12 to 16% had. With new accounts, 90% of the
results had arrived after 2.3 s, and the rest took 2 s more. Those jobs had mostly been moved, and waited for checkpoints on slow machines or recomputed them: the kernels took 30 CPU-seconds, where the last slices need about 15.

## What stands in the way

A uniform wave takes 4.7 times its limit. In the order of their size:

1. **The jobs, 4.4 s, where the limit has 1.2.** The machines are busy. A job with its trainer and stores is still 2.9 times its kernel, and [no single step of the rest is large](job-fixed-costs.md#what-stands-in-the-way). The host takes a sixth of the cores. In the adjacent wave, the first
   to read whole shards after the import, a machine read 74 MB/s from its disk.
2. **The end, 1.8 to 2.0 s, where the limit has 0.2.** The one last commit takes the leader's thread 0.6 to 1.0 s, and the sum beside it about as long, since it needs the slowest machine. That machine's predictor follows up to 0.35 s after the median one.
   **From the enforcement to the acknowledgment took 0.35 to 0.95 s**, against about 0.25 s in the earlier runs. The wave's record must reach the archive then, and the bucket was one small machine. I did not find the cause. In the alternating runs that step took 0.11 to 0.15 s in both releases.
3. **The admission, 0.6 to 1.4 s, where the limit has 0.2.** The adjacent wave's lists became two entries, although all ten reached their gateways within 0.05 s, and no job started before the second. The leader's machine lost a third of its CPU time then.
