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

## What stands in the way

A uniform wave takes 2.3 times its limit. In the order of their size:

1. **The jobs, 5.3 s.** Slots are computing or runnable for 59% of the time until the 90%, and a fifth of the cores' time is idle, much of it before the first job and after a machine's last. The kernel is 44% of a job's CPU time, and the host takes 13% of the cores.
2. **The end, 2.0 s, where the roofline has 0.5.** In all three waves the last models took two versions: 2,467 and 382 in the uniform one. The first costs the leader's one thread 0.3 s and its commit of 26,000 keys 0.2 s. The second was committed 0.9 s after the last job.
   The median predictor loaded it 0.6 s later, and the slowest 1.0 s. A whole sum took twice as long as in the first run, which is more than the machines explain; I did not find why.
3. **The admission, 0.9 s, where the roofline has 0.5.** Its ledger appends take about 0.2 s each and follow each other, and no job was dispatched before the last had ended.
