# One machine: 0.3.0 against 0.2.0 and the baseline

Two series, each on its own otherwise idle virtual machine with 32 AMD EPYC CPUs and one disk. Within a series the commits alternate, and
each uses its own harness and profile. Waves are `experiments/compare_releases.py --profile medium`, with `logistic`; the uniform wave is the
first after the import. Every run that finished passed every check. **Bold** figures are worse than every run of 0.2.0. Neither series used
the release's last commit.

## Series 1: f3ac7f7 against 5878d57

`--shapes uniform adjacent new --commands`, without `audit --records`. Both have 24 slots.

| | f3ac7f7 | 5878d57 |
|---|---|---|
| Uniform: recovery, s | 1.36, 1.25, 1.36 | **1.60, 1.56** |
| Adjacent | 1.37, 1.25, 1.28 | **1.38**, 1.30 |
| New | 0.96, 0.59, 0.65 | 0.66, 0.82 |
| Purge, s: uniform; adjacent; new | 17, 16, 16; 15, 16, 15; 3.6, 3.0, 3.1 | **37, 27; 31, 22**; 3.5, **3.9** |
| Prediction p99 before a wave, ms | 1.3-5.6 | 1.3-2.4 |
| During it: uniform; adjacent; new | 37, 13, 29; 18, 35, 20; 16, 17, 12 | **60**, 27; **116**, 27; 5.3, 6.3 |
| One erasure acknowledged, p50, ms: before the first wave; before the others | 39, 56, 63; 31-35 | 52, **66**; 33-**40** |
| During a wave: uniform; adjacent; new | 52, 46, 50; 48, 57, 44; 127, 59, 86 | **140, 92; 82, 69**; 82, 115 |
| Ingest to vote p99, uniform, s | 4.3, 4.6, 4.2 | **7.0, 5.2** |
| Import, s: durable; trained | 23, 14, 14; 48, 29, 32 | 15, 15; 39, 35 |
| The benchmark's audit, s | 1.39, 1.47, 1.43 | **2.79, 3.10** |
| `audit` | 1.77, 1.86, 1.71 | **3.63, 3.71** |
| `export` | 11.7, 11.1, 11.7 | 10.9, **12.3** |
| `backup` | 8.9, 11.1, 10.4 | 10.4, 11.0 |
| `restore` | 20.4, 20.2, 19.8 | **21.4, 21.3** |
| The CPUs' wait for the host, s | 11, 3, 6 | 10, 6 |

**The third run of 5878d57 was stopped after 360 s**, and its output was lost. The others took 208 and 231 s. Its CPUs waited 2,095 s for
the host. Whether the host or the cluster caused that is not known.

## Series 2: 008594a against 13c6058

`--shapes uniform`. 13c6058 had the audit's filter below, which no other row depends on.

| | 008594a, 16 slots | 13c6058, 24 slots | 13c6058, `--model subword` |
|---|---|---|---|
| Recovery, s | 5.38, 5.17, 5.58 | 1.90, 1.64 | 1.61 |
| Purge, s | 29, 31, 31 | 56, 41 | 31 |
| Lowest vote, of 128 | 104, 104, 106 | 112, 123 | 124 |
| Prediction p99 before; during the wave, ms | 20, 26, 15; 122, 90, 119 | 1.3, 1.6; 35, 14 | 1.6; 50 |
| One erasure acknowledged before; during it, p50, ms | 29, 35, 41; 125, 59, 90 | 159, 118; 306, 143 | 59; 144 |
| Ingest to vote p99, s | | 16.3, 8.5 | 6.9 |
| Import, s: durable; trained | 40, 15, 19; 59, 47, 41 | 16, 16; 38, 64 | 16; 64 |
| The benchmark's audit, s | 2.09, 2.12, 2.05 | 1.59, 1.56 | 1.78 |

Recovery is three times as fast as the baseline's. The purge and the acknowledgments are slower than the baseline's.

**The first run of 13c6058 had not finished its import after 150 s**, and was killed. Its CPUs waited only 4 s for the host. Its logs were
not retrieved, so the cause is not known. Its data directory was probably left on the disk for all later runs.

The slower purge and acknowledgments were not traced. One untested guess: four nodes share one disk here, so each node's
[I/O scheduler](io-scheduler.md) sees the others' writes as congestion.

### Predictions on one core

`peers/serving.py --systems expunge --messages 1 --connection-counts 128 --repeats 2`, three times alternately. Thousands a second.

| | f3ac7f7 | 13c6058 |
|---|---|---|
| With a token | 64, 67, 64, 61, 62, 64 | 65, 64, 63, 65, 68, 68 |
| Without | 48, 49, 48, 47, 41, 51 | **32, 33, 35, 33, 37, 36** |

The rate without a token fell by 29%. It was not profiled.

### Neural

One run, without a result. The import took 120 s, and a time limit ended the run about 135 s later, before the wave's figures. The disk
was then 98% full, and the CPUs had waited 1,680 s for the host.

## The audit's tombstone lookup

An audit now searches the ledger's hashes itself, with two `searchsorted` calls on 16-byte strings for each record. A table of 2^21 flags
before the search cut the lookup of 300,000 records among 150,000 tombstones from 186 to 28 ms of CPU (the least of five, on a busy machine).
With it, the benchmark's audit took 1.6 s against 2.8 to 3.1 s. That may overstate the gain, since series 2 had a third of the tombstones.
It is part of the release.

## Not measured

Vowpal Wabbit's retrain, single requests at 10,000 a second, `many-shards`, `audit --records`, serving with `subword`, and the bulk commands
against 37dd66a.
