# Features and learning rates of the built-in models

Digests depend on every default, so the defaults had to be fixed first. They must reach an AUC of 0.97 on the Davidson
tweets at 16 shards, keep 90% of an unsharded model's recall on synthetic data, and give usable scores at threshold 0.5.
"Recall" is at 1% false positives unless stated. The synthetic generator changed between the sweeps and the final check,
so compare numbers only within a table.

## Sweeps (one seed)

The value of a bigram relative to a unigram, with `mean_logit`, learning rate 8 and accumulator offset 0.01:

| Bigram value | Davidson AUC, 16 shards | Recall, 300,000 records, 16 shards | Recall, 6 million, 26 shards | Best unsharded, 6 million |
|---|---|---|---|---|
| 1 (first version) | 0.975 | 0.457 | 0.491 | 0.488 |
| 0.5 (chosen) | 0.976 | 0.469 | 0.502 | 0.508 |
| 0.25 | 0.977 | 0.472 | 0.505 | 0.517 |
| 0 | 0.977 | 0.473 | 0.505 | 0.518 |

Wrong guess: that bigrams help. On both data sets they only add noise. They stay, at half value, because in scripts without
spaces a token is one character and only pairs approximate words. That benefit is not measured: there was no such corpus.

The offset added to AdaGrad's accumulator, with bigram value 1, 300,000 records, and recall at each learning rate:

| Offset | Rate 1 | 2 | 4 | 8 | 16 | Unsharded, best rate |
|---|---|---|---|---|---|---|
| 1e-6 | 0.317 | 0.346 | 0.387 | 0.424 | 0.446 | 0.375 |
| 1e-3 | 0.408 | 0.429 | 0.443 | 0.455 | 0.457 | 0.427 |
| 0.01 (chosen) | 0.426 | 0.440 | 0.451 | 0.457 | 0.460 | 0.452 |
| 0.1 | 0.407 | 0.429 | 0.445 | 0.459 | 0.463 | 0.464 |

With the usual tiny epsilon, a feature's first step is the full learning rate however small the error. 0.1 costs Davidson
AUC at low rates (0.961 against 0.970 at rate 1). A bias learning rate of 1 in place of 0.25 changed little.

## Final check

Davidson: mean of ten random 80/20 splits, label 1 for classes 0 and 1, rows assigned to shards at random. Synthetic: mean
of five seeds at 300,000 records. 16 shards.

| Model | Davidson AUC (lowest) | Synthetic recall | Synthetic recall and false positives at threshold 0.5 |
|---|---|---|---|
| `mean_logit`, rate 8 (chosen) | 0.977 (0.976) | 0.489 | 0.495, 1.0% |
| `confidence_weighted`, rate 4 (chosen) | 0.978 (0.976) | 0.489 | 0.631, 2.4% |
| `confidence_weighted`, rate 2 | 0.976 (0.974) | 0.482 | 0.535, 1.3% |
| `mean_probability` | 0.977 (0.976) | 0.489 | 0.495, 1.0% |
| `majority_vote` | 0.974 (0.970) | 0.470 | 0.511, 1.2% |
| Unsharded, rate 1 (best of 0.5, 1, 2) | 0.983 (0.981) | 0.497 | 0.526, 1.2% |
| `network`, rate 1 / 2 / 4 (chosen) / 8 | 0.974 / 0.975 / 0.974 / 0.973 | 0.434 / 0.447 / 0.454 / 0.455 | 0.371, 0.6% at rate 4 |
| `network`, `index_bits = 18` | 0.974 (0.973) | 0.485 | 0.413, 0.6% |

The `confidence_weighted` rows are for its first formula; see [confidence-weights.md](confidence-weights.md).
Sharding keeps 98% of the unsharded recall. Most of the network's deficit is hash collisions; 16 bits remain its default
because 18 make each shard's weights 8 MiB. On Davidson, where most rows have label 1, threshold 0.5 gives 97% recall with
22% false positives.

## Vectors

all-MiniLM-L6-v2 embeddings of 10,000 Davidson tweets, 16 shards, three splits, AUC of `logistic`:

| Scale of the vectors | Rate 0.125 | 0.5 (chosen) | 1 | 2 |
|---|---|---|---|---|
| Unit norm | 0.950 | 0.954 | 0.957 | 0.958 |
| Times 19.6, about unit variance | 0.956 | 0.955 | 0.939 | 0.901 |

0.5 works at both scales. Hashed words reach 0.969 on the same rows, so the encoder is not a free gain. A test with finite
features near 3e38 made both models' state non-finite, which would have lasted until that record was erased; features are
now clamped to 1e6.
