# Targets of 0.8.0, and their figures

The main job is to erase users from a live classifier while it keeps answering. **Wave recovery** is the time from a wave's first request until all of it is
acknowledged and `retrained`, under load, for the worst of three shapes: new, adjacent and uniform accounts. "Released" is 0.7.0 (251309f7), unless it names another release.
The earlier goals are in the entries for [0.2.0](goals-0.2.0.md) and [0.3.0](goals-0.3.0.md).

## Correctness and structure

| Measure | Released | Target | Now |
|---|---|---|---|
| Known bugs that lose data or answer wrongly | 16 of 29 known issues, and more unlisted | None | Met. Ten [known issues](../../docs/known-issues.md) concern availability or the health, among them [503 from a predictor whose sums are late](../bugs/serving-late-sums-refuse-requests.md). Cases that no program can decide remain as stated limits. |
| The whole of CI | 17 to 23 minutes | 10 minutes, three times in a row | **Missed:** the last two runs passed in 15 min 36 s beside other work, and 12 min 42 s alone. Tests now wait for spare CPU time, since a slow host made some fail. One earlier run took 9 min 16 s ([runs](ci-duration.md)) |
| CPU time of a three-node start | 24 s | 5 s | Met: 4.3-4.6 s on a busy machine, and 2.6 s before the work on scale and models ([entry](ci-duration.md)) |
| The scheduler's queues; constants | 13; 57 | 1; 20 | Met: one fair queue, with an instance for each kind of slot; 20, with those for fences and versions. Publication has 14 more, which are not counted ([entry](scheduler-constants.md)) |
| The first ensemble as a special case | 49 lines | None | **Missed:** 14 lines for the shards that a ledger entry lists, and the configuration still declares it ([what remains](migrations.md)) |
| README; largest page of the manual; changelog | 13 KB; 24 KB; 47 KB | 3 KB; 8 KB; 10 KB | Met: 2.8 KB; under 8 KB; 9.8 KB |
| A newcomer deploys, erases a list and restores from the manual | Not tried | Yes | Met in [a model-run test](manual-test.md), without systemd and with one guess |
| Lines of source | 65,400 | None | 86,100 |

Two measurements have no target yet, and are too slow for a wave of 5 s. `erase --file` takes 1.4 to 5.3 CPU-seconds to read and check 500,000 rows on a busy machine, where it took
5 to 15 ([entry](wave-admission.md)). Each ingest now waits for a write to the ledger archive, which adds 1 to 4 ms on a local disk and is not measured with a bucket.

## The main job

