# Final measurements

The runs behind [the performance page](../../docs/performance.md) that no other entry has, and the state of each miss.

## Medium: the baseline against 3d570fc

The released `src/`, with the machine type and command of the next section. The changes since 8d56211 are fixes outside the
critical paths. Every run of the new code passed every check. The baseline's third run did not: 256 predictions got a 503.
The CPUs waited 64 s for the host's in the baseline's first run, and 4 to 10 s in the others.

| | Baseline | New |
|---|---|---|
| Import: durable, s | 40.1, 15.2, 16.6 | 18.5, 15.0, **18.7** |
| Import: trained, s | 65.4, 46.5, 46.1 | 59.9, **52.3, 65.8** |
| New accounts: recovery, s | 2.55, 2.07, 2.16 | 1.20, 1.32, 1.18 |
| Uniform: recovery, s | 6.31, 5.78, 5.50 | 2.31, 2.10, 2.08 |
| Uniform: purge, s | 33.0, 33.7, 33.9 | 24.1, 23.2, 24.5 |
| Prediction p99 before; during the uniform wave, ms | 34, 40, 36; 63, 136, 98 | 6.4, 6.3, 5.6; 27, 23, 27 |
| Median commit, ms | 9.2, 5.7, 7.5 | 5.5, 5.1, 5.8 |
| Lone acknowledgment p50; p99, ms | 45, 61, 47; 120, 575, 113 | 29, 27, 27; 68, 76, 63 |
| Lone retrained p50, ms | 414, 355, 359 | 175, 157, 163 |

One import missed 60 s. Another import of this code, on another machine of the type, was sampled every 5 s and took 35 s; with
the six of 8d56211 below, that makes ten. It wrote about 30 GB to the one disk that holds all copies, at 1.0 to 1.4 GB a second. In the first training the
disk was 83% busy while the cluster used 14 of 32 CPUs. So the roofline there is 21 s, and the disk is in the way. The slow runs
were not sampled; slower disks are the likely cause, but that does not explain why the baseline won five pairs of six.

## Medium: the baseline against 8d56211

An otherwise idle virtual machine with 32 AMD EPYC CPUs; three alternating runs of `wave_recovery.py --profile medium --shapes
new uniform --quiet-seconds 8`. Every run passed every check, the recomputed scores and the audit included. The CPUs waited 2
to 8 s for the host's in each. Lone figures are of the 18 erasures before a wave, so p99 is the slowest of 18.

| | Baseline | New |
|---|---|---|
| Import: durable, s | 26.5, 16.0, 17.0 | 17.0, 16.9, 15.2 |
| Import: trained, s | 51.7, 33.0, 29.2 | **55.6, 42.3, 46.0** |
| Audit, s | 2.09, 2.07, 2.09 | 1.80, 1.92, 1.89 |

| | New accounts: baseline | New | Uniform: baseline | New |
|---|---|---|---|---|
| Recovery, s | 2.19, 2.11, 2.19 | 1.21, 1.04, 1.24 | 5.53, 5.14, 5.64 | 2.18, 2.16, 2.03 |
| Purge, s | 2.5, 2.5, 2.7 | **3.7, 3.1, 3.5** | 28.6, 30.0, 31.1 | 22.7, 23.7, 23.1 |
| Prediction p99 before, ms | 26, 26, 29 | 8.6, 4.4, 7.0 | 28, 27, 40 | 6.5, 4.8, 4.8 |
| Prediction p99 during, ms | 88, 72, 85 | 23, 34, 30 | 55, 70, 97 | 24, 27, 22 |
| Median commit, ms | 4.7, 5.3, 4.1 | 4.8, 3.9, 4.0 | 5.4, 4.9, 8.4 | 5.0, 4.4, 4.3 |
| Lone acknowledgment p50, ms | 33, 39, 38 | 30, 29, 24 | 35, 35, 48 | 30, 21, 23 |
| Lone acknowledgment p99, ms | 114, 70, 125 | **155, 84**, 100 | 111, 76, 353 | 72, 39, 42 |
| Lone retrained p50, ms | 361, 315, 315 | 164, 150, 177 | 350, 333, 400 | 166, 155, 155 |
| Lone purge p99, s | 4.7, 4.6, 4.7 | 3.8, 3.8, 4.0 | 6.7, 5.8, 7.6 | 4.2, 4.5, 4.2 |
| Ingest to vote p99, s | | 4.3, 4.3, 4.3 | | 4.7, 4.9, 4.5 |

