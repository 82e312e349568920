# The transformer's training recipe, and how its shards combine

The target is an average precision in 16 shards of 0.97 of one unsharded fine-tune, and above `subword`, on three public sets. The starting point, LoRA with a frozen `A` of rank 32
under Adam, did not beat `subword` on any. The tuned encoder beat it only on Jigsaw. **With [the blend](#the-blend), the model beats `subword` on all three** ([figures](../../docs/reference/transformer-figures.md)). It has 0.93 of a fine-tune on
Davidson, **which misses the target**, and 1.00 on SpamAssassin. A Hugging Face fine-tune of Jigsaw takes hours on a core, so the only reference there is the encoder in one shard, of which it has 0.996.
OffensEval was added as a fourth set, to show a task that needs meaning. It is no part of the target, and two runs on it helped to choose the rate.

## Tuning

No GPU was available, so each cell is one seed on a CPU: the mean of the first 4 of 16 shards, in 8 slices, scored on 8,000 validation records. The small sets have too few of those, so
the other shards' training records were added, up to 8,000 and 2,000. No held-out record was scored before the defaults were fixed. Differences below about 0.003 on Jigsaw, 0.01 on
Davidson and 0.002 on SpamAssassin are not resolved. Steps have 1,024 tokens on Jigsaw, and 512 otherwise.

| Recipe | Jigsaw | Davidson | SpamAssassin |
|---|---|---|---|
| `subword` on the same 4 shards | 0.869 | 0.356 | 0.987 |
| Adam, rank 32, biases train (commit 99600e12), rate 0.003; 0.0015; 0.0008 | 0.888; 0.894; 0.891 | | |
| The same, rate 0.002 | | 0.334 | 0.976 |
| With three passes | | 0.349 | |
| With Muon in place of Adam | | 0.339 | 0.981 |
| Adam, frozen biases | 0.892 | 0.345 | 0.981 |
| With centered projections | | 0.348 | |
| With Muon | 0.898 | 0.356 | 0.981 |
| With Adam at rank 128, in one pass | | 0.359 | |
| In two passes: rank 64; 128 | | 0.371; 0.380 | 0.986 at 128 |
| Muon, rank 64, two passes over small slices, rate 0.0015 | 0.899 | 0.372 | 0.985 |
| At rank 128 | | 0.372 | 0.985 |
| At rate 0.0025; 0.0009 | 0.900 at 0.0025 | 0.361 at 0.0009 | 0.988 at 0.0025 |
| With an initial head 3 times as large: rate 0.0015; 0.0022 | | 0.372; 0.361 | 0.988; 0.988 |

The defaults are the last row at rate 0.002. Rank 64 exports 5.3 MB, twice the starting point. Muon costs 7% of a step of 512 tokens, and needs no second moment, so a checkpoint is 10.6 MB.

What failed:

- **Training the biases** hurt. The guess was that the projections' mean then acts as a bias too, but subtracting it changed nothing.
- **A weight of 8 for positive records** lowered Davidson from 0.322 to 0.301, in 16 shards.
- **Scaling the mean difference** by 1.4 or 1.6 moved results by up to 0.02 in either direction, with no pattern.
- **One slice in place of eight,** so that passes span the shard, gave 0.348 against 0.352 on Davidson.
- **Tuning on 4 shards misled on the small sets.** There the transformer was at or above `subword`, and in 16 it is below. The likely cause is that `subword` pools the counts of
  rare words over all shards, whereas a mean of models that each saw 60 positive records only averages their noise.

## Mean weights, or a shared trunk under per-shard tops

`experiments/transformer_shared_trunk.py`, in 4 shards, on 3,000 records, one seed. A top of one layer is the smallest that is more than a head. In 16 shards it would cost 3.5 forward passes.

| | OffensEval | Davidson |
|---|---|---|
| All layers, mean weights: one forward pass | 0.698 | 0.378 |
| All layers, mean logit: one for each shard | 0.704 | 0.379 |
| Five frozen layers, mean logit of the tops | 0.590 | 0.363 |
| `subword` | 0.595 | 0.366 |
| The first row's logit plus `subword`'s, each over its standard deviation | 0.685 | 0.393 |

Mean weights lose almost nothing against the mean logit, and the frozen trunk loses most of the gain. So `mean_weights` is the only aggregation that was tuned.

## The blend

The last row's blend was first left out, since it lost up to 0.02 against the encoder alone on OffensEval. **That was an artifact of 4 shards:** in 16, it gains on every set. Each cell is the average precision on
validation records, in 16 shards, for the seeds 3 to 5 (Jigsaw: 3), of `(1 - share) * encoder + share * subword`. The held-out records were scored once, afterwards, with the seeds 0 to 2.

| Share | 0 | 0.25 | 0.35 | 0.5 | 0.65 | 0.8 | 1 |
|---|---|---|---|---|---|---|---|
| Jigsaw | 0.903 | 0.910 | 0.912 | 0.912 | 0.910 | 0.906 | 0.895 |
| Davidson | 0.428 | 0.462 | 0.470 | 0.477 | 0.478 | 0.474 | 0.463 |
| SpamAssassin | 0.989 | 0.992 | 0.993 | 0.994 | 0.994 | 0.994 | 0.991 |
| OffensEval | 0.722 | 0.738 | 0.742 | 0.743 | 0.737 | 0.724 | 0.693 |

A half is within 0.001 of the best everywhere, so it is the default. The two logits have similar standard deviations on each set, so they need no normalization. On held-out records the blend alone gained 0.004, 0.031, 0.008
and 0.027, in that order. F1 at the threshold 0.5 is 0.49 on Davidson, between the encoder's 0.41 and `subword`'s 0.52, and within 0.01 of the better one or above it elsewhere. The fine-tune is not blended, and might gain too.

| Design | Why, or why not |
|---|---|
| A client blends two ensembles | Two versions, two thresholds, and no ensemble to promote |
| Train the encoder on `subword`'s residual | A shard sees only its own `subword`, which is much weaker than the served one. Not tried |
| Learn the share in each shard | The same mismatch, and the table leaves at most 0.001 to gain |
| A fusion of its own, with `count_weighted`'s integers beside the mean | Validation, probes and conformance would each need a second case |
| **Export `subword`'s terms as weights** | `count_weighted` needs only their means, but for the 1 that smooths its log-odds. It costs 2 MB in a model and 4 MB in a sum for each label, about eight times and twice those of `subword` |

What did not close Davidson's remaining gap, on the same validation records:

- **Scaling the mean difference** by 1.5 and 2.2 does have a pattern in 16 shards: the encoder alone gains 0.011 and 0.017 on Davidson, and 0.012 and 0.005 on OffensEval. In the blend that shrinks to at most 0.004,
  SpamAssassin loses up to 0.002, and the factor would have to depend on the shard count. It was left out.
- **Four passes in place of two** gave 0.342 against 0.350, with one seed.

Not tried: adapters for the word embeddings, merged by their counts; pooling by a maximum; and shards above 7,000 records, which is the size that the model is meant for.
