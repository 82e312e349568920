# Measured waves with a slow model

These runs checked the predictions of [`expunge plan`](../../docs/operating/sizing.md) in releases 0.1.0 and 0.2.0. They were not repeated after [the scheduler was replaced](one-scheduler.md), so
the manual no longer states them. `--lone-rate` is now `--individual-rate`.

1,024 shards paced at 253 s each, 64 slots, four nodes on etcd and 3.15 million records. The wave is 50,000 single requests
over 60 s, under 40,000 predictions a second, 3,000 individual erasures a day and one live record a second. Each row is one run
in real time, on its own 8-core AMD EPYC machine. No prediction failed. Recall is the lowest of any window, at 1% false
positives or at a fixed threshold, relative to the whole ensemble's.

| Wave | Longest acknowledgment | Recovery | Lowest vote | Recall | `plan --paced` |
|---|---|---|---|---|---|
| Adjacent, `id_block` | 0.3 s | 315 s | 98.8% | 94% | 314 s; 98.5% |
| New, `id_block` | 0.3 s | 67 s | 99.5% | 99% | 68 s; 99.7% |
| New, `hash`, no individual erasures | 147 s | 178 s | 81.3% | 98% | 179 s; 81.2% |
| New, `hash` | 152 s | 426 s | 81.2% | 97% | 320 s, see below; 81.2% |
| Uniform, `hash`, at 10,000 predictions a second | 841 s | 4,195 s | 18.3% | 94% | 4,184 s; 18.4% |
| Uniform, `hash` | 840 s | Not run | 18.5% | 95% | 841 s to acknowledge; 18.4% |
| Adjacent, `hash` | 841 s | Not run | 18.8% | 96% | 842 s to acknowledge; 18.5% |
| Uniform, `id_block` | 841 s | Not run | 18.2% | 93% | 842 s to acknowledge; 18.6% |

The last three runs end at the last acknowledgment, and compare recall with the ensemble from before the wave. [The chart](slow-wave.svg)
shows the uniform run through its recovery. Its rate was lower so that the record of every prediction fits in memory.

The recovery of new accounts under `hash` depends on which old accounts are erased beside the wave, so try several values of
`--seed`. Given the measured run's own individual erasures, [the simulation](scheduling.md#a-wave-of-new-accounts-with-lone-erasures)
predicts 425 s.

An ordinary day of 3,000 erasures, compressed 100 times, kept 99.5% of the remaining records behind the vote on average.
Acknowledgments took 21 ms at the median and 179 ms at most, and recall stayed at 97%.

```sh
uv run python benchmarks/wave_recovery.py --profile slow --shapes adjacent --placement id_block
uv run python benchmarks/wave_recovery.py --profile slow --shapes new --lone-rate 0
uv run python benchmarks/wave_recovery.py --profile slow --shapes uniform --rate 10000 --timeline wave.json
uv run python benchmarks/draw_wave.py wave.json > wave.svg
uv run python benchmarks/wave_deadline.py --profile slow --shapes uniform      # ends at the last acknowledgment
uv run python benchmarks/ordinary_day.py --profile slow --compression 100
```

Each run needs about 15 GB of memory and 12 GB of disk.

## With workers

The same uniform wave under `hash`, with the four nodes and 960 [worker](../../docs/operating/workers.md) slots on ten machines. The workers start 60 s
after the metric asks for them. Each row is one run in real time, and no prediction failed.

| Workers | Recovery | Lowest vote | Busy slot time over the work | `plan --paced --worker-slots 960` |
|---|---|---|---|---|
| All stay | 354 s | 81.2% | 1.06 | 326 s; 81.2% |
| A third is killed after 180 s, and not replaced | 520 s | 81.0% | 1.07 | 501 s; 80.9% |

Allow one node for every 250 slots at this pace, because each checkpoint passes through a store. To repeat the runs on one
machine, add `--worker-slots 960`, and `--worker-loss-seconds 180`, to `wave_recovery.py`.