Bold figures are worse than the baseline. The first training after an import was slower in all three pairs, and was not
profiled; in the three pairs below it was faster. The purge of new accounts now waits for each shard's phase to fold its
batches. [Grouped versions](version-rate.md) did not bring back the p99 of 8 to 19 ms that versions about a second apart had
given by accident, so a longer interval during waves is the next thing to try, at the price of later returns to the vote.

The same code and machine type, with `--shapes adjacent --single-rate 10000 --quiet-seconds 15`; every check passed:

| Single requests | Three runs |
|---|---|
| Recovery, s | 7.58, 7.63, 7.88 |
| Answered a second; none refused | 9,707, 9,555, 9,124 |
| Purge, s | 29, 31, 31 |
| Prediction p99 before; during, ms | 5.3, 5.7, 5.6; 31, 37, 35 |
| Median commit; lone acknowledgment p50; p99, ms | 3.6, 3.7, 3.8; 28, 27, 27; 76, 63, 92 |
| Lone retrained p50, ms; slowest lone purge, s | 145, 154, 154; 6.8, 6.7, 10.1 |
| Ingest to vote p99, s | 6.1, 5.8, 5.7 |
| Import until trained, s | 42.7, 34.6, 33.0 |

## Medium: the baseline against 8c064c8

An otherwise idle virtual machine with 32 AMD EPYC CPUs; three alternating runs of `wave_recovery.py --profile medium`.
Each cluster ran the wave of new accounts, then the uniform one. The new code then ran the adjacent wave as single
requests. No check failed. To save time, only the first run of the new code recomputed the scores and audited (1.77 s).
Lone figures are of the 8 erasures before a wave, so p99 is the slowest of 8. The CPUs waited for the host's for 84, 25
and 9 s in the baseline's runs, and 31, 4 and 3 s in the others.

| | Baseline | New |
|---|---|---|
| Import: durable, s | 32.4, 18.1, 19.5 | 17.2, 17.7, 15.1 |
| Import: trained, s | 58.4, 51.1, 54.3 | 42.4, 44.0, 46.2 |

| Wave of new accounts, 4 s after the import | Baseline | New |
|---|---|---|
| Recovery, s | 2.44, 2.18, 2.12 | 1.69, 1.46, 1.53 |
| Purge, s | 3.8, 2.6, 2.5 | 2.6, 2.4, 2.5 |
| Prediction p99 before, ms | 21, 21, 24 | 23, 19, 18 |
| Prediction p99 during, ms | 75, 33, 39 | 26, 12, 29 |
| Median commit, ms | 4.4, 5.1, 4.9 | 5.0, 4.3, 4.8 |
| Lone acknowledgment p50, ms | 39, 35, 30 | **125, 187, 397** |
| Lone acknowledgment p99, ms | 93, 85, 107 | **671, 469, 842** |
| Lone retrained p50, ms | 356, 350, 393 | **521, 645, 718** |
| Lone purge p50; p99, s | 4.5, 4.1, 4.2; 5.4, 5.2, 5.2 | 3.8, 3.8, 3.7; 4.9, 5.3, 4.9 |
| Ingest to vote p99, s | | 5.2, 4.8, 5.2 |

