# The full profile on separate machines

300 million records, 90 million users and 1,024 shards, on 24 virtual machines with 8 cores each and etcd. Their network
runs through tunnels that use the machines' own cores (about one core each during a wave), round trips are 2 to 3 ms,
and processors differ by up to 2x between machines. One more machine generated the data and the load.

## Roofline

A uniform wave retrains all 300 million records: about 50 s of kernel time, or 0.7 s on 72 slots. But every predictor
needs every new model: 1,024 x 0.5 MiB = 512 MiB into each machine, written to its cache, and hashed three times. At the
100 to 200 MB/s that one store process moves here, that is 2.5 to 5 s, whatever the number of trainers. At this size
the wave is bound by distributing models, not by training them.

## First run (16221cc, 96 slots): the purge never finished

Import and training took 307 s, and the wave of new accounts 10.8 s. Then 200 erasures stayed unpurged for over 100 s,
held up by one machine that was losing half of its CPU time to its host.

| Cause | Fix |
|---|---|
| A node caches the model of every shard. Each replaced model looked like garbage "unless an unread manifest lists it", so each store fetched the manifests of all 1,024 shards, again and again. | A manifest never lists a model, so deleting one needs no manifest. |
| A round counted only if every group was swept in that same round. On a slow node some manifest was always replaced and swept before it was read, so no round ever completed. | Groups count separately. A store confirms the oldest round that all its groups have reached. |
| A purge waits until every shard has folded the batches from before the erasure. With two lone erasures a second, rewrite jobs folded all 1,024 shards every 3 s. | They wait for the fresh jobs (25 s at this size) and step in only when those are late. The price is a lone purge of 17 to 33 s at this size under live ingest. |
| Pauses of over a second between 96 MB import requests started training, which the next request invalidated. | The expected pause grows with the size of the last batch. |

The four went in together, so their gains are not separated. With the first three, the same cluster purged its 422
waiting erasures within half a minute of a restart. Not built: tracking which batches really hold an erased user's rows,
which would make most lone purges immediate at any size.

## Second run (e879530, 72 slots), from import to audit

`wave_recovery.py --profile full --hedge-seconds 0.05`, attached to the cluster: 40,000 predictions a second, 5,000
records a second and two lone erasures a second. All processes of one machine were killed during the uniform wave, with
755 shards still queued, and started again 20 s later. One run.

| | New | Adjacent | Uniform, one machine killed |
|---|---|---|---|
| Recovery, s | 15.6 | 15.4 | 12.4 |
| Purged, s | 20 | 35 | 41 |
| Lowest vote | 835 | 842 | 832 |
| Failed predictions | 0 | 0 | 0 |
| Prediction p99 before / during the wave, ms | 462 / 270 | 227 / 2,013 | 167 / 693 |
| Lowest recall, relative | 0.995 | 0.990 | 0.995 |

