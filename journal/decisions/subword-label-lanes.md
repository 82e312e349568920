# `subword` with several labels: the labels as the lanes of a vector

## The target and its roofline

Eight labels should cost at most 2 times one label in a wave, and 1.5 times in a prediction, without a weaker model.

Hashing is shared, so the ideal is one pass of it, and then one cache line for each feature in place of one word. What cannot be shared is the state.
A label has 2^18 rows of 4 bytes. One label's 1 MiB fits the L2 cache of 2 MiB. Eight need 8 MiB, so the 110 features of a text come from L3. Each checkpoint,
model and sum grows with it. For one label, about half of a wave's CPU time is outside the kernel, and most of that half is proportional to the state.
So, as an estimate made after the first run, full tables have a floor of about 0.5 × 2 (the kernel) + 0.5 × 4 (bytes, which deltas and the shared segments keep below 8) = 3, and a ratio of 2 needs a smaller state.

## The design

A row holds one int32 for each label, without padding, and masked vector loads take up to eight labels of a feature at once. The update joins two features in
one vector of 16 lanes, and is the same function as the single-label one. All labels share one draw for sampling, so they mostly omit the same records.

With weights of 1, each label gets exactly the bits that the single-label model gets from the records that state it, in the same order. `tests/models/test_named_subword.py` checks rows, logits and
fused scores for 1, 3 and 11 labels. So the constants that were tuned for one label hold.

A record's weight multiplies its gradient and its counts. The step stays limited to that of an error of 1, because a step on unseen features already moves the logit by about 13.
An extra feature becomes one hashed word, by its index, sign, exponent and first fraction bit. A linear term would have needed a scale, and nothing may be fitted across shards.
A label without any record had the score 0.5, and so flagged everything at the default threshold. It now has the lowest score, 2e-16.

## Accuracy

Average precision on the three classes of Davidson's tweets, in 16 shards, as the mean of five seeds (`benchmarks/label_accuracy.py`). The standard deviations are up to 0.011 for hate and 0.003 for the others.

| Ensemble | Hate | Offensive | Neither | The same with 30% of the labels unknown |
|---|---|---|---|---|
| One for each label | 0.388 | 0.963 | 0.864 | 0.384, 0.963, 0.855 |
| One with three labels | 0.390 | 0.963 | 0.864 | 0.385, 0.963, 0.857 |
| `index_bits = 16` | 0.390 | 0.964 | 0.867 | 0.378, 0.962, 0.859 |
| `index_bits = 15` | 0.389 | 0.965 | 0.865 | 0.374, 0.963, 0.857 |

That set is too small to fill a table, and suggested that a smaller one is free. It is not. With eight labels on 3.7 million synthetic records in 16 shards (one seed), the means over the labels were:

| `index_bits` | 18 | 17 | 16 | 15 |
|---|---|---|---|---|
| Average precision | 0.704 | 0.694 | 0.679 | 0.658 |
| Recall at 1% false positives | 0.771 | 0.760 | 0.743 | 0.719 |

So 18 stays the default, and `index_bits` is an option.

## Cost

`python -m benchmarks.several_labels --index-bits 18 16 --shard-count 6 --rate 30000` runs one three-node cluster for each case, with shards of the profile `medium`, and
alternates their uniform waves. All shared three cores of a busy machine, so CPU time is the steadier figure. These are ratios of medians to one label, of three, three and five waves.

| Case | Wave, CPU time | Wave, wall time | Predictor's CPU time for a request of one text |
|---|---|---|---|
| Eight labels | **3.6, 3.05, 3.9** | 3.5, 1.9, 3.2 | 1.1, 0.84, 1.07 |
| Eight labels, `index_bits = 16` | 1.9, 2.0 | 1.8, 1.6 | 1.0, 1.1 |
| Three labels | 1.8 | 1.8 | 0.7 |

**The wave misses its target** at equal accuracy. The first run preceded the last two changes below, and sent 8,000 requests a second. The synthetic labels split one label's positives among them,
and a tenth is unknown. Labels with more or noisier positives cause more updates.

