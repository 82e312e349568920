# The baseline

Commit `008594acf20d3419e74b5a6dff49985f14de9bfb` is the first on which the main job ran end to end.
Later speed work is compared with it.

## The main job at the small profile

`benchmarks/wave_recovery.py --profile small`: etcd, 3 nodes, 6 slots, 16 shards, waves of 5,000 accounts in 10
requests, 40,000 predictions a second, live ingest and lone erasures. A fresh 32-core virtual machine (AMD EPYC) ran
nothing else, but its host was busy: the last column is how long its CPUs waited for the host's.

| Run | Recovery: new, adjacent, uniform | Lowest vote | Lone acknowledgment p50 | Median commit | Prediction p99, quiet / wave (uniform) | CPU wait |
|---|---|---|---|---|---|---|
| 1 | 0.40, 0.78, 0.91 s | 13 of 16 | 25-34 ms | 4.1-5.2 ms | 10 / 12 ms | 9 s |
| 2 | 2.03, 1.12, 3.19 s | 13 | 343-363 ms | 6.3-16.6 ms | 560 / 1,764 ms | 601 s |
| 3 | 0.62, 1.66, 1.07 s | 13 | 29-79 ms | 4.3-11.8 ms | 30 / 94 ms | 84 s |

No prediction failed and no check was violated in any run. Run 2 shows what a starved host does to every figure, so a
comparison needs alternating runs and the CPU wait beside it.

## As a new user

- `expunge demo` from a built wheel and from a `git+file://` install, each with only its own `bin/` on `PATH`: exit 0 in
  35 and 33 s on a loaded machine, and 52 s on 2 cores from a cold kernel cache.
- The Davidson tweets import unchanged with five flags. Without them, the error lists the columns and names the flags.
  Trained on 19,783 rows, the other 5,000 give an AUC of 0.979. One user was erased, and all 16 shards passed the audit.
