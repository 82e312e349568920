# Placement, shard count and slices: their effect on recovery

## Problem

The scheduler decides only the order of the work. Its amount follows from the layout, which is fixed when the cluster is
created. The figures are from `experiments/wave_scheduling.py placement` and `slices`: the real control machine in
simulated time, 72 hours of training in all, 64 slots, 50,000 single requests over 60 s, no lone erasures, seed 0. This
entry does not cover accuracy.

## Placement and shard count

Each cell is recovery; lowest vote. A shard's cost is proportional to its users.

| Shards | New, `hash` | New, `id_block` | Adjacent, `hash` | Adjacent, `id_block` | Uniform, `hash` | Uniform, `id_block` |
|---|---|---|---|---|---|---|
| 16 | 586 s; 81% | 630 s; 81% | 16,332 s; 0% | 17,589 s; 63% | 16,332 s; 0% | 17,553 s; 0% |
| 64 | 186 s; 81% | 206 s; 91% | 4,122 s; 0% | 4,618 s; 89% | 4,122 s; 0% | 4,777 s; 0% |
| 256 | 205 s; 81% | 86 s; 98% | 4,200 s; 0% | 1,230 s; 97% | 4,144 s; 0% | 4,688 s; 4% |
| 512 | 186 s; 81% | 77 s; 99% | 4,184 s; 13% | 640 s; 99% | 4,212 s; 13% | 4,515 s; 13% |
| 1,024 | 179 s; 81% | 70 s; 99.7% | 4,205 s; 19% | 405 s; 99.3% | 4,177 s; 19% | 4,377 s; 15% |
| 2,048 | 178 s; 81% | 65 s; 99.9% | 4,319 s; 16% | 285 s; 99.7% | 4,214 s; 16% | 4,333 s; 14% |
| 4,096 | 173 s; 81% | 62 s; 99.9% | 4,192 s; 19% | 120 s; 99.8% | 3,935 s; 21% | 4,318 s; 15% |

- Once there are as many shards as slots, more shards do not shorten a wave that hits them all. They decide whether any
  retrain ends before the deadline. The lowest vote is the number of whole rounds in the 780 s between the wave's end and
  the deadline's fences, times the slots, over the shards. At most it is 780 s over 4,050 s, or 19%. Only slots raise it.
- `id_block` turns an adjacent wave into seven shards, which all retrain at once, so its recovery is one shard's retrain.
- **Wrong guess: that `id_block` shards are as even as hashed ones.** 90 million users are 11,000 blocks, about 11 for each
  of 1,024 shards, and the largest shard has twice the mean: 519 s, which is over half the deadline. A rehearsal with
  `min_slice_seconds` hides this, because every slice then takes equally long: the same adjacent wave takes 314 s there and
  405 s here. `expunge plan` therefore models the sizes, and doubles the shards until the largest fits. A smaller
  `id_block_size` would even them out too, and spread a wave over more shards.

`hash` stays the default, because it needs nothing from the ids. `plan` recommends `id_block` for sequential ids when an
adjacent wave would otherwise reach its deadline.

## Slices

1,024 shards under `hash`, without live ingest. A time slice holds a period. A user-hash slice holds all records of some
users, as for undated records.

| Slices | New accounts, time slices | New accounts, user-hash slices | Uniform, either | Ordinary day: mean share dropped |
|---|---|---|---|---|
| 1 | 4,124 s; 19% | 4,124 s; 19% | 4,124 s | 0.87% |
| 4 | 1,082 s; 75% | 4,123 s; 19% | 4,122 s | 0.56% |
| 12 | 399 s; 81% | 4,112 s; 19% | 4,112 s | 0.49% |
| 36 | 173 s; 81% | 4,105 s; 19% | 4,105 s | 0.46% |
| 72 | 117 s; 81% | 4,092 s; 19% | 4,084 to 4,091 s | 0.46% |
| 144 | 89 s; 81% | 4,080 s; 19% | 4,073 to 4,080 s | 0.45% |

The simulation keeps the new accounts within one slice, which for 144 slices means within a week. A first run gave 2,794 s
for four user-hash slices; it had drawn slices and shards from equally seeded generators.

- Slices do nothing for a uniform wave: the earliest of a shard's 49 erased users is nearly always in the first slices.
- User-hash slices do nothing for any wave, for the same reason. They also make each fresh record replay half a shard
  (127 s) instead of one slice (7 s), so one record a second would occupy all 64 slots. Time slices were chosen.
- A lone erasure replays (n + 1) / 2n of a shard, so it gains little beyond 12 slices.
- A wave of new accounts takes its arrival plus shards x slice time / slots. `plan` recommends 36 slices: 12 miss the
  target of 210 s, and each further slice costs a checkpoint for every shard.
