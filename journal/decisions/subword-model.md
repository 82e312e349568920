# The subword model and `count_weighted`

This is version 1. [Version 2](subword-version-2.md) replaced it as the default.

## Problem

`logistic` lost to unsharded TF-IDF on real text, and sharding widened the gap: on Jigsaw, average precision (AP) was 0.813
in 16 shards and 0.681 in 128, against 0.889. With 2,000 of Davidson's tweets its F1 at threshold 0.5 was 0.04.

## Method

Three public data sets ([sources](../../docs/accuracy.md#real-text)). A fixed 20% of each is held out; each seed splits the
rest into 70% for training and 10% for validation. Choices were made on validation AP. The held-out records were scored
three times: for a first version with 4-grams and no exponent (Jigsaw 0.879 / 0.871 / 0.862), and before and after the change
under "Large data". Triples are for 1 / 16 / 128 shards. "Prototype" figures come from a throwaway Numba script, with one seed
on Jigsaw and three on the others.

## The rule

`experiments/count_weight_rules.py`, three seeds. `w` is the voters' mean weight, and `r` the absolute log ratio of a feature's
summed class counts.

| Rule | Jigsaw | Davidson, hate | SpamAssassin |
|---|---|---|---|
| `w` | 0.862 / 0.801 / 0.674 | 0.411 / 0.354 / 0.250 | 0.993 / 0.983 / 0.946 |
| `w idf` | 0.857 / 0.833 / 0.767 | 0.393 / 0.386 / 0.311 | 0.992 / 0.989 / 0.976 |
| `w r` | 0.877 / 0.855 / 0.797 | 0.434 / 0.385 / 0.352 | 0.987 / 0.964 / 0.922 |
| `w (0.25 + r) idf` | 0.879 / 0.867 / 0.845 | 0.442 / 0.400 / 0.371 | 0.990 / 0.984 / 0.950 |
| `w (0.25 + r) idf^2` | 0.874 / 0.870 / 0.858 | 0.434 / 0.410 / 0.389 | 0.991 / 0.987 / 0.975 |
| `w^0.75 (0.25 + r) idf` | 0.881 / 0.869 / 0.849 | 0.435 / 0.412 / 0.384 | 0.991 / 0.987 / 0.969 |
| `w^0.75 (0.25 + r) idf^2` | 0.876 / 0.873 / 0.863 | 0.418 / 0.425 / 0.404 | 0.992 / 0.989 / 0.985 |
| `w^0.5 (0.25 + r) idf^2` | 0.867 / 0.864 / 0.856 | 0.385 / 0.418 / 0.407 | 0.994 / 0.991 / 0.990 |

`r` alone, the rule that was planned, is worse than the plain mean on spam. IDF repairs that. Chosen:
`w^0.75 (0.25 + r) idf^2`, with a single factor of IDF below 8 shards. Counts between 1 and 16 were not measured.

**Large data.** On 30 million synthetic records that rule had a recall of 0.484 at 1% false positives; with the offset 1 it
had 0.500, and without `r` 0.521. The likely reason is that `r` suppresses noisy weights, and only distorts exact ones. The
offset therefore grows by 1 for each million records, up to 32. On another seed that gave 0.538, and `logistic` 0.539. It costs
Jigsaw up to 0.002. This rests on synthetic data, since no real set had over 112,000 training records.

## Features (prototype)

Each row changes one thing, under the rule of its round.

| Change | Jigsaw in 1 / 16 shards, before | After | |
|---|---|---|---|
| 4-grams alone, for 3- to 5-grams | | Within 0.002 | A third of the n-grams. This round's Jigsaw still held some of Davidson's tweets. |
| 3-grams beside 4-grams | 0.874 / 0.871 | 0.872 / 0.867 | |
| 5-grams for 4-grams | 0.875 / 0.870 | 0.881 / 0.873 | Chosen |
| 6-grams for 5-grams | 0.883 / 0.877 | 0.875 / 0.868 | |
| 2^20 weights for 2^18 | 0.870 / 0.869 | 0.874 / 0.871 | Four times the size |
| `!?*#` as words | 0.875 / 0.870 | 0.876 / 0.870 | |
| Repeated letters collapsed | 0.875 / 0.870 | 0.872 / 0.868 | |

Wrong guess: that several n-gram lengths would be needed. No 5-gram survives `f r e e`, so single letters are joined, and
lookalike digits replaced, before any feature is hashed.

## An 8-byte row

A weight, AdaGrad's sum of squares and two counts take 12 or 16 bytes, in the cache and in every checkpoint. The counts can
replace the sum (prototype):

| Sum of squared gradients | Jigsaw | Davidson |
|---|---|---|
| Stored | 0.875 / 0.871 / 0.860 | 0.431 / 0.407 / 0.375 |
| The total count times a constant | 0.873 / 0.866 / 0.857 | 0.451 / 0.415 / 0.394 |
| Each label's count times its mean squared error (chosen; it was also better on spam and synthetic text) | 0.877 / 0.870 / 0.857 | 0.435 / 0.409 / 0.385 |

Both counts are halved when one reaches 2^15. That understates the frequency of the commonest features in large shards.

## Calibration

Nothing may be fitted across shards, so the calibration must follow from the sums. Platt scaling on validation records, at 2,000
to 300,000 records and 1 to 128 shards, found biases near the log-odds of the labels, and gains from 0.3 to 12. After dividing
the weights by their root mean square over the label-0 counts, the gain on real text was 0.3 to 1.0. The constant 0.7 is
above the usual fit, so scores are somewhat overconfident. Against 0.5 it raised F1 at threshold 0.5 on Davidson from 0.42 to
0.46, and cost Jigsaw 0.01.

## Not shipped

- **Static embeddings** (`minishlab/potion-base-8M`), as a second linear head on each shard, mixed in at the best of eight
  settings; one seed. Jigsaw gained 0.005 to 0.006, Davidson 0.002 to 0.007 and SpamAssassin 0.001 to 0.004; with 2,000 records,
  up to 0.023. Encoding took 7 to 16 µs a text, and needs a tokenizer and a model file on every node.
- **`id_block`.** Campaign recall was 0.41, against 0.85 under `hash` (small profile, two seeds, before the offset grew): the mean
  still dilutes what 4 of 16 shards saw. That placement keeps `logistic`.

## Speed

On 82-byte messages and one busy core, training takes 480 ns a record and scoring 210 ns; `logistic` takes 130 and 85. With
about 105 features against 26, both train at about 5 ns a feature. A feature is a random load and store in a 2 MiB table, twice
the L2 cache, and roughly 30 instructions, so the bound is estimated at 2 to 3 ns. The update loop is scalar, because a feature can repeat
within a text. Merging a version takes 0.4 ms. A model has 1.5 MiB, and the sums 3 MiB.

## Targets

| Target | Result |
|---|---|
| Jigsaw in 16 and 128 shards within 0.02 and 0.05 of TF-IDF | Met: 0.012 and 0.023 below |
| Davidson in 16 shards within 0.02 | Met: 0.001 below |
| One shard above TF-IDF and fastText on average | **Missed:** 0.748, between fastText's 0.740 and TF-IDF's 0.757. TF-IDF makes many passes, without hash collisions, and is tuned for each data set. |
| Requests on one core over nginx's: 0.5 | Met: 51,000-58,000 against 66,000-80,000 a second, 0.73 by medians (`peers/serving.py --model subword --systems expunge nginx --messages 1 --connection-counts 128 --seconds 2`) |
| Medium wave over Vowpal Wabbit with the same features: 0.5 | **Missed:** 6.4 s against 9.2, 10.2 and 12.5 s on 32 CPUs, 0.63 of the median. One run of `wave_recovery.py --profile medium --model subword --shapes uniform`, not alternated with the peer; every check passed. |

## The medium profile

Two early runs were stopped at a limit of 95 s, and a third filled the disk. Neither was a defect of the cluster. A whole run takes
127 s (import 54 s, purge 31 s) and up to 36 GB. The stopped runs had not deleted their data, and the peer's files took 20 GB of about
84. The harness now cleans up after SIGTERM.

A shard of 236,000 records has 60 MB of checkpoints, because a slice changes about 80% of the rows. `plan` had assumed those of
`logistic`, under half as much. It now trains one slice of the configured model and encodes its delta. For checkpoints and weights
that gives 62.1 MB against 61.8 MB written, and for the PyTorch example 169 MB against 167 MB.

A wave job takes 180 ms of CPU, 116 ms of it in the kernel (`experiments/job_cost.py --model subword`). In the wave it held its slot for
0.7 s, and the 16 slots used only 7.8 cores. The wave was the first after the import and wrote 7.7 GB of checkpoints to one disk, which is the
likely wait. More slots and later waves were not measured.
