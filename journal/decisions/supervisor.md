# The supervisor

## No process outlives it

Closing standard input ends an Expunge process, but not etcd, and not a process that is stopped by SIGSTOP.
`PR_SET_PDEATHSIG` would end both, but only on Linux, and it needs code between fork and exec in a threaded parent; it
was not built. Instead all children share a process group whose leader is a one-line shell script. It blocks on a pipe
from the supervisor and sends SIGKILL to its group when the pipe closes. The separate group also keeps Ctrl-C away from
the children, so they stop in order: gateways, predictors and trainers, then controllers, stores, and etcd one member at a
time. `test_no_process_outlives_the_supervisor` sends SIGINT and SIGKILL while one node is frozen.

With three nodes and a warm kernel cache, on a shared 32-core machine at a load of about 30:

| | Start, until all listen | Stop | Supervisor's resident memory |
|---|---|---|---|
| SQLite | 10.1, 7.1 s | 0.6, 0.5 s | 41 MB |
| etcd | 10.3, 7.6, 16.6 s | 1.9, 2.8, 2.3 s | 69 MB |

Of a start, 2.4 to 3.4 s is the subprocess that loads the model and its kernels. It runs every time, because it also
yields the model's version and only Numba knows whether its cache is valid.

## Trainers yield the CPU

A loop that sleeps for 0.5 ms and works for 0.3 ms shared two cores with four busy processes (Linux 7.3). The p99 of its
wake-up delay over 1,500 turns, three alternating runs on the same loaded machine:

| Busy processes | p99, ms |
|---|---|
| None | 0.64, 3.65, 0.20 |
| Nice 0 | 9.08, 12.11, 9.51 |
| Nice 19 | 0.18, 1.07, 0.17 |
| Nice 19 and `SCHED_IDLE` | 0.20, 0.19, 0.72 |

`SCHED_IDLE` was expected to be better and was not. It also has a fifth of the scheduler weight, which would starve a
trainer's heartbeat sooner, and macOS lacks it. Trainers run at nice 19.

## A frozen SQLite writer

A controller that is frozen inside a transaction blocks every standby. The supervisor asks the kernel (`F_GETLK`) who
holds the write lock in the `-shm` file, ten times a second. The pid alone is not enough, since a busy leader can hold
the lock at every sample, so the WAL index header, which changes with each commit, must be unchanged for a lease too.
This needs no cooperation from the writer and no work in a commit.

## Logs

Each process appends straight to its own file, and the supervisor copies and truncates a file that passes 8 MiB. A pipe
through the supervisor would lose no line at a rotation, but it would block every process on a stalled supervisor, and
write into a node's directory while that is being replaced.

## A lost stop signal

One test hung for ten minutes while stopping a node whose etcd member had not started. The supervisor was polling the
member's port through `asyncio.wait_for`, which on Python 3.11 drops a cancellation that coincides with the refused
connection. `asyncio.timeout` does not. `tests/cluster/test_ports.py` cancels at each step, and failed before the change.
