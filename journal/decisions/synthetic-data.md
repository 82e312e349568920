# Synthetic data

## Problem

Benchmarks need 300 million records that nobody stores, generated on many machines at once. The slow profile needs the
records of arbitrary users at that scale. The data must also be hard: on separable data every shard count and aggregation
scores alike, and the accuracy targets would prove nothing.

## Counter-based generation

A sequential generator for each chunk is simplest, but the records of one user then cost the whole chunk, and 1% of the
users touch every chunk. Instead every value is a SplitMix64 hash of the seed, the user id and the record id.

Only the record counts need a whole chunk. Pareto weights are scaled so that each chunk of 30,000 users has exactly its
share of the records, which makes the totals exact at any scale. The tail exponent is 4/3, because `u^(-3/4)` needs only
square roots, which round the same on every CPU. Zipf ranks pick an octave and then a rank in it, so they need no table.

Measured on a shared 32-core machine at a load average near 70:

| | |
|---|---|
| One thread, 1 million records | 0.71, 0.49, 0.50 s |
| Eight threads, 30 million records | 3.4 s |
| Every 100th user at scale 1 (3.0 million records) | 3.7 s |
| `expunge generate` to Parquet, 3 and 30 million records | 5.1 s and 751 MB; 16.6 s and 728 MB |

## Difficulty

The aim was a recall near 0.5 at 1% false positives for one unsharded model at 300,000 records. The probe was a separate
hashed unigram and bigram logistic model (2^18 weights, AdaGrad, one pass in date order, best of five learning rates), scored
on 100,000 held-out records of one seed.

| Largest share of topic words | Benign messages labelled abusive | Mean bytes | Recall |
|---|---|---|---|
| 0.6 | 1% | 88 | 0.426 |
| 0.8 | 1% | 83 | 0.461 |
| 0.8 (chosen) | 0.5% | 82 | 0.478 |

Nothing was tuned against a sharded ensemble, so the price of sharding measured on this data is not fitted. Held-out records
are dated in the last slice, like the traffic that a served model meets; with drift, a model that lacks recent data
then scores worse.

## Shape at scale 0.001

Records per user: median 2, 99th percentile 28, maximum 1,755. Slices grow from 3,916 records to 13,121. The last has 26,657,
because an even sign-up rate would give it only 2,500 new accounts and a wave needs 5,000. New accounts are therefore a
fifteenth of all users until they number 60,000, and a 36th from scale 0.024 on.
