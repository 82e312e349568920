# Goals of the third release, and their figures

W is `benchmarks/wave_recovery.py`, and R `experiments/repeat_waves.py`, both with `--profile production` unless stated. [The production wave](production-wave.md) and
[one machine](one-machine-0.3.0.md) have the runs, the commits and the traces.

## Predictions never stop

No prediction failed in any row, with retries on other predictors. A full disk on every machine was not run.

| Fault, with R | Goal for recovery | Measured | Verdict |
|---|---|---|---|
| A slow disk; the leader's | 1.5 times | 4.7 s; 5.1 s, against 4.0 s | Met; `status` named the machine. Run before the last three fixes |
| A slow link; the leader's | 10 s | 16 s; 26 s | Missed, not traced |
| A zone | 15 s | 7.7 and 8.0 s | Met |
| etcd frozen; disks stalled | Erasures complete | 76 s; 122 s | Met |
| A machine killed; the leader's | 7 s | 4.5 s by the trace, and 8.5 s; 8.5 s by the trace | Met once in two; missed: the new leader starts after 3.9 s |
| The neural profile | Passes three times | No complete run | Not shown |
| Three times the capacity | 70%, the rest 429 | 75%; 29-59% with 64 texts of `subword` | Partly: a refusal costs nearly as much as an answer ([overload](overload.md)) |
| Beside `evaluate` | None refused; p99 twice | None; 0.9-3.9 times, on a busy machine | Partly |
| Predictions on one core | No fall | Equal with a token; 32,000-37,000 against 41,000-51,000 without | Missed without a token, not traced |

## The wave

| Goal | Measured | Command | Verdict and cause |
|---|---|---|---|
| Production: 3 s | 4.7, 4.9 and 5.2 s; 79 s with f3ac7f7 | W | Missed. The uniform wave is bound by the CPUs; the adjacent one is not traced |
| The fifth of five: 1.2 times | 4.7 s against 3.9 s; the second took 5.5 s | R `--count 5 --wave-period-seconds 30` | Met by the fifth only |
| The first after the import | 2.8-3.4 s, for new accounts | W | Not comparable: no later wave had that shape |
| Cold caches: 1.3 times 21 s | 17 s, 24 s after the start, while the other load machines were starting | R | Met, but the scrub had begun to warm the caches |
| Purged and written: 150 s | 113, 109 and 222 s | W | Met in two runs of three |
| Full: 2 s | 4.7 s for new accounts just after the import, 4.4 s adjacent, 3.9 s uniform; one run, with TLS and an archive | W `--profile full --hedge-seconds 0.2 --quiet-seconds 10` | Missed, and no faster than 0.2.0 without them. Purges took up to 53 s against 32 s. Not traced |
| Medium over Vowpal Wabbit | 1.3-1.9 s, against its 2.6 s in the last release | W `--profile medium` | Missed, and slower than 0.2.0's 1.25-1.37 s. Two runs of seven did not finish |
| Acknowledgment: 100 ms; 200 ms in a wave | 142-199 ms; 554-847 ms | W | Missed: a fence needs a sum over all nodes, 50 to 250 ms, and the archive's write |
| Prediction p99: twice nginx's | 11-73 ms; 23-184 ms in a wave | W | nginx was not measured |
| 48 machines, single requests, the slow profile, many shards, neural over a pool | | | Not measured |

## An ordinary day

| Goal | Measured with W | Verdict |
|---|---|---|
| Written: 5 MB/s | 4.6-4.7 | Met |
| Sent: 15 MB/s | 11.2-11.3 | Met |
| 1.6 CPUs | 2.5-2.7 on the busiest node | Missed: the tunnel takes 0.8, and the predictor, the trainers and the leader about 0.5 each |
| Ingest to vote: 10 s | 10.6-11.8 s | Missed: 8 s between a shard's jobs, and up to 1 s between groups |
| Three idle nodes: 100 KB/s | 21 KB/s, and 46 in a second measurement | Met |

## Others

The goals for changing the model were not worked on. The source was not to grow, and has 55,000 lines against 49,095.
