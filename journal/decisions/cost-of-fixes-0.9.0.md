# What the fixes of 0.9.0 cost on the medium profile

Purges are slower than in 0.8.0, and the first wave after an import may be. Neither is explained yet. At 544dffb6, before purges logged their pages and models were written after 2 s, [the purge took as long as 0.8.0's](../goals.md#the-runs-of-fleet-and-medium).

## Method

8f2f5636 and 51bf3e9b ran `wave_recovery.py --profile medium --shapes adjacent uniform --quiet-seconds 8` alternately, three times each, on a virtual machine with 32 cores. Each used its own harness, and the load generators differ.
A purge counts from the wave's first request. All six runs passed every check, and none is left out.

## Figures, in run order

| | 0.8.0 | 51bf3e9b | Medians | Ratio | Ranges overlap |
|---|---|---|---|---|---|
| Recovery, adjacent, s | 1.282, 1.735, 1.438 | 1.919, 2.052, 2.81 | 1.438; 2.052 | 1.43 | **no** |
| Recovery, uniform, s | 2.279, 1.355, 1.432 | 1.328, 1.439, 1.46 | 1.432; 1.439 | 1.00 | yes |
| **Purge, adjacent, s** | 17.55, 19.279, 15.524 | 40.763, 22.637, 39.829 | 17.55; 39.829 | 2.27 | **no** |
| **Purge, uniform, s** | 39.847, 15.829, 15.165 | 47.57, 26.286, 19.87 | 15.829; 26.286 | 1.66 | yes |
| Import until trained, s | 52.7, 51.82, 46.94 | 53.64, 53.9, 48.89 | 51.82; 53.64 | 1.04 | yes |
| Import until durable, s | 29.9, 18.14, 22.58 | 18.7, 20.34, 22.06 | 22.58; 20.34 | 0.90 | yes |
| Single acknowledgment p50 before adjacent (18 samples), ms | 49.3, 75.1, 94.1 | 92.4, 74.5, 199.2 | 75.1; 92.4 | 1.23 | yes |
| The same before uniform (18), ms | 45.8, 45.8, 44.9 | 82.4, 48.1, 45.4 | 45.8; 48.1 | 1.05 | yes |
| The same during adjacent (3-6), ms | 58.2, 251.6, 139 | 456.9, 519.2, 616.8 | 139; 519.2 | 3.74 | **no** |
| The same during uniform (3-5), ms | 412.4, 90.6, 120.6 | 92.6, 144.4, 107 | 120.6; 107 | 0.89 | yes |
| Single purge p50 before adjacent, ms | 327, 398, 2607 | 509, 490, 1721 | 398; 509 | 1.28 | yes |
| The same before uniform, ms | 360, 327, 310 | 436, 360, 364 | 327; 364 | 1.11 | yes |
| Prediction p99 before adjacent, ms | 1.85, 3.59, 2.3 | 6.64, 5.84, 34.18 | 2.3; 6.64 | 2.89 | **no** |
| The same before uniform, ms | 3.24, 2, 2.53 | 7.1, 5.08, 2.88 | 2.53; 5.08 | 2.01 | yes |
| The same during adjacent, ms | 37.7, 82.4, 14.7 | 172, 125.3, 389.2 | 37.7; 172 | 4.56 | **no** |
| The same during uniform, ms | 161.6, 33.1, 42.5 | 83.6, 67.4, 39.3 | 42.5; 67.4 | 1.59 | yes |
| Lowest vote of 128, adjacent | 127, 126, 126 | 123, 125, 122 | 126; 123 | 0.98 | **no** |
| Lowest vote of 128, uniform | 123, 126, 126 | 126, 126, 126 | 126; 126 | 1.00 | yes |
| Whole run, s | 170.5, 143.9, 138.2 | 211.9, 166.3, 166.4 | 143.9; 166.4 | 1.16 | yes |
| CPU time of the run, s | 1452, 1133, 1065 | 1773, 1374, 1390 | 1133; 1390 | 1.23 | yes |
| Seconds that the CPUs waited for the host | 346.8, 100.6, 2.9 | 635.6, 62.2, 357.3 | 100.6; 357.3 | 3.55 | yes |

## Interpretation

- **The host was contended**, and more so in the candidate's runs (last row). 0.8.0's own uniform purge ranged from 15 to 40 s. The ratios are therefore imprecise, and probably too high.
- The purge was slower in all six pairs of waves. The candidate's least contended run (62 s of waiting) against the 0.8.0 run before it (101 s) gives 1.17 for adjacent and 1.66 for uniform.
- The adjacent wave, the first after the import, was worse in every candidate run in recovery, acknowledgment and prediction p99, the least contended run included. This is not explained; a regression is possible.
- Uniform recovery and the import show no resolved change.
- This compares whole commits. Nothing was profiled, so the page log's share is not isolated.

## Next

Repeat the adjacent wave in the reverse order on a quiet host, and time the commits of the page log and of the earlier model writes against their parents.