The predictions meet theirs, but the noise is larger than the difference, because most of a request's 20 to 40 µs is HTTP. In a loop, eight labels add 0.35 to 0.7 µs a text in the model
(0.5 for one), and 1.4 to 3 µs for thresholds and the reply (1.1 for one). So a request of many texts, which amortizes HTTP, costs two to three times as much.

One job after a wave, in memory, for 234,000 records in 36 slices (cProfile, CPU milliseconds):

| Part | One label | Eight | Eight, 16 bits |
|---|---|---|---|
| Kernel, in the job (alone) | 70 (49) | 318 (139) | 160 (121) |
| Comparing, copying and hashing checkpoints | 24 | 170 | 85 |
| Everything else | 37 | 96 | 71 |
| Megabytes written | 18 | 98 | 46 |

The kernel alone is 2.8 times slower, and more in a job, probably because each checkpoint evicts the table from the caches.

| Attempt | Result |
|---|---|
| Align the table to a cache line. NumPy's large arrays start 16 bytes after one, so half of the rows spanned two lines. | Kept: 142 to 134 ms. A state that is loaded from a checkpoint is not aligned. |
| Align it to a huge page | 125 ms at 18 bits, and no gain at 16. Not kept. |
| Prefetch the next record's rows into L2 | No gain: 158 ms against 142, and 136 against 134 if aligned. The loads of one record are independent, and already overlap. |
| Export and sum the codes by label, and interleave only the served weights | Kept: replacing a voter took 30 ms, and now takes 12. |
| A template for the reply to one text, cached by its combination of labels | Kept: 2.9 µs against 7.8. |
| One count for all labels, and 16-bit weights, in 4.5 MiB | Not built. A campaign's records are negatives of the other labels, so its features would no longer stay rare, which is what gives them their large step. |
| A checkpoint only after every few slices | Not built. It could save about a quarter of a wave, but a delta needs its predecessor, and each checkpoint would be a full one of 8 MiB. It is the next thing to try. |

The kernels compile in 11 s, when a machine first meets such an ensemble. Another thread of that process then waited 6 ms at the 99th percentile, and 135 ms at most.

## A second attempt at the wave

The kernel alone on a busy Emerald Rapids core, as the least of 15 runs. Every state has the same digest as before.

| ms for a medium shard | 1 label | 3 | 8 | 11 |
|---|---|---|---|---|
| Before | 47 | 106 | 137 | 271 |
| Whole groups without masks, sums in steps of eight features, sampling without branches | 45 | 103 | 119 | 208 |

The first sum of each record is now 53% of the kernel, at 3 ns for each row from the L3 cache. A prefetch into L2 after the sampling gave 112 against 114 ms, and a huge page nothing more, so neither was kept.
A segment's label sets are now split by Arrow, where a Python loop took 8 ms of a job.

With 24 jobs at once on an AMD EPYC, the tables no longer fit its L3 cache: the kernel takes 366 ms against one label's 62, and the job 536 at least against 100. Marking rows in place of the comparison gave 459 there, and so did a prefetch,
in one run each whose medians were 605 to 716. On the Intel core marking was slower (334 against 305 ms), so it was not kept.

`benchmarks/several_labels.py --shard-count 6 --texts-per-request 100 --rate 800`, on five CPUs of a busy machine, as ratios of the medians of three runs:

| Eight labels over one | Target | Measured |
|---|---|---|
| Wave: CPU time; wall time | 2 | **3.65; 3.1** |
| Predictor's CPU time for a request of 100 texts | 1.5 | 1.27 (540 against 424 µs) |

**The wave still misses its target**, and the kernel alone is at 2.6. No layout with eight full tables can reach 2. The request of many texts was estimated too high at this rate, at which a request's fixed costs and cold caches still count.
In a loop, a score costs 58 ns to turn into JSON, and the model 430 against 260 ns a text, so a saturated predictor's ratio is probably nearer 2. That was not measured.