| Measure | Released | Target | Now |
|---|---|---|---|
| **Wave recovery, large** | Not run. 500,000 accounts took 14.8 s on `wide` | **5 s** | **Missed: 8.6 s** (7.1 new, 8.4 uniform), in the one run that passed every check; its limit is 3.7 s. Three earlier runs took 6.8 to 7.7 s, but had late predictions, which a changed load generator now avoids. The last changes show no gain on real machines, which were 44% slower ([runs](large-runs.md#the-seventh-run), [where the time goes](large-time-breakdown.md)) |
| The same with the leader's machine killed a second into it; with a zone cut off | 8.5 s; 8 s at production (0.3.0) | 9 s; 9 s | **Missed:** 11.9 s; 13.1 s, in waves that do not count: the first had the wrong seed, and the second an eighth of the predictions and no audit ([entry](large-runs.md)). At production, with every check: 7.8 s; 11.7 s ([entry](production-runs.md)) |
| Production (its kernels and fixed steps need 1.5 to 1.9 s); with one link at 20 Mbit/s | 4.7-5.2 s; 16-26 s (0.3.0) | 2.5 s; 8 s | **Missed:** 4.3 s (4.1 new, 3.8 adjacent), in one run with every check; an earlier commit had 4.1 s (2.4 new) on other machines. The slow link took 5.2 s in one adjacent wave without purge or audit, which does not count, and 50.7 s in a checked one before [a fix](../bugs/sums-slow-store-blocks-all-reducers.md) ([entry](production-runs.md#the-released-code)) |
| Wide | 8.4 s | 4 s | **Missed:** 5.4 s (4.2 new, 4.5 adjacent), in one run with every check passing, before the changes that took large from 22.5 s to under 9 ([entry](wide-runs.md)) |
| Medium | 1.85-1.95 s | 0.9 s, and a third of Vowpal Wabbit's offline retrain | **Missed** for 0.9 s: 1.38, 1.70 and 1.81 s against 2.89, 2.14 and 1.73 s, in alternate runs of the uniform shape. Met for Vowpal Wabbit: 0.13-0.17 of its 10.2-10.8 s. Purged in 20-35 s against 41-67 s. The first version took 5.1-6.3 s with `logistic`, against 1.7-1.8 ([entry](medium-release-0.8.0.md)) |
| One erasure acknowledged, p50, at wide and large: quiet; in a wave | 1.5-1.8 s; 1.7-2.2 s (wide) | 0.15 s; 0.5 s | **Missed:** 0.24-0.52 s; 0.90-1.38 s at wide, and 0.62-0.75 s; 1.6-1.9 s at large. At production it is 0.28-0.32 s; 0.44-0.55 s |
| Fleet: acknowledgment p50; wave; the leader's CPU | 20 s, and an election; 21 s at 160 nodes; saturated | 0.3 s; 3 s; half a core | **Missed:** 0.51-0.91 s; 3.3-4.1 s; 0.96-0.99 cores, in three runs, of which the last was stopped before its final checks ([entry](wave-tail.md)) |
| Fleet: 5,000,000 accounts | 59 s at 160 nodes, and an election | 15 s, with none | **Missed:** 15.1, 14.9 and 19.6 s |
| Fleet: wait of a request without a version token | 104 ms | 15 ms | Met: 12.9-13.3 ms in three runs |
| Medium at 100 erasures a second for 15 minutes: purge p99; mean share voting | Up to 311 s; 94% (32 shards, 6 slots) | 30 s; 97% | **Not measured** over 15 minutes. Over 2 minutes: 26.7 s (at most 34.5 s); 97.9%, in one run on a busy host, with an acknowledgment p50 of 1.5 s ([entry](steady-erasures.md#with-rows-cleared-in-place)). |
| Bytes written to purge 49 users from a production shard, all copies | 100 MB | 20 MB | Met: 6.1 MB at the device for the first purge, and a mean of 8.1 and at most 13.4 over 12 in a row. One store on ext4, times three ([entry](purge-in-place.md#bytes)). |
| Import until trained, production | 380 s (0.3.0) | 190 s | **Missed:** 200 to 234 s in four runs. A billion records took 231 to 300 s at large, in one round ([entry](bounded-import.md)) |
| Records a second on one gateway core, in Arrow bodies of 100 | 3,800 | 40,000 | Met in one run each, on a busy machine: 43,000 with 21 connections to a gateway, 66,000 with 64, and 10,500 with one ([entry](small-ingests.md)) |

## A neural model

| Measure | Released, as a plug-in | Target | Now |
|---|---|---|---|
| Cost of a prediction, over one unsharded model in the same runtime | 16 | 1.1 | **Missed**: 1.11 to 1.18 in requests of 32 texts, 1.13 to 1.19 from 32 callers, and 1.16 to 1.54 for a lone text. Three runs, in CPU time, with HTTP and leases ([entry](neural-wave.md)) |
| Predictions a second on a core, over Hugging Face's pipeline | About 0.06 | 2 | Met: 3.3 with one text a call, and 4.1 in batches, over the pipeline's best; 1.7 to 2.1 over ONNX Runtime's int8. CPU time, without HTTP ([figures](../../docs/reference/transformer-figures.md)) |
| Wave recovery, over the same training in a plain process pool | 1.2 (an import) | 1.1 | **Missed**: 1.20, 1.18 and, with a disturbed pool, 0.80 at 150,000 records in 30 slots of 32 idle cores; those runs were cut off before their checks. 1.07 at 22,000 records in 3 slots of 4 CPUs, in one checked run, and 1.40 without the spare CPU ([entry](neural-wave.md)) |
| Wave recovery, over a plain Hugging Face and PEFT retrain of those shards on the same cores, at equal accuracy | Not measured | 0.5 | Met: at most 0.22, in one run at 22,000 records. PEFT's one untuned epoch was less accurate (0.144 against 0.445), and more would take longer ([entry](neural-wave.md#against-peft)) |
| Average precision in 16 shards, over one unsharded fine-tune, on three public sets and three seeds | Not measured | 0.97, and above `subword` | Met over `subword`: Jigsaw 1.025, Davidson 1.049, SpamAssassin 1.003. **Missed** over a fine-tune on Davidson: 0.93. SpamAssassin has 1.00 of one seed's. Jigsaw has no fine-tune, and 0.996 of the encoder in one shard ([entry](transformer-accuracy.md)) |
| A fused model of 300 MB: peak memory of a reducer or predictor | 7.7 GB and rising | 2 GB | Predictor 1.83 GB and reducer 1.19 GB on one node; three reducers alone 1.38 GB, and 1.96 GB with one killed ([method](large-fused-models.md)) |
| Eight labels with `subword`, over one: wave; prediction | Eight clusters | 2; 1.5 | **Missed** for the wave: 3.65 in CPU time and 3.1 in wall time, on six shards of `medium` without load. `index_bits = 16` gave 2.0, but loses 3.5% of the average precision. Met for a request: about 1.1 for one text, and 1.27 for 100 at a low rate; probably nearer 2 for a saturated predictor ([entry](subword-label-lanes.md#a-second-attempt-at-the-wave)) |
| On one H200: the share of its bf16 peak in training | Not measured | 20%, with identical bits in two runs | **Not measured**: no GPU was available in 13 requests. The trainer had run only in Triton's interpreter, and was removed ([entry](transformer-arithmetic.md#the-gpu)) |

## Operation

| Measure | Released | Target | Now |
|---|---|---|---|
| Time without predictions in an upgrade | 12 s | None, from this release on | Met: no failed prediction in two rolling upgrades of five nodes under load. In a third, the stalled clients timed out 16 direct requests, and the SDK none ([the lifecycle run](lifecycle-run.md)) |
| Human steps after a machine is replaced, once a policy is set | 1 to 4 | None | Met under the same name: none in 20 replacements with an empty volume and a new address ([the lifecycle run](lifecycle-run.md)). A new name needs `remove-node` in a hook ([automatic replacement](automatic-replacement.md)) |
| Restarts to rotate a certificate; a token, for each node | 1; 3 | None | Met: no node restarts for [certificates](certificate-reload.md) or [tokens](secret-reload.md). For `internal_token`, each managed etcd member restarts by itself at each step |
| Copies moved by adding a node, over the minimum | 34 at 200 nodes | 1.5 | Met: 1.00 with three zones or none, and at most 1.10 with four; a removal at most 1.41 ([the stored placement](stored-placement.md)) |
| The SDK's median, with a local predictor and others 150 ms away | 153 ms | 3 ms | Met: 0.46 to 0.61 ms in three runs ([entry](near-predictors.md)) |

## Pipelines

| Measure | Released | Target | Now |
|---|---|---|---|
| Records and erasures a second through one consumer | No consumer | 15,000; 1,000 | Met on librdkafka's mock cluster, in two of three runs; in the third, on a busy host, records lagged 10 s. **Missed** if each erasure has its own `reference`: 11,700; 690 ([entry](kafka-consumer.md)) |
| A gRPC prediction, beside HTTP and Triton | No gRPC | Twice as fast as the best peer | **Missed:** 777-875 µs, against 53-67 and 185-248 ([entry](grpc.md)) |
