# Keeping a campaign under `id_block` with a model that is not linear

## Problem

`id_block` puts a campaign from adjacent accounts in a few shards, and a mean lets the others outvote them.
`confidence_weighted` merges weights, so it needs a linear model. A rule over outputs alone would serve any model. To ship,
it must keep 95% of the campaign recall of `hash` with a mean logit, cost little overall recall, and keep 90% of its recall at
a fixed threshold when voters drop.

## Measurement

`experiments/output_aggregation.py`, with `network` under `id_block`. Each cell is overall recall / campaign recall / the
share of recall at a fixed threshold with a fifth of the voters. The small runs are means of three seeds, with 1,500 accounts
in blocks of 400. The medium run is one seed, with 50,000 accounts in blocks of 8,192.

| Rule | 300,000 records, 16 shards | 300,000 records, 64 shards | 30 million records, 128 shards |
|---|---|---|---|
| Reference: `hash`, mean logit | 0.450 / 0.834 / 102% | 0.403 / 0.833 / 98% | 0.475 / 0.821 / 100% |
| Mean logit | 0.447 / 0.323 / 100% | 0.409 / 0.033 / 100% | 0.482 / 0.020 / 100% |
| Mean probability | 0.449 / 0.028 / 100% | 0.416 / 0.007 / 101% | 0.482 / 0.014 / 100% |
| Mean without the top and bottom eighth | 0.448 / 0.079 / 102% | 0.399 / 0.005 / 101% | 0.485 / 0.013 / 99% |
| Mean weighted by the absolute logit | 0.447 / 0.599 / 99% | 0.396 / 0.405 / 98% | 0.478 / 0.070 / 101% |
| Maximum | 0.393 / 0.801 / 63% | 0.195 / 0.617 / 48% | 0.432 / 0.754 / 81% |
| Mean of the top 3 | 0.439 / 0.820 / 49% | 0.337 / 0.784 / 45% | 0.474 / 0.806 / 79% |
| Mean of the top sixteenth | 0.393 / 0.801 / 63% | 0.350 / 0.785 / 79% | 0.488 / 0.748 / 99% |
| Log-mean-exp | 0.431 / 0.802 / 87% | 0.250 / 0.662 / 81% | 0.485 / 0.630 / 98% |
| Log-mean-exp, temperature 0.5 | 0.404 / 0.804 / 77% | 0.204 / 0.631 / 65% | 0.466 / 0.753 / 94% |

A learning rate of 1 in place of 4, which helped the linear merge, did not help at medium: 0.804 for the top 3, and 0.603 for
log-mean-exp.

## Decision

No rule ships, and `id_block` still refuses every model but `logistic`.

The mean of the top 3 does keep the campaign, at 94 to 98%. But the top 3 of fewer voters is lower, so its scores fall when
voters drop, and it fails the quality gate during a large wave. Rules that take a share of the voters or normalize by their
count are stable at medium, but dilute a campaign as shards are added: the top sixteenth keeps 91% with the campaign in 7 of 128
shards, and would average 64 shards of 1,024.

Wrong guess: that log-mean-exp was the answer. It kept 96 to 97% in a first experiment, which placed only the campaign by
account and the other users by hash. With all users in blocks, and at medium, it kept 77%.

The next thing to try is the top 3 with an offset that depends on the voter count. That offset must not be fitted to records
of several shards (I1).
