# Serving models that are not built in

## Problem

In 37dd66a only `logistic` was fused. Any other model was called once for each voter, and each predictor process kept a
private copy of every voter. At 1,024 shards the PyTorch example scored 16 texts a CPU-second, or 2,400 cores for 40,000 a
second, and `network` 1,430.

## Roofline

A text of 30 features reads 30 embedding rows from each voter, and with 2 to 4 GiB of voters nearly every row misses both
the cache and the TLB. All 1,024 voters are 30,000 misses a text, or 80 GB/s of cache lines at 40,000 a second. No layout
fits that into four cores, so the number of voters that an input meets must fall. With 16 it is 480 misses: 5 to 10 µs if
they overlap, beside about 17 µs of HTTP.

## Selecting voters

| Option | Cost for each input | When a shard is dropped |
|---|---|---|
| Hash modulo the voter count | 16 steps | Nearly every input gets other voters, so all scores move |
| Rendezvous hashing | 1,024 hashes | Only its inputs change |
| A start and an odd step in a table of 2^n shards, skipping those that do not vote (chosen) | About 16 steps | Only its inputs change |

Only the last was built. A fused ensemble ignores the setting, since all voters then cost less than two.

## Holding the voters

The options were compared by their failure cases and their copies; only the last was built.

| Option | Why not |
|---|---|
| Score from the mapped object files | Shared for free, but a damaged sector would change a score, and a truncated file would be SIGBUS. The fault harness does both. |
| `np.stack` for each version | Copies 4 GiB for each erasure, in each process. |
| One shared arena for a machine | Needs slot allocation and reference counts across processes that can be killed or frozen at any time. |
| Files in `/dev/shm` | Weights of erased users outlive a crash, and containers give it 64 MiB. |
| A new address range for each version | No copy, but a million page faults for each version. |
| A sealed `memfd` for each voter, mapped into a slot of one address range (chosen) | Replacing a voter is one `mmap`. |

Processes find each other's copy through an abstract Unix socket named after the model's digest: `bind` elects the owner,
and the kernel cleans up. If the owner dies, its successor makes second copies of the voters that it had offered, until
they are retrained. That was accepted rather than electing new owners.

The stack's first axis has gaps, because each slot is a whole file. One range for each array would have none, but 1,024
voters of a model with 64 arrays would exceed Linux's 65,530 mappings.

A review found two defects. Every predictor read, hashed and copied a new model before one copy was elected; the socket is now
bound first. And a voter held up to three descriptors where one was reserved; it now holds two, and both are reserved.

## Measurements

`benchmarks/plug_in_serving.py --voters-per-prediction 16 --seconds 4 --model MODEL --predictors-per-node CORES`: 1,024 shards and
40,000 requests a second on an idle 32-CPU machine, three runs on one cluster. No request failed. Fewer cores were not tried, and
no voter changed during the runs.

| Model | Cores | p99, ms (target 20) | Voters: mapped by each process; in memory | Private memory of a process |
|---|---|---|---|---|
| `linear_model:LinearModel` | 2 | 1.3, 1.1, 1.0 | None | 114 MB |
| `network` | 4 | 1.4, 1.5, 1.5 | 2.15 GB; 2.15 GB | 187 MB |
| `torch_model:TorchModel` | 8 | 2.0, 2.5, 2.3 | 4.30 GB; 4.29 GB | 413 MB |

Wrong guess: the roofline's 5 to 10 µs. In batches of 16 on a busy machine, `network` took 41 µs an input. The PyTorch example took
112 µs, and in a profile three quarters of that were in `embedding_bag`, at 44 ns a row. The likely cause is page walks: the voters
lie in 4 KiB pages, since Linux gives shared memory no huge pages by default.

## The estimate of `plan`

`plan` times the model in a loop. The table compares that with the CPU time of one saturated predictor (`--shards 256 --scale 0.00005
--connections 32`, one run), both at a load average of 60 to 80.

| Model | In `plan`'s loop, µs | A request, µs | 20 µs + 1.3 times the loop | Cores at 70% | Cores that sufficed above |
|---|---|---|---|---|---|
| Linear | 1.4, 1.4, 1.7 | 22 | 22 | 2 | 2 |
| `network` | 27, 34, 33 | 62 | 55-64 | 4 | 4 |
| PyTorch | 97, 51, 36 | 139 | 145, 87, 67 | 9, 5, 4 | 8 |

70% is the highest utilization that the first table implies. The fit is weak: it has three points, and the PyTorch loop varied by a
factor of 2.6 within a minute. It uses the first of those samples, which was taken right after the predictor's.
