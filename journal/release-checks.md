# The checks of 0.6.0, and what its fixes cost

## Benchmarks that check promises

Each is one run of `wave_recovery.py` on a busy machine with 32 CPUs, so the times say little. The flags reduce the load to what that machine could carry.

| Flags | Code | Checks | Wave recovery |
|---|---|---|---|
| `--profile slow --shapes uniform --rate 4000` | 0.5.0 | Passed. The last acknowledgment took 847.5 s of 900. | 4,219 s |
| `--profile many-shards` | 0bf840c | Passed, with [the corrected reference](bug-benchmark-recall-reference-has-later-records.md) for recall | 4 s |
| `--profile neural --scale 0.02 --wave-size 10000 --ingest-rate 1000 --rate 5000` | 0bf840c | Passed | 23 s |
| `--profile medium --single-rate 10000 --shapes uniform --rate 10000` | 0bf840c | Passed | 8 s after the last request |