| | Uniform, baseline | Uniform, new | Adjacent as single requests, new |
|---|---|---|---|
| Recovery, s | 5.93, 5.40, 5.70 | 2.42, 2.42, 2.20 | 31.5, 28.8, 23.8 |
| Purge, s | 27.8, 30.8, 27.9 | 22.6, 21.9, 20.6 | 54.3, 47.8, 42.5 |
| Prediction p99 before, ms | 20, 27, 28 | 4.5, 2.9, 4.9 | 4.8, 3.2, 3.5 |
| Prediction p99 during, ms | 140, 110, 78 | 59, 32, 26 | 38, 27, 27 |
| Median commit, ms | 4.7, 6.7, 5.7 | 4.3, 3.7, 5.9 | 4.6, 3.4, 4.1 |
| Lone acknowledgment p50, ms | 32, 34, 37 | 35, 31, 30 | 34, 33, 28 |
| Lone acknowledgment p99, ms | 666, 591, 208 | 312, 174, 126 | 134, 197, 122 |
| Lone retrained p50, ms | 387, 383, 434 | 312, 193, 187 | 180, 163, 183 |
| Lone purge p50, s | 7.7, 7.1, 6.6 | 5.5, 4.9, 4.5 | 5.2, 4.9, 3.7 |
| Lone purge p99, s | 9.1, 9.4, 7.6 | **15.7, 20.2, 19.4** | 23.3, 22.6, 6.3 |
| Ingest to vote p99, s | | 8.3, 8.0, 7.3 | 12.7, 11.6, 8.0 |
| Single requests answered a second | | | 2,116, 2,119, 2,656 |

Bold figures are worse than the baseline. None was profiled. The peers did not run beside these runs: against their
times on [other machines of this type](wave-recovery-speed.md), the uniform wave takes 0.29 to 0.36 of Vowpal Wabbit's,
0.07 of scikit-learn's, and 4.1 to 5.0 times the kernels'.

Single requests were also started on a shared machine (c01b223) at a load average of 290. The import took 163 s, and
the run was stopped, unfinished, about 9 minutes into the wave. It gives no figure.

## An error in ingest to vote

The p99 of ingest to vote was 6.5 s even without a wave, twice the interval of fresh jobs, which suggested a skipped phase.
Listing the samples in order showed 3.3 to 4.2 s for all but the last 3 s of the run. The benchmark stopped sampling the
status while it waited for its last lone erasures to be purged. Every p99 of this measure from before that fix is too high.

## Serving

`peers/serving.py --seconds 1` at c01b223, on 8 CPUs of a machine at a load average of 47 to 74. Thousands of requests a
second; each series alternates its systems.

| Series | System | 1 message | 64 messages |
|---|---|---|---|
| 1 | nginx | 34.3, 52.4, 35.2 | 47.2, 65.2, 59.4 |
| 1 | MLServer | 1.8, 2.0, 0.4 | 0.9, 2.0, 2.0 |
| 1 | MLServer, batching | 0.8, 0.7, 0.7 | 0.6, 1.0, 1.4 |
| 1 | FastAPI | 4.3, 4.5, 2.1 | 4.7, 3.9, 3.7 |
| 1 | Expunge | 32.8, 33.0, 23.9 | 10.5, 14.4, 19.5 |
| 1 | Expunge, no token | 25.9, 14.4, 24.8 | 8.1, 13.6, 12.3 |
| 2 | Triton | 4.7, 5.6, 4.2 | 3.5, 2.0, 2.3 |
| 2 | Expunge | 38.2, 35.3, 40.4 | 16.6, 7.4, 9.9 |
| 2 | Expunge, no token | 38.7, 27.7, 23.0 | 6.8, 6.2, 12.5 |

Triton has its own series because it crashed in the first attempt, on decoding a string tensor. Putting its own
environment first on `PATH` fixed that. One earlier run, on older code, gave 5.8 times Triton at 1 message and 2.7 at 64,
so the margin at 64 messages is within the noise.

On idle 8-CPU machines at e879530, 1 message, in this order:

