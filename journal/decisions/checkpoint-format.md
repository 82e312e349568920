# Checkpoint format

## Problem

The logistic model's state is 2 MiB, and a medium slice (6,500 records) trains in about 1 ms. A full checkpoint at each
of 36 boundaries would be 75 MB a shard, 3.9 times the raw text. The data and the machine are those of
`segment-format.md`.

## Deltas

A delta holds the words whose bits changed, for any model's arrays. Rows whose size is a multiple of 8 bytes are
compared in 8-byte words, so a weight and its AdaGrad accumulator are one word. A slice changes 55,000 to 115,000 of
the 262,144 words.

| Positions stored as | Delta of slice 10 | Comparison kernel, 36 slices (one profile each) |
|---|---|---|
| One gap byte for each changed word | 681 KB | 13 ms |
| A 64-bit mask for each changed block, and a bitmap of the blocks | 639 KB | 10 ms |

The masks were chosen. The bitmap of blocks keeps the deltas of tiny slices small.

## When to write a full checkpoint

A load reads the last full checkpoint and every delta after it.

| Rule | Full checkpoints | Size / raw text |
|---|---|---|
| When the deltas exceed 3 times the state (gap bytes) | 4 | 1.66 |
| At 8 times, and before the last slice (masks) | 2 | 1.43 |
| At 12 times, and before the last slice (masks) | 1 | 1.35 |

Under the first rule, an erasure in the last slice loaded a full checkpoint and seven deltas. Fresh records and new
accounts nearly always start there, so the checkpoint before the last slice is full whenever the deltas exceed the size
of the state. With objects in memory, that job went from 10.5-13.6 ms to 8.0-15.4 ms (three runs each, 2 ms of it
training). The third rule was chosen, because it is the one that meets the disk target. Its price is a load of up to
25 MB for an erasure late in the chain.

## What checkpoints cost

Wrong guess: that deltas would make checkpoints nearly free. A job for a wave (390 random users of the shard, so nearly
all slices are replayed) ran against three real stores in another process, alternately with and without checkpoint
writes. Each figure is the median of three jobs; the machine's load average was 45.

| Round | Wall, with / without | Trainer CPU, with / without | Store CPU, with / without |
|---|---|---|---|
| 1 | 188 / 132 ms | 193 / 141 ms | 60 / 20 ms |
| 2 | 240 / 127 ms | 267 / 132 ms | 90 / 20 ms |
| 3 | 302 / 205 ms | 329 / 207 ms | 130 / 50 ms |

The kernel alone took 52 ms in that run. Checkpoints are 36 to 57% of the CPU time of such a job: for this model, one
costs more than training its slice. They stay at every boundary, because SISA promises that an erasure replays
only from the affected slice, and for any slower model their cost disappears. Skipping boundaries when the model is
this cheap is the largest gain still available in a job. The loader already accepts a chain with gaps, provided that
the checkpoint after a gap is full.

## Durability

A checkpoint has one copy without fsync, unless its slice took 0.25 s or more. Every 2 s a job commits its list of
checkpoints together with the old slices. That checkpoint is durable, and it is full if any delta that it would depend
on is not, so that it survives the loss of the trainer's machine. These two thresholds were not tuned. The first now grows
with a state of 3 MB or more (`pytorch-example-wave.md`).
