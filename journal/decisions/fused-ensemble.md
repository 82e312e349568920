# Served weights and their aggregation

A predictor fetches a shard's weights at every swap, must drop a shard without leaving any of its bits, and must not slow
down with the shard count.

## Format

| Option | Size per shard | Verdict |
|---|---|---|
| The training state | 2 MiB | Carries accumulators that `mean_logit` does not use |
| float32, rounded by each predictor | 1 MiB | The digest would cover bits that are not served |
| int16 in units of 1/256 (chosen) | 0.5 MiB; 1 MiB with confidences | The sum of 4,096 shards fits int32, so the served vector is 1 MiB |

Rounding could hide a well-classified record from the digest, and an audit against a file with one more record should
fail. The bias is therefore exported as float64, which every record's gradient changes.

`safetensors.numpy.load` copies every array. Predictors keep all voters in order to subtract them, so they need views of the
node's mapped cache; `weights.py` reads and writes the header itself, and a test loads its output with the library.

## Cost

Best of several runs on one busy core, with 1,024 voters:

| | `mean_logit` | `confidence_weighted` |
|---|---|---|
| Replace one voter | 108 µs | 244 µs |
| Score 1 text | 1.8 µs | 1.7 µs |
| Score 64 texts | 5.6 µs | 5.3 µs |

Exporting a shard takes 153 µs. The network cannot be fused. It featurizes once and calls one kernel for each voter: with 16
voters, 26 to 39 µs for one text and 9 to 13 µs a text in batches of 64. 40,000 predictions a second on four cores allow
100 µs each, so stacking the voters into one array, which would copy them out of the shared mapping, was not tried.

## Campaigns under `id_block`

64 shards, 300,000 records, and a campaign of 1,500 accounts with three messages each. Recall on its later messages, at
the threshold for 1% false positives, for three seeds:

| Shards that hold the campaign | `mean_logit` | `confidence_weighted` |
|---|---|---|
| 64 | 0.813, 0.817, 0.807 | 0.765, 0.761, 0.754 |
| 22 | 0.585, 0.588, 0.607 | 0.786, 0.781, 0.777 |
| 4 | 0.004, 0.004, 0.002 | 0.697, 0.715, 0.705 |

So `id_block` accepts only `confidence_weighted`. The other two rules also give each voter an equal say, and are refused
without a measurement of their own. With the campaign in 22 shards, recall is 96% of that under `hash` with `mean_logit`; in 4
shards it is 87%, short of the 95% target. [confidence-weights.md](confidence-weights.md) replaced this formula, and
[output-aggregation.md](output-aggregation.md) covers models that are not linear.

Predictors no longer keep the voters of a fused ensemble: see [sum-distribution.md](sum-distribution.md).