| Shards | nginx | Expunge | No token |
|---|---|---|---|
| 16 | 106, 114, 111 | 104, 101, 110 | 73, 88, 85 |
| 1,024 | 90, 99, 100 | 84, 88, 85 | 53, 70, 47 |
| 16 | 108, 103, 109 | 83, 84, 87 | 54, 68, 35 |
| 1,024 | 65, 65, 72 | 49, 45, 60 | 36, 39, 44 |

nginx, which has no shards, was also slower in both runs with 1,024. Either the machine drifted, or the larger cluster's
other processes slowed both. These runs cannot tell which.

At 8d56211, in thousands of requests a second. The first two rows are from the idle 32-CPU machine, with 128 connections. The
others are from 8 CPUs of a machine at a load average of 30 to 70, in one alternating series.

| System | 1 message | 64 messages |
|---|---|---|
| nginx, idle machine | 79, 77, 87 | |
| Expunge, idle machine; without the token | 63, 64, 68; 48, 47, 50 | |
| nginx | 79, 76, 66 | 71, 50, 71 |
| Triton | 5.5, 4.8, 4.7 | 3.0, 2.4, 4.3 |
| MLServer; with batching | 1.9, 1.7, 2.1; 1.2, 1.0, 1.3 | 1.7, 1.4, 1.3; 0.7, 0.9, 1.2 |
| FastAPI | 5.4, 5.0, 3.4 | 3.5, 2.9, 4.9 |
| Expunge | 53, 55, 32 | 12.1, 17.6, 14.6 |
| Expunge, no token | 35, 35, 35 | 10.8, 14.9, 10.5 |

nginx was as much slower than on the 8-CPU machines as Expunge was. `experiments/tokenless_predictions.py` on the idle machine,
one run: p99 1.0 ms with the token and 3.8 ms without; under live ingest 3.2 and 16.5 ms. A second run had 4.1 and 16.0 ms
without the token.

### 1,024 shards against 16

The same `src/` on the idle 32-CPU machine, in this order. Each run is `peers/serving.py --systems nginx expunge --messages 1
--connection-counts 128`; thousands of requests a second. The performance page uses each run's median.

| Shards | nginx | Expunge | No token |
|---|---|---|---|
| 16 | 67, 68, 74 | 53.4, 54.2, 53.7 | 38, 31, 42 |
| 1,024 | 79, 78, 67 | 52.7, 57.9, 47.4 | 37, 35, 36 |
| 16 | 77, 81, 78 | 59.7, 64.8, 63.3 | 45, 39, 45 |
| 1,024 | 80, 81, 79 | 64.6, 63.3, 63.1 | 48, 42, 38 |
| 16 | 58, 81, 78 | 50.4, 62.1, 57.1 | 45, 45, 46 |
| 1,024 | 83, 80, 73 | 64.1, 62.1, 61.6 | 48, 46, 43 |
| 16 | 72, 76, 78 | 50.8, 58.8, 59.4 | 42, 44, 48 |
| 1,024 | 81, 79, 83 | 61.7, 63.8, 63.3 | 42, 46, 45 |

The shard count makes no difference here. On 8 CPUs the larger cluster's other processes probably competed with wrk.

### Scores that differed from the model's

In an earlier series, one of two runs with 1,024 shards stopped because Expunge's scores differed from independent training.
That could have been a broken P5. The benchmark sent the token 0 just after `is_settled`, so the other guess was a predictor
that was still loading models. A small reproduction (60,000 records, `slice_days = 400`) showed no difference in 15 tries.

`experiments/settled_scores.py` uses the benchmark's own configuration, and asks all three predictors at once with the token 0,
with the settled version, and with no token:

| Runs | Token 0 | Settled version, or no token |
|---|---|---|
| 11 without interference | In two runs one predictor was 3 and 10 versions behind, with 1,008 and 991 voters | All 66 replies equal, bit for bit |
| 4 with `--slow-store` | In each, node-0 was 6 to 9 versions behind, with 1,008 voters | All 24 replies equal, bit for bit |

