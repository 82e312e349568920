# One machine: 0.8.0 against 0.7.0, the first version and Vowpal Wabbit

`benchmarks/wave_recovery.py --profile medium --shapes uniform --model MODEL`, alternately and the old commit first, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each commit uses its own harness and its profile's slots. Each run is the
first wave after its import, and **every run passed every check**, with the recomputed scores and the audit. No run was left out. The other shapes were not run.

## Against 0.7.0, with `subword`

| | 251309f7 | 1de1eae7 |
|---|---|---|
| **Recovery**, s | 2.89, 2.14, 1.73 | 1.38, 1.70, **1.81** |
| Purge, s | 67, 55, 41 | 27, 20, 35 |
| Lowest vote, of 128 | 121, 120, 123 | 126, 126, 126 |
| Prediction p99 before the wave; in it, ms | 3.5, 2.8, 2.8; 112, 31, 47 | 2.2, 2.4, 2.2; 19, 27, 11 |
| One erasure acknowledged before it, p50 of 8, ms | 91, 169, 147 | 86, 104, **299** |
| The same in it, of 3 to 6 | 443, 186, 196 | 73, 179, **286** |
| Import until trained, s | 59, 43, 53 | 52, **59**, **56** |
| Objects after the import, GB | 23.8, 25.8, 26.9 | **28.1, 28.7, 27.0** |
| Seconds that the CPUs waited for the host, in the whole run | 83, 3, 3 | 2, 18 (with the peers), 3 |

Bold figures in the second column are worse than their pair's. **The target of 0.9 s is missed.** The median fell from 2.14 to 1.70 s, but the ranges overlap, the host delayed the first old run, and the third pair is the other way round. So these runs
alone do not resolve the gain in recovery; [the earlier three pairs](job-roofline.md#the-last-comparison) were all faster. In the slowest new run the wave's ledger stage took 305 ms, against 44 and 54 ms. The purge is shorter in every pair.

After the second pair, `peers/retraining.py --profile medium --model subword --cores 32` gave **10.8, 10.4 and 10.2 s for Vowpal Wabbit**, and 0.46, 0.45 and 0.46 s for the kernels alone. The wave takes 0.13 to 0.17 of its median, so the target of a third is met.
Vowpal Wabbit read text with the 5-grams already computed; its cache of hashed features was not timed. Its AUC was 0.924 and its recall at 1% false positives 0.448, against 0.936 and 0.503.

## Against the first version, with `logistic`

008594a has no `subword`. This ran on another machine of the same type, on a commit before the last changes to a wave's jobs and its end.

| | 008594a, 16 slots | 131fdefe, 24 slots |
|---|---|---|
| **Recovery**, s | 6.28, 5.07, 5.47 | 1.81, 1.65, 1.80 |
| Purge, s | 39, 36, 43 | 19, 25, 34 |
| Lowest vote, of 128 | 105, 105, 104 | 126, 126, 126 |
| Prediction p99 before the wave; in it, ms | 29, 18, 46; 169, 88, 85 | 1.6, 1.6, 1.7; 72, 21, 30 |
| One erasure acknowledged before it, p50, ms | 57, 39, 121 | **216, 205, 177** |
| The same in it | 93, 158, 145 | **223, 211, 236** |
| Import until trained, s | 55, 50, 45 | 49, **51**, **53** |
| Audit, s | 2.35, 2.25, 2.62 | 1.60, 1.58, 1.66 |
| Seconds that the CPUs waited for the host | 46, 7, 6 | 1, 12, 5 |

The wave takes a third of the time. **A single erasure is acknowledged later than in the first version, and that is not explained.** The figures were so close to the gateway client's new hedge delay of 0.2 s that I suspected the client. One run with
`subword` and 12 s before the wave alternated hedged and plain requests: their medians were 67 and 62 ms, and the 26 erasures before the wave took 46 to 78 ms. So the client adds no such delay. The eight samples of an ordinary run all fall in the first seconds after the import.
