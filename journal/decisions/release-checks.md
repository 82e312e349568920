# The checks of 0.6.0, and what its fixes cost

## Benchmarks that check promises

Each is one run of `wave_recovery.py` on a busy machine with 32 CPUs, so the times say little. The flags reduce the load to what that machine could carry.

| Flags | Code | Checks | Wave recovery |
|---|---|---|---|
| `--profile slow --shapes uniform --rate 4000` | 0.5.0 | Passed. The last acknowledgment took 847.5 s of 900. | 4,219 s |
| `--profile many-shards` | 0bf840c | Passed, with [the corrected reference](../bugs/benchmark-recall-reference-has-later-records.md) for recall | 4 s |
| `--profile neural --scale 0.02 --wave-size 10000 --ingest-rate 1000 --rate 5000` | 0bf840c | Passed | 23 s |
| `--profile medium --single-rate 10000 --shapes uniform --rate 10000` | 0bf840c | Passed | 8 s after the last request |

## The cost of the fixes

`wave_recovery.py --profile medium --shapes uniform` on an idle machine with 32 CPUs, alternately, three runs each. Every check passed. Nothing was tuned.

| | 0.3.0 | 442b2bb |
|---|---|---|
| Wave recovery | 1.27-1.57 s | 1.44-1.57 s |
| Wave purged | 28-48 s | 36-43 s |
| Prediction p99 before the wave | 1.3-1.4 ms | 1.5-1.8 ms |
| Prediction p99 during it | 16-36 ms | 44-70 ms |
| Individual erasure acknowledged before the wave | 38-90 ms | 75-91 ms |
| Ingest to vote, p99 | 5.9-10.5 s | 8.4-10.4 s |
| Import until trained | 40-55 s | 46-51 s |

Only the ranges of the predictions do not overlap. Their cause was not examined. The median acknowledgment rose from 48 to 83 ms, and it now waits for the archive.
