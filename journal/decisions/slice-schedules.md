# Slice length, time slices and the training schedule

## Problem

Slices decide how much an erasure replays, how many checkpoint bytes are stored, and the order of training. The SISA paper
trains stage `k` on slices 1 to `k` together, and does not order slices by time. Expunge trains each time slice once.
[placement-and-slices.md](placement-and-slices.md) has the effect on wave recovery.

## Measurement

`experiments/slice_schedules.py`: `logistic`, `mean_logit`, mean of three seeds. The two figures in a cell are for 19,000
records a shard (`0.001 16 3`) and 234,000 (`0.00625 8 3`). Recall is at 1% false positives. Checkpoint bytes count deltas
only. Costs are in passes over the shard, and are the mean for the erasure of one user.

| Slices | Schedule | Recall | Checkpoint bytes / raw text | First training | Replay, any user | Replay, new account |
|---|---|---|---|---|---|---|
| 7 days (156) | Each once | 0.494, 0.516 | 3.64, 1.88 | 1 | 0.57 | 0.06 |
| 30 days (36), chosen | Each once | 0.494, 0.518 | 2.63, 1.28 | 1 | 0.58 | 0.09 |
| 90 days (12) | Each once | 0.491, 0.517 | 1.98, 0.83 | 1 | 0.61 | 0.17 |
| 360 days (4) | Each once | 0.491, 0.518 | 1.45, 0.38 | 1 | 0.71 | 0.36 |
| One slice | Each once | 0.492, 0.515 | 0.90, 0.11 | 1 | 1 | 1 |
| User hash (36) | Each once | 0.487, 0.514 | 2.63, 1.30 | 1 | 0.51 | 0.51 |
| 30 days | Cumulative | 0.492, 0.514 | 17.7, 3.56 | 15.4 | 10.4 | 1 |
| 30 days | Cumulative, sampled to one pass | 0.403, 0.476 | 2.48, 1.23 | 1 | 0.68 | 0.07 |
| User hash | Cumulative, sampled to one pass | 0.482, 0.506 | 2.51, 1.25 | 1 | 0.68 | 0.67 |

## Decision

- The cumulative schedule gains nothing for 15 times the work. At equal cost it loses 8 to 18% of the recall with time
  slices, because the newest slice is in only one stage and is mostly left out of the sample.
- Slice length does not change accuracy. It trades disk for the cost of erasing a new account or adding a fresh record.
- Wrong guess: that time order would help noticeably, since the topics drift. Against one shuffled slice it adds at most
  0.003, which is within the noise. AdaGrad's steps shrink, so late records have no extra weight.
- User-hash slices are slightly cheaper for an arbitrary user (0.51 against 0.58) and six times dearer for a new account.

A network or a plug-in that forgets early slices could gain from the cumulative schedule. Only `logistic` was measured.
