# The confidence weights

## Problem

`confidence_weighted` merges each feature as `sum(c * w) / (prior + sum(c))`. The first version had `c = a^(1/2)`, where
`a` is the AdaGrad accumulator, and learning rate 4. It kept only 87% of a campaign's recall when four shards held the
campaign ([fused-ensemble.md](fused-ensemble.md)). Two larger runs showed that it was worse than that:

- At the medium size it kept 42% of the campaign's recall (0.346, against 0.828 under `hash`).
- With 19% of 1,024 shards voting it kept 88% of its recall at a fixed threshold, and so failed the quality gate.

## Forms tried

One seed, from a prototype of `experiments/confidence_forms.py`. The prototype also read the Davidson tweets, and dealt
the small campaign's accounts to exactly four shards. `s` is the weight divided by the learning rate. "Recall" is at 1% false
positives. "Dropped" is the share of recall that remains at a fixed threshold with 19% of the shards voting. The
campaigns have 1,500 accounts in 4 of 64 shards (300,000 records), and 50,000 accounts in blocks of 8,192 over 128 shards
(medium). Under `hash` with `mean_logit`, their recall is 0.82 and 0.83.

| `c` | Rate | Recall, small | Recall, 1,024 shards | Dropped, 1,024 shards | Campaign, 64 shards | Campaign, medium | Davidson AUC |
|---|---|---|---|---|---|---|---|
| `a^(1/2)` (first version) | 4 | 0.479 | 0.467 | 88% | 0.756 | 0.346 | 0.979 |
| `a^(1/2)` | 2 | 0.470 | 0.463 | 90% | 0.826 | 0.374 | 0.977 |
| `a` | 2 | 0.460 | 0.304 | 61% | 0.809 | 0.644 | 0.975 |
| `a^(1/4)` | 2 | 0.481 | 0.495 | 99% | 0.817 | 0.010 | 0.977 |
| `a^(1/4) + 4a^2` | 2 | 0.476 | 0.486 | 98% | 0.828 | 0.584 | 0.978 |
| `a^(1/4) (1 + s^2)` | 2 | 0.488 | 0.496 | 98% | 0.857 | 0.504 | 0.973 |
| `a^(1/4) (1 + (s/1.5)^4)` | 4 | 0.486 | 0.494 | 98% | 0.813 | 0.288 | 0.975 |
| The same (chosen for `hash`) | 2 | 0.484 | 0.492 | 99% | 0.855 | 0.655 | 0.972 |
| The same | 1.5 | 0.486 | 0.492 | 99% | 0.867 | 0.723 | 0.969 |
| The same (chosen for `id_block`) | 1 | 0.477 | 0.485 | 99% | 0.875 | 0.773 | 0.962 |
| `a^(1/4) (1 + (s/2)^6)` | 1 | 0.474 | 0.480 | 98% | 0.872 | 0.783 | 0.962 |
| `a^(1/4) (1 + max(s, 0)^2)^3` | 1 | 0.413 | 0.157 | 78% | 0.742 | 0.640 | 0.940 |

The prior is 0.3 for `a^(1/2)` and 0.1 otherwise. For the chosen form, 0.01 gave the same figures.

Wrong guess: that a higher power of `a` would do. It keeps campaigns but ruins small shards. The likely reason is that `a`
sums squared errors, which are large for the rare label, so the merge favors the shards that saw a feature with label 1.
That bias grows with the number of voters, so scores fall as voters drop.

Second wrong guess: that the fourth root had solved it. It met the target at 300,000 records and lost the campaign
completely at medium. A shard of 230,000 records touches most of the 2^18 features, so through hash collisions every shard
has some confidence in the campaign's words. What distinguishes the shards that saw the campaign is the size of the weight:
one record moves a weight by less than the learning rate, so a weight of several times the rate needs repeated evidence.

Each confidence is still a function of one shard's state (I1), and is exported as a uint16, clamped at 1,024, so the integer
sums (I8) and the cost of a prediction are unchanged.

## Check with the real kernels

Mean of five seeds, first version / chosen. The Davidson splits hold out 5,000 tweets.

| Data, placement | AUC | Recall | Campaign recall (0.825 under `hash`) |
|---|---|---|---|
| Small, `hash` | 0.915 / 0.918 | 0.486 / 0.491 | |
| Small, `id_block` of 1,024 | 0.914 / 0.910 | 0.486 / 0.486 | |
| 300,000 records, 64 shards, campaign in about 4 | 0.913 / 0.879 | 0.482 / 0.477 | 0.698 / 0.860 |
| The same, `id_block` of 8,192: campaign in 1 or 2 | 0.912 / 0.916 | 0.477 / 0.490 | 0.268 / 0.726 |
| Davidson, `hash` | 0.978 / 0.973 | 0.796 / 0.723 | |
| Davidson, `id_block` of 8,192 | 0.979 / 0.979 | 0.774 / 0.796 | |
| Davidson, `id_block` of 64 | 0.978 / 0.964 | 0.798 / 0.661 | |

The price is paid on Davidson with shards of 1,200 records, and in AUC on small shards at rate 1. It was accepted because
`mean_logit`, the default, is the better rule for such data anyway (0.977), and `id_block` exists for large data sets. The
model's version went to 2.

The rule does not keep a campaign on dense vectors, where every shard has seen every feature. On a 384-dimensional random
projection of the words (16 shards, one seed), campaign recall was 0.189 under `id_block` and 0.459 under `hash`. Those
features are weak, with an overall recall of 0.06, and no real encoder was tried.