Every differing reply named its older version, which I7 allows for that token. The other requests to those predictors waited
0.5 to 0.8 s. So the benchmark was wrong: it now sends the settled version, with the same comparison. The SDK already takes its
token from the status; the reference did not tell HTTP clients to, and now does.

These imports take 46 to 60 s for 300,000 records, which 16 shards train in a few seconds. They write up to 37,000 segments and
as many checkpoints, of about eight records each. That was not profiled.

## Retraining by the peers, at 8d56211

`peers/retraining.py` at medium on 16 CPUs of the idle machine, one run: the kernels 0.56 s, Vowpal Wabbit 6.1 s (6.0 s from
its cache), scikit-learn 29.0 s. The uniform wave's 2.08 to 2.31 s at 3d570fc is 0.34 to 0.38 of Vowpal Wabbit's time, 0.07 to
0.08 of scikit-learn's, and 3.7 to 4.1 times the kernels'.

## Other runs on idle 8-CPU machines (e879530 and 73c044f)

| Run | Result |
|---|---|
| `--profile small`, worst shape | 0.72, 0.70, 0.72 s; prediction p99 13-26 ms before and 22-93 ms during a wave |
| Idle cluster, 128 shards, 100 lone erasures, two runs | p50 17.4 and 15.6 ms, p99 20.7 and 20.3 ms; median commit 3.9 and 2.8 ms |
| `experiments/tokenless_predictions.py`, p99 with and without the token | 3.2 and 6.0 ms; under live ingest 9.3 and 33.1 ms |
| `--profile small --model network --nodes 4 --shapes uniform --lone-rate 0 --ingest-rate 0 --slots-per-node 1` | 40,000 a second, no failure, p99 2.1 ms before the wave; the predictors were not pinned |
| `taskset -c 0,1 expunge demo`, cold kernel cache | 54, 56 s |

## Other runs on an idle 8-CPU machine (e0b6c57)

| Run | Result |
|---|---|
| `--profile small`: new, adjacent, uniform | 0.26, 0.46, 0.42 s; prediction p99 5-11 ms before and 10-22 ms during a wave |
| `--profile small --cluster-cpus 2 --rate 5000`, three runs | 0.8, 3.3, 3.1 s; 1.7, **5.4**, 4.2 s; 1.2, 2.2, 1.0 s. The median commit, 4 to 11 ms, followed the host's load. |
| The `network` model, as above | 40,000 a second, no failure, p99 1.4 ms before the wave |
| `taskset -c 0,1 expunge demo`, cold kernel cache | 45, 46 s |

## Many nodes on one machine

`experiments/many_nodes.py` at c01b223: 128 shards, 900,000 records, one slot a node, one run each. 1,024 shards would
need 51 GB of disk at 100 nodes, because each node caches every model.

**100 nodes failed.** The 406 processes started in 25 s. The import never settled: about two minutes later no leader
answered, and a standby reported no answer from any etcd member. The load average had risen from 27 to 276 on 32 CPUs,
and available memory had fallen from 124 to 39 GB. Other jobs ran at the same time, and the run recorded no CPU times,
so it shows neither a limit of the control plane nor its absence.

16 nodes on 8 CPUs, at a load average of 40 to 74, started in 13 s and passed every check. Cores in use:

| Phase | Leader | Each etcd member | All stores | All predictors | All trainers |
|---|---|---|---|---|---|
| Import, 19.6 s | 0.15 | 0.12-0.15 | 2.60 | 0.69 | 1.82 |
| The next 10 s, without requests | 0.10 | 0.13-0.16 | 1.01 | 0.18 | 0.03 |
| 30 lone erasures: p50 39 ms, p99 108 ms, median commit 5.9 ms | 0.17 | 0.14-0.18 | 1.16 | 0.36 | 0.17 |
| 5,000 uniform accounts: recovered in 7.8 s, purged in 21 s | 0.14 | 0.14-0.17 | 1.73 | 1.03 | 1.38 |

