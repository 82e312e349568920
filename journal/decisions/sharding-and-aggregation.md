# Shard count, placement and aggregation: their effect on accuracy

## Problem

More shards make an erasure cheaper and each model weaker, and a wave removes voters while callers keep one threshold.
The quality gate requires 90% of the settled recall, at 1% false positives and at a threshold fixed beforehand.
All figures are from `experiments/sharding_accuracy.py`, with `logistic` at its default rates, as means of three seeds.
"Recall" is at 1% false positives. [docs/accuracy.md](../../docs/accuracy.md) has the figures of the target profiles.

## Shard count and placement

3 million records. One tuned unsharded model has a recall of 0.526. Blocks have 82 ids, which is 8,192 scaled to this size.

| Shards | Records a shard | `hash`, `mean_logit` | `hash`, `confidence_weighted` | `id_block`, `confidence_weighted` |
|---|---|---|---|---|
| 16 | 188,000 | 0.522 | 0.527 | 0.516 |
| 64 | 47,000 | 0.511 | 0.511 | 0.503 |
| 256 | 11,700 | 0.483 | 0.500 | 0.498 |
| 1,024 | 2,900 | 0.455 | 0.502 | 0.490 |
| 4,096 | 730 | 0.348 | 0.504 | 0.436 |

Under `mean_logit`, records per shard set the accuracy. `confidence_weighted` stays at 95% of the unsharded recall or more.
The `id_block` column also has a lower learning rate, which it needs for campaigns, so the table does not isolate placement.

At 234,000 records a shard (32 shards, two seeds), `mean_logit` gave 0.521, 0.525, 0.528 and 0.529 at rates 2, 4, 8 and 16,
so the default rate did not need to depend on the shard size.

## Dropped voters

Each cell is recall / recall at the threshold that gave 1% false positives with all voters, for the worst of five random
sets of voters. The last column is the highest false positive rate at that threshold with 19% voting.

16 shards of 19,000 records:

| Rule | 100% voting | 75% | 50% | 19% (3 shards) | False positives |
|---|---|---|---|---|---|
| `mean_logit` | 0.494 | 0.483 / 0.483 | 0.479 / 0.479 | 0.438 / 0.459 | 1.7% |
| `mean_probability` | 0.491 | 0.480 / 0.480 | 0.477 / 0.476 | 0.429 / 0.457 | 1.8% |
| `majority_vote` | 0.478 | 0.450 / 0.462 | 0.431 / 0.447 | 0.282 / 0.461 | 2.1% |
| `confidence_weighted` | 0.496 | 0.491 / 0.484 | 0.485 / 0.468 | 0.452 / 0.404 | 0.9% |
| The same, `id_block` | 0.490 | 0.485 / 0.487 | 0.479 / 0.474 | 0.456 / 0.433 | 1.3% |

1,024 shards of 2,900 records, which is the slow profile. 19% is about the lowest vote of its uniform wave:

| Rule | 100% voting | 75% | 50% | 19% (195 shards) | False positives |
|---|---|---|---|---|---|
| `mean_logit` | 0.455 | 0.452 / 0.452 | 0.452 / 0.452 | 0.449 / 0.448 | 1.0% |
| `mean_probability` | 0.451 | 0.449 / 0.448 | 0.447 / 0.448 | 0.444 / 0.443 | 1.0% |
| `majority_vote` | 0.450 | 0.448 / 0.448 | 0.446 / 0.446 | 0.442 / 0.443 | 1.0% |
| `confidence_weighted` | 0.502 | 0.501 / 0.498 | 0.498 / 0.496 | 0.496 / 0.484 | 1.0% |
| The same, `id_block` | 0.490 | 0.489 / 0.487 | 0.487 / 0.485 | 0.480 / 0.474 | 1.0% |

The number of voters matters more than their share. With 195 voters every rule keeps at least 96%; with 3, none passes both
halves of the gate. The full profile was not run, but 26 voters of 234,000 records, at medium, keep at least 98%.
`confidence_weighted` failed the gate here until its formula changed; see [confidence-weights.md](confidence-weights.md).

`mean_logit` stays the default: it works for every model, and is at least as good as the other two rules that do.

## One dropped shard under `id_block`

A wave benchmark at the tiny size saw recall at a fixed threshold fall to 0.6 of the settled value. The share that remains
when the most important shard is dropped, over five seeds:

| Users, shards | `id_block_size` | Shards with records | Lowest to highest share |
|---|---|---|---|
| 9,000, 8 | 8,192 | 2 | 23 to 69% |
| 9,000, 8 | 128 | 8 | 77 to 92% |
| 90,000, 16 | 8,192 | 8 | 89 to 91% |
| 90,000, 16 | 1,024 | 16 | 98 to 99% |

The aggregation is not the cause. Ids follow sign-up order, so with few blocks one shard holds most of the recent records,
and no rule can replace them. The remedy is a block size that gives each shard five blocks or more.
