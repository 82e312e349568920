# `subword` with several labels: the labels as the lanes of a vector

## The target and its roofline

Eight labels should cost at most 2 times one label in a wave, and 1.5 times in a prediction, without a weaker model.

Hashing is shared, so the ideal is one pass of it, and then one cache line for each feature in place of one word. What cannot be shared is the state.
A label has 2^18 rows of 4 bytes. One label's 1 MiB fits the L2 cache of 2 MiB. Eight need 8 MiB, so the 110 features of a text come from L3. Each checkpoint,
model and sum grows with it. For one label, about half of a wave's CPU time is outside the kernel, and most of that half is proportional to the state.
So with full tables the floor is about 0.5 × 2 (the kernel) + 0.5 × 4 (bytes, which deltas and the shared segments keep below 8) = 3, and a ratio of 2 needs a smaller state.

## The design

A row holds one int32 for each label, without padding, and masked vector loads take up to eight labels of a feature at once. The update joins two features in
one vector of 16 lanes, and is the same function as the single-label one. All labels share one draw for sampling, so they mostly omit the same records.

With weights of 1, each label gets exactly the bits that the single-label model gets from the records that state it, in the same order. `tests/models/test_named_subword.py` checks rows, logits and
fused scores for 1, 3 and 11 labels. So the constants that were tuned for one label hold.

A record's weight multiplies its gradient and its counts. The step stays limited to that of an error of 1, because a step on unseen features already moves the logit by about 13.
An extra feature becomes one hashed word, by its index, sign, exponent and first fraction bit. A linear term would have needed a scale, and nothing may be fitted across shards.
A label without any record had the score 0.5, and so flagged everything at the default threshold. It now has the score 0.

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