Import took 220 s until durable and 267 s until trained, limited by the one machine that generated the records. The
audit of all shards took 5.4 s. Every check passed, including the scores recomputed from the exported records. That the
shape hardly matters agrees with the roofline: the new accounts need a thirty-sixth of the training and the same models.
Ingest to vote had a p99 of 44 to 52 s. Fresh jobs are limited to 40 a second, which explains 26 s; the rest was
[an error of the benchmark](final-measurements.md#an-error-in-ingest-to-vote).

Private memory afterwards, on four sampled machines: predictor 104-109 MB (and 638 MB of mapped files), trainer 278-532
MB, controller 62 MB, gateway 421-477 MB, store 243-517 MB.

## Sixteen machines

The same profile on 16 machines with 64 slots, where the goal is about 11 s. This time each machine's CPU and network use
were sampled, which corrected two guesses.

**Wrong guess: that only the models cross the network.** A machine received about 2 GB in a wave, not 0.5 GB, and its
trainers used 0.4 to 1.9 of their 4 cores. A free slot looked for a local shard among the first 32 entries of a heap, but
started jobs stayed in that heap until they reached its top, and soon filled the window. With 4 nodes, where 3 store each
shard, that had never mattered. In a simulated wave on 16 nodes, 21% of the jobs read their 36 MB of segments remotely.
The queue is now a sorted list without stale entries, and under 5% do.

**Wrong guess: that the time before the wave was quiet.** The benchmark's ingest made [all shards due at
once](version-rate.md#all-shards-due-at-once), 4 s before each wave.

One uniform wave for each step, on one cluster that was restarted in between. The first row lost a machine in its middle.
Single runs on shared hosts, so the second row's gain in recovery is within the noise.

| | Recovery, s | Prediction p99 before; during, ms | Lone acknowledgment p50 before, ms |
|---|---|---|---|
| Versions in groups, and the stores' changes below | 12.8 | 275; 199 | 1,196 |
| And local jobs | 12.0 | 115; 117 | 947 |
| And the limit on fresh jobs | 10.5 | 57; 80 | 324 |

Two whole runs from import to audit, before and after the last two steps. In both, all processes of one machine were killed
in the uniform wave, with about 645 shards still queued, and started 20 s later. Every check passed, and no prediction failed.

| | Before: new, adjacent, uniform | After |
|---|---|---|
| Recovery, s | 14.3, 12.0, 12.8 | 9.5, 9.4, 11.7 |
| Purged, s | 27, 59, 69 | 26, 53, 68 |
| Prediction p99 before the wave, ms | 193, 31, 275 | 59, 61, 47 |
| Prediction p99 during the wave, ms | 131, 104, 199 | 236, 92, 99 |
| Lone acknowledgment p50 before the wave, ms | 1,368, 117, 1,196 | 260, 56, 61 |
| Lone purge p50, s | 17, 19, 32 | 20, 15, 30 |
| Ingest to vote p99, s | 27, 27, 27 | 27, 27, 28 |
| Import: durable, trained; audit, s | 187, 265; 5.2 | 193, 257; 5.3 |

What remains is the store process, which runs at 1.1 to 1.3 cores and so is bound by its GIL. A trainer's job threads spent
27% of their time waiting for peers' stores to return ranges of live batches, 20% for durable writes, and 10% in the kernel
that trains. The leader used 0.5 to 0.7 cores.

### The store's cost for each model

12 nodes on one machine, 1,024 small shards, and a uniform wave without other load. CPU seconds of all stores, two runs each.
The machine's speed varied, so the trainers' time is given as a control.

| Change | Stores in the wave | Trainers in the wave | Stores in the purge |
|---|---|---|---|
| Before | 72, 77 | 17, 17 | 58, 60 |
| Repair reads no manifest for a shard of which the node only caches the model | 75, 74 | 18, 17 | 29, 28 |
| And versions in groups | 70, 65 | 17, 16 | 28, 25 |
| And no transfer to a thread for a missing file, or to hash one model | 63, 59 | 17, 16 | 30, 26 |
| Not adopted: 1 thread to read, 2 to write durably and 1 to delete, instead of 4 each | 64, 53 | 18, 17 | 31, 35 |
| Not adopted: 1 thread for each | 60, 49 | 18, 17 | 25, 26 |

`perf` attributes 26 to 32% of the stores' time to futex calls: every system call of a worker thread releases the GIL and
must win it back. Fewer threads gain up to a tenth here, but would serialize the fsyncs of a slower disk. The next step
would be a native function that writes or deletes a group of files in one call, which costs the pure-Python wheel.

## The slow predictions were requests ahead of their predictor

The leader committed a model 100 ms after announcing it, whether or not it was loaded. In a wave, predictors are seconds
behind, each by a different amount. A client's token comes from the fastest, so its requests wait at all the others.

Now the leader waits up to 1 s, and 100 ms only for a shard with a lone erasure.
The slot is already free during the wait. Uniform waves on the same cluster, with 40,000 predictions a second for 22 s
around each; the old code ran once, the new one twice after a restart:

| | 100 ms | 1 s |
|---|---|---|
| Prediction p99, ms | 436 | 82, 78 |
| Prediction p99.9, ms | 1,200 | 136, 145 |
| Recovery, s | 11.6 | 14.1, 12.4 |

Not tried, and the only way below the roofline above: sending predictors one summed difference for each version in
place of the models. It works for fused ensembles only, and a predictor would have to trust a sum that it cannot verify.

## Scale-out

Seven machines each offered 57,200 predictions a second to all 24 predictors for 10 s, 400,400 in all. None of the 4.0
million requests failed, and the answered rates add up to 390,500 a second. One load machine fell behind (49,200) and
four others queued before sending, so p99 ran from 23 ms to 1.7 s; the two without a queue had 23 and 45 ms.

For linearity, wrk saturated seven predictors one at a time (mean 49,800 a second), then fourteen at once from the same
seven machines (566,100 in all, 40,400 each): 81% of linear. Each load machine then carried twice the traffic.

## 100 machines

At 30aea57: 100 nodes with one slot and one predictor each (3 cores, 8 for the first three), 1,024 shards, 900,000
records, 10,000 predictions a second and a uniform wave of 5,000 accounts. One run, and every check passed.

Import and training took 26 s, the wave 11.3 s and its purge 13.3 s. A lone erasure was acknowledged in 71 ms at the median,
with commits of 11 ms. Prediction p99 was 8 ms before the wave and 342 ms during it. The first leader led throughout. In
one sample after the wave, it used 0.30 cores and 104 MB, and each etcd member 0.20 to 0.30 cores. The wave took nearly as
long as with 300 million records, which again points at the distribution of models.

## A small cluster on two cores

The same rule of 40 fresh jobs a second made 16 shards retrain every 0.4 s, which saturated two cores. With an interval
of at least 1.5 s, and standbys polling half as often, the worst wave of `--profile small --cluster-cpus 2 --rate 5000`
went from 6.9 s (one run) to 4.4, 14.8 and 5.9 s. That is no clear gain and misses the 5 s target. 21 processes share the
two cores, trainers run at the lowest priority, and the benchmark's two lone erasures a second each rewrite up to 36
segments on three stores. On 8 cores the same waves take 0.6 to 0.7 s.

## Single requests

50,000 single erasures offered at 10,000 a second cost each ledger node 7.8 s of CPU, mostly one SQLite call for each
row. With one statement for each page, archiving deferred during a wave and fewer garbage collections, that fell to
2.7 s, and the leader's from 7.4 to 5.0 s (one run each, on a loaded machine; the three changes were not separated). On
a quiet 8-core machine that also ran the load, the requests then took 6.9 to 9.2 s to send, and none was refused.