The stores use the most, even without requests, so profile them first. The test still needs separate machines.

## Commands

c01b223, three nodes, on 8 CPUs at a load average of 40 to 78.

| | Measured |
|---|---|
| `import --wait`, 900,000 records, 16 shards, s | Parquet 8.6, 9.4; CSV 10.4, 11.0; TSV 11.2, 8.9; JSON Lines 20.0, 22.7 |
| The same Parquet file into 1,024 shards | 68 s |
| `--version` and `--help`, five each | 0.25-0.36 s and 0.33-0.39 s |
| `status` at 1,024 shards | 0.47-0.60 s; `Client.get_status` 12 ms |
| A new cluster, eight starts | 4.4-5.7 s |
| 1,024 shards: stop; restart until the first prediction | 2.3-2.9 s; 4.2-5.3 s |
| `Client.predict`, median of 2,000 | 0.59 ms, with 0.49 ms of the client's CPU |

## The misses

| Goal | Roofline | Tried | In the way |
|---|---|---|---|
| Single requests: 0.4 to 0.7 s over | 5 s to send, and one bulk recovery | [Admission, and the ledger's own process](erasure-admission.md) | The last reply comes up to 0.5 s late, and jobs that started before the last request must be repeated. |
| Small on two cores, one run of three | 0.5 s on 8 cores | [Fewer fresh jobs](full-scale.md#a-small-cluster-on-two-cores), grouped versions | Over 20 processes share two cores, of which an idle cluster uses half a core, and trainers have the lowest priority. |
| Full with a machine killed: 2.5 us for each record and slot, against 1.2 | [2.5 to 5 s](full-scale.md#roofline) | [Local jobs, fewer versions, cheaper fetches](full-scale.md#sixteen-machines) | Every node fetches all 1,024 models through a store process that its GIL limits. The dead machine's jobs wait 3 s. |
| Lone acknowledgment | The idle cluster: p50 4.5 and 5.6 commits, p99 5.3 and 7.3 | [Grouped versions](version-rate.md), [stepwise deletion](disk-contention.md), the ledger's process | In sequence: a lookup, a durable entry, a commit, a durable commit number beside every predictor's confirmation, and a commit of the new state. The slowest come in the first seconds after an import. |
| Lone purge and ingest to vote at full | A shard trains every 26 s | [Phases](disk-contention.md) | Each new model goes to every predictor, so training all shards every 5 s would be a permanent wave. A purge could skip the batches that hold none of its users; that was not built. |
| Import at medium, one run of ten | [21 s of disk writes](#medium-the-baseline-against-3d570fc) | [Stepwise deletion](disk-contention.md), which changed nothing here | Three copies of the batches, then of the segments, on one disk. |
| Ingest to vote across single requests | 3.2 s | | For 7.6 s, jobs are cancelled and repeated. Not profiled. |
| p99 during a wave | The quiet p99 | [Priorities](predictor-tail-latency.md), [grouped versions](version-rate.md) | Time in the run queue, with about 24 busy CPUs, and requests ahead of their predictor. |
| Audit | The kernels | [Vectorized hashing](wave-recovery-speed.md#the-other-targets-at-medium) | Verifying, decoding and hashing cost more than training. |
| Level memory | | [An index in arrays](disk-failures-and-soak.md#50000-swaps) | Tombstones are permanent. The soak was not repeated after that change. |
| New accounts under `hash`, slow | [300 s for the measured requests](scheduling.md#a-wave-of-new-accounts-with-lone-erasures) | Four job orders, in simulation | A lone erasure of an old account makes one shard replay everything. |
| 100 nodes on one machine | | Above | That machine's CPUs, probably. [100 separate machines](full-scale.md#100-machines) passed. |
