# One erasure's acknowledgment, and the predictions that it stalls

All runs are `experiments/resumed_wave.py --profile medium --scale 0.05 --lone-rate 4`, on an otherwise idle virtual machine with 32
CPUs, alternately. The third run of each series sent its wave as single requests. A median has 16 erasures before the wave, and
about 5 during it.

## Roofline

An acknowledgment needs four durable quorum writes in a row: the ledger entry, the fence, the commit watermark and the status.
Around them are the HTTP request, a lookup among the finished erasures, and the gateway's poll. The medians of one run, with
commits of 5.7 ms:

| Step ends | ms |
|---|---|
| The leader has the request | 2.6 |
| Lookup | 4.6 |
| Ledger entry | 8.1 |
| Fence committed | 14.9 |
| In parallel: predictors; watermark; archive | 20.5; 21.1; 23.6 |
| Status committed | 29.8 |
| The client has the reply | 33.6 |

## What stalls predictions

**Wrong guess: the run queue.** From Linux 6.12 on, a waking task preempts one with a longer time slice. Slices of 10 ms for trainers
and 5 ms for stores (`experiments/time_slices.py`) gained nothing at d716fd5:

| | Default slices | Longer slices |
|---|---|---|
| Prediction p99 during the wave, ms | 68, 37, 14 | 35, 38, 66 |

A trace of the predictors showed that they applied a version up to 34 ms apart, and a token from the first stalls requests at all
the others. Models were announced before their commit, but fences were not. The leader now announces an individual erasure's fence
when the request arrives, so the predictors subtract the model during the ledger write and the commit. They load so small a change
beside a group, not after it. At 2e45cab:

| | Fences not announced | Announced |
|---|---|---|
| Acknowledged before the wave, ms | 39.7, 41.7, 33.9 | 35.1, 33.6, 27.6 |
| Acknowledged during a bulk wave, ms | 62, 69 | 71, 59 |
| Prediction p99 before the wave, ms | 5.4, 3.9, 2.7 | 2.6, 2.4, 2.4 |
| Prediction p99 during the wave, ms | 17.0, 24.9, 32.0 | 12.4, 19.8, 12.4 |
| Recovery from a bulk wave, s | 1.35, 1.33 | 1.45, 1.29 |

## What is in the way

- **The acknowledgment takes 5.1 to 5.9 commits, and the goal is 4.** Replying before the status is committed would save one. But a
  new leader would then report `queued`, and later another `acknowledged_at`, for an erasure whose caller has its answer.
- **The p99 during a wave misses 10 ms.** On busy cores a fence's sum sometimes takes longer than its head start, and some versions
  are still applied 20 to 34 ms apart. The load generator's own delay is 4 ms of the figure. Not tried: holding the fence until every
  predictor has its sum, which would cost the acknowledgment another commit.
- Among thousands of single requests a second, no erasure is recognized as individual, and each waits about 1.2 s for its shard's job.
