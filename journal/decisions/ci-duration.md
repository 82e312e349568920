# The duration of CI

CI must take under 15 minutes on 32 cores. After ensembles, workers, revisions and the new restore, the tests alone took 20.

This entry has five parts: the work towards that limit, the work towards [10 minutes](#under-10-minutes), what
[the new models](#after-the-models-of-080) then required, the use of [idle time](#idle-cores-and-idle-clusters), and passing on [a slow host](#a-slow-host).

## Runs

Each row is one run, on a later commit than the row before, with other work on the machine. So the rows do not isolate what each
change gains.

| Run | Workers | Tests | Wall time | CPU time |
|---|---|---|---|---|
| Tests only, in pytest-xdist's order; one test hung for 600 s | 8 | 2,384 | 20 min 5 s | 166 min |
| Tests only, longest first, with bytecode and kernels compiled beforehand | 8 | 2,532 | 13 min 52 s | 151 min |
| All of CI in a fresh clone, each worker pinned to two cores | 16 | 2,563 | 11 min 47 s | 151 min |
| All of CI in a fresh clone | 16 | 2,576 | 8 min 19 s | 152 min |

152 CPU minutes on 32 cores are at least 4 min 45 s. More than 16 workers were not tried, since a cluster would then have less than
the two cores on which the tests are meant to pass. The pinned run is the check of those two cores.

## Changes

- pytest-xdist starts the groups with the most tests first, whatever their duration. `tests/support/scheduling.py` sorts by recorded
  duration instead: 158 tests of 10 s or more account for 5,037 worker seconds.
- The 11 planted bugs were one group, and so ran in sequence, although they share no cluster.
- uv compiles the dependencies' bytecode but not that of an editable package. Under `PYTHONDONTWRITEBYTECODE`, every process of every
  cluster compiled its modules again.
- The linters, the lowest versions and the examples run concurrently with the tests. Installing PyTorch and the encoder's libraries
  alone took 2 minutes.

The restore tests still wait for the SDK's 30 s timeout in several places. Those waits use little CPU, so more workers hide them.

## What the whole runs found

Most failures were fakes and expectations that a feature had outdated. Four depended on timing:

| Symptom | Cause | Fix |
|---|---|---|
| `expunge status` named only frozen gateways | The SDK tried two gateways at most | [A third attempt](sdk-failover.md#two-frozen-gateways) |
| `no_clean_model` after a restore from the disks | The test predicted before the first retrain | It waits for a voter |
| The fault checker reported a changed `purged_at` | The leader sets that time before the archive write and the commit, and the snapshot fell in between | The checker orders purges by their reports |
| A quorum change never finished | The test's kill missed an etcd member that had just started, and also killed the guard that would have ended it | It kills the process group |

The first guess for `purged_at` was a slow commit. The history refuted it: a later state change had been reported before the snapshot.

## Under 10 minutes

By 0.7.0 the suite had twice as many tests, and CI took 17 to 23 minutes. Most of the CPU time went into starting processes.

### Runs

**The limit is not met yet, and no run has passed.** Each row is all of CI in a fresh clone, with 32 workers on 32 cores, on a later commit than the row before.

| Other work on the machine | Failed | Passed | Wall time | CPU time |
|---|---|---|---|---|
| About half of the cores | 14 | 5,313 | 15 min 47 s | 225 min |
| About half | 16 | 5,743 | 13 min 43 s | 190 min |
| Nearly half | 1 | 5,923 | 12 min 18 s | 216 min |
| Heavy at first | 3, and one hang | | Interrupted | |
| Up to 12 tests at times | 1, and the same hang | 5,953 | 11 min 7 s, interrupted after the last other test | 215 min |

Most failures came from features that had just changed. The hang [exposed a bug](../bugs/plug-ins-unpin-during-checks.md), and the last run lacks its fix.
Dividing the CPU time by 32 predicted 7 minutes on an idle machine, which was wrong: the last run kept about 90% of the cores busy for nearly 11. That is
about 300 CPU minutes, so `time` probably misses the processes of killed nodes, which no parent waits for, and the shares of other work above are too high. So the next gain must come from less CPU time, not from more workers.

### What each change gained

| Change | Before | After |
|---|---|---|
| [Forking the roles](fork-server.md), and no scan of the socket table: a three-node start | 24 CPU-seconds | 2.6 |
| No garbage collection while the fork server imports | 1.9 CPU-seconds for each supervisor | 1.4 |
| An explicit refusal instead of the SDK's timeout, in four restore tests | 40 s each | 10 s, the gateway's own wait |
| The examples' packages are installed without bytecode (the second figure is from a quieter machine) | 163 CPU-seconds | 92 |
| A higher collection threshold in the tests: 15 simulation seeds, twice | 4.8 and 4.3 CPU-seconds | 4.7 and 3.9 |

These were not measured alone:

- One worker for each core, instead of one for two. A cluster test now uses about half a core, since it mostly waits for timeouts.
- The tests run at nice 15. Trainers run at nice 19, and so got a 68th of the share of any other test's process on a saturated machine. That
  is the likely reason why one benchmark's build timed out. Nice 19 would make the test of the trainers' priority vacuous.
- `tests/durations.json` lists every file, so that the tests of a new one start early. Two unlisted tests of 120 s had started last.
- pytest-xdist gives each worker two units at the start. The second is now a short one, or two tests of 200 s could queue on one worker.

Two changes cost time. The three planted bugs that were run by hand are now in CI: two wait for the checker's 180 s, and start first.
`start_cluster` waits for a leader, the trainers and the leases, which adds 0.2 s with SQLite and 1 to 2 s with etcd.

### What was rejected

| Idea | Why not |
|---|---|
| Waiting in `start_cluster` until the health has no `new_leader` | That notice lasts a fixed 3 s. The fixture compares the reports with the supervisor's processes instead. |
| A shorter `RECOVERY_TIMEOUT_SECONDS` for the two slow planted bugs | It would no longer show that the shipped checker finds them. |
| One fork server for all clusters of a test worker | It could save a quarter of the CPU time, but the tests would no longer start a node as a user does. |
| Faster simulations | Their profile is flat: no function has 4% of the time. |
| Loading fewer kernels in the fork server | By the import times, those that a default cluster does not use take about a tenth of its start. |

### Where the time goes

Of 176 CPU minutes that one run attributed to tests, the simulations took 27, and the upgrades from earlier releases, which do not fork, 10.
In samples of the processes, fork servers had 25 to 39%, supervisors about 14% and controllers about 11%. The lowest versions take 1.7 CPU
minutes and the linters 0.3, concurrently with the tests. The installation and the kernels take about 35 s before the first test.

### Races

| Symptom | Cause | Fix |
|---|---|---|
| "found no free ports" | The range had 193 blocks of 50 ports, and a cluster reserves five in a row. | A node uses 10 ports, so four share a block. |
| A worker exits with "Address already in use" | It released its port before its predictor bound it. | [A reservation](../bugs/workers-port-is-taken.md) |
| A test's server could lose its port in the same way (not seen in these runs) | `find_free_port` closed its socket. | It leaves the port in TIME_WAIT. |
| "etcd did not stop within 2 s and is killed" (not seen in these runs) | etcd may wait 6 s for a new leader, 8 s for clients and 1 s for peers. | The limit is 16 s. |
| A start refuses a rollback that a test expects it to repair (not seen in these runs) | The SDK sent a second copy of an ingest that the test held open. | The test sends one plain request. |
| Version 30000003 instead of 10000007 | By the numbers, two controllers had each reserved a range at the previous start, and the loser's was skipped too. | The test expects the same epoch and scores. |
| The shard grid is below the window | The faster start left the notice of a new leader on the page. | The test waits until it is gone. |
| An error in a predictor's log after a rolling restart | A refusal during the founding, first logged with version 1. The test excused only those that began with -1. | It excuses both. |

A sampling thread that walked the main thread's frames found the waits above. It crashed one worker of Python 3.11, and counts every
call that releases the GIL too often, so it is not in the repository.

### On an idle machine

Two runs of 274ff93a, each in a fresh clone with nothing else running, passed in 9 min 53 s and 9 min 29 s, with 5,961 tests. The estimate from the CPU time was 7 minutes, and
was wrong; where the other minutes go is not traced. The margin to 10 minutes is thin, so every new cluster test needs a saving elsewhere.

The simulation's planted bug `no_lease_check` is now first detected as a missed deadline (P6), because its seeds draw other schedules. The test accepts that, and a second one still
requires that a seed reports P2.

## After the models of 0.8.0

PyTorch, the transformer, labels, the agent and 300 tests raised a run from about 215 to 285 CPU minutes, the latter on a busy machine. Ten minutes on 32 cores,
less one before the first test, are 288. The aim was to remove 60. **The changes below remove an estimated 30**: 18 in starts, 6 in pytest's collection and 6 in the upgrade
tests. Those are single measurements multiplied by rough counts; no whole run has isolated them.

### What each change gained

On a shared machine the same work varies by 40% in CPU time from one minute to the next. So the old and the new code ran at the same time on the same cores.

| Change | Measured on | Before (CPU-seconds) | After |
|---|---|---|---|
| A process loads only the kernels of its model | The fork server's imports, for `logistic` twice and `subword` once | 1.54, 1.38, 1.41 | 1.28, 1.15, 1.19 |
| No collection before the fork server freezes its objects | The same runs | 0.17, 0.15, 0.18 | 0 |
| The supervisor does not import the SDK for one constant, and commands collect garbage less often | The supervisor, until the cluster serves | 0.95, 0.82, 0.95 | 0.58, 0.58, 0.67 |
| Those three, and two modules that roles imported after their fork (one, internal to `cryptography`, is no longer preloaded) | Three nodes with SQLite, until they serve | 5.9, 5.8, 5.7 | 4.6, 4.3, 4.5 |
| The kernels and the collection threshold | `expunge restore`, up to its first refusal | 2.6, 2.4, 2.4 | 2.0, 1.8, 1.9 |
| The kernels | The imports of a plug-in's process, once | 1.8 | 1.4 |
| No PyTorch and no garbage collection while pytest collects | One of the 32 workers | 12.6, 13.9 | 7.4, 7.6 |
| One collection beforehand caches the rewritten test modules | One worker in a fresh clone, once | 13.3 | 6.8 |

Each node of each upgrade test compiled the kernels of its released build, 23 times in all, for 9 CPU minutes in a sampled run. One compilation of 0.3.0 took 43 CPU-seconds, and one of 0.7.0 over 60. Each
release is now compiled once for the run.

The kernels (27 s) now compile while PyTorch and the servers are installed (14 s).

The cost: a cluster whose promoted ensemble has another built-in model than its configuration loads that model's kernels in each process, about 0.2 s, and
no longer once for each node.

### What was rejected

| Idea | Result |
|---|---|
| An interpreter built with profile-guided optimization | Debian's seemed 21% faster in the simulation, on another core. On the same core it was 4%, and conda-forge's 5%. Debian 12's also lacks `tarfile`'s filters. |
| Huge pages for `malloc` | 28% fewer page faults in the fork server, and no less CPU time. The simulation gained 3%. |
| A collection threshold of 200,000 or 2,000,000 in the simulation | 0.5% and 4%. |
| Caching in the simulation's checks | The profile is still flat. The largest check, the recovery of a snapshot after each acknowledgment, takes 14%, and its input rarely repeats. |
| Sharing more clusters | The costly module fixtures already have a group, and the tests with a cluster of their own are nearly all fault tests. |
| Polling every 100 ms in `wait_until` | Polling the status every 20 ms costs about 0.13 cores. But many fault tests inject their fault when a condition holds, and would inject it later. |
| Skipping parts of Numba's cache load | It imports the compiler's registries (18% of the fork server's profile), and parses each kernel's bitcode and lists its symbols (13%). Both are private code, and a missing symbol aborts the process. |

### What remains

- The simulations take about 40 CPU minutes on a busy machine, 0.55 s for each seed.
- In the first 139 CPU minutes of a sampled run before these changes, which has the longest tests, pytest's workers had 31%, fork servers 11%, controllers 9%,
  supervisors 9%, the released builds' compilation 7% and etcd 5%.
- An idle cluster of three nodes uses 0.2 cores with SQLite and 0.35 with etcd. The leader has 0.09 of that, with its 50 iterations a second, and
  etcd 0.08. Longer intervals while idle would save about 8 minutes, and delay the first operation. That was not tried.
- Importing aiohttp reads the system's certificates twice, about 0.06 s in each command that calls a cluster.
- The supervisor imports NumPy only because `MemberRecord` shares a module with the placement, about 0.08 s.

## With the agent, labels and the transformer

cab8e862 passed in **14 min 33 s** on an otherwise idle machine, with 275 CPU-minutes and 401 worker-minutes. The new test files are only 10 of those worker-minutes. The old ones took a median of 1.18 times their recorded durations, the simulations too.
Side by side with 8225ec9d, one group of simulation seeds took 82 s against 74 s, and an idle cluster 0.33 cores against 0.32. So the code explains about a tenth, and the rest is not explained. The host took up to a third of the
CPU time earlier that day, and may have been slower. Running 8225ec9d's whole CI on the same day would settle that.

c11a2d4f, which differs only in one test, documents and the recorded durations, then passed in **11 min 14 s**, with 238 CPU-minutes. The same work took 13% less CPU time, so the machine's speed does vary.

Two runs at a load of 130 to 175 had five and four failures. These have no known cause, and did not repeat on the idle machine:

- `tests/faults/test_campaign.py`: one prediction with a version token had no reply for 5.8 s, while a tokenless one beside it was answered after 2.1 s. Its client's own timeout fired late, which fits a stalled client, but a fault of the predictor is not excluded.
- `test_replies_of_another_route_do_not_defer_the_timeout_of_queued_calls` saw four requests in place of two.
- `test_pages_of_large_values_stay_small` counted one small reply more, probably of a probe.

## Idle cores and idle clusters

The aim was to remove 50 CPU minutes. **The changes below remove an estimated 20 to 25**, from single measurements multiplied by rough counts. The rest has to
come from the schedule, whose gain no run has isolated: a busy machine has no idle cores to fill.

### The roofline

A run has two bounds. Its CPU time, about 290 minutes with the killed nodes, takes 9 minutes on 32 cores. Its worker time, about 330 minutes, takes 10.2 on 32
workers, and starts only after a minute of installation and compilation, in which most cores are idle. The second bound was the higher one.

The simulations are a sixth of the worker time, need no server, and run in simulated time, so no delay can fail them. They are now a stage of their own
(`scripts/check-simulations`) under `SCHED_IDLE`, which starts during the installation and then takes the CPU time that the other tests leave. Those have 9 workers for 8 cores,
and should use about 29 of 32 cores. By this arithmetic, both bounds are a little under 9 minutes. On a machine with other work, the simulations end last.

### What each change gained

The old and the new code ran at the same time on the same six cores, except where a row says otherwise.

| Change | Measured on | Before | After | Estimate for a run |
|---|---|---|---|---|
| An idle leader ticks every 100 ms instead of 20 | Three idle controllers, in % of a core: SQLite twice, etcd twice | 6.8, 7.6, 10.5, 10.1 | 4.9, 5.6, 8.2, 7.8 | 5 minutes |
| The supervisor waits on a descriptor of each process, and no longer reads `/proc` twice a second for each | The supervisor in the same runs | 2.1, 2.0, 2.8, 3.5 | 0.4, 0.4, 1.6, 1.5 | 5 minutes |
| Those two | The whole idle cluster | 17.5, 18.2, 31.1, 30.3 | 13.7, 15.0, 26.7, 25.1 | |
| A standby that loads a small state leaves the fork server's objects frozen | The full collection in each of the two controllers that lose the first election, in CPU-seconds. Not every start had it. | 0.28, 0.30, 0.23, 0.25 | Not timed; a test shows that the objects stay frozen | 3 to 6 minutes |
| OpenBLAS's idle threads sleep at once | `import numpy` on six cores, in CPU-seconds, alternately | 0.28, 0.37, 0.33 | 0.11, 0.12, 0.11 | 3 minutes |
| The frozen encoder has one thread | Its stage, in CPU-seconds: before in a whole run on 32 busy cores, after alone on six | 316 | 83 | 3 minutes |

Each OpenBLAS thread spins for 0.04 s at the import, which would be 1.3 CPU-seconds on 32 cores. Earlier measurements under `taskset` hid that. The `expunge`
command already sets one thread, so only pytest's workers, the fault harness and the benchmarks gain. CI does not set the number of threads itself, since
the tests could then no longer show that the product does.

The longer tick does not delay the first request. In a trace of 14 erasures after 2.5 idle seconds each, no periodic tick issued a command before the acknowledgment.
The median acknowledgment took 43, 42, 72 and 78 ms before, and 60, 45, 95 and 73 ms after, at loads of 80 to 260. The three slower medians prompted the trace, and are not explained, except by the load.
A timeout in an idle leader, such as the end of a held poll, may come 80 ms later. The simulation has always ticked every 250 ms.

### What was rejected

| Idea | Result |
|---|---|
| etcd's heartbeat every 100 ms instead of 50 | Three idle members without TLS use 3.7% of a core instead of 5.0%, about 2 minutes in a run. The election timeout would be only five heartbeats, and every figure for a failover would need a new measurement. |
| `GOMAXPROCS` for etcd | 4.1% with 1, 5.4% with 2 and 5.8% with 32. One thread would limit a real cluster. |
| Fewer probes from standbys, which send 24 of the 36 each second | A new leader would report old results, and `expunge drain` relies on them. Not measured. |
| A supervisor without NumPy | About 0.07 s for each, but four modules on its path import it. |
| Building the decoder of `ProcessSettings` before the fork | 7% of the roles' start under a profiler, and within the noise without one. |
| Faster simulations | The profile is still flat: the largest own time is 2.5%. |

### What remains

In a sample of 3% of the tests outside the simulations, the upgrades and the fault harness (290 CPU-seconds), the roles had 25%, supervisors and commands 25%, fork servers 21%,
pytest's workers 16% and etcd 2%. So nearly half is the start of Python processes, which only a fork server for a whole worker could remove. That would change who is whose
parent, on which the tests' kills rely.

An idle cluster has about 40 periodic tasks, none with a large share. The most frequent are the stores' two flush loops, at 10 Hz each.

### A seed that did not replay

A ledger node had begun to draw a delay from the global generator, so one seed had 8,699 to 8,707 events. The simulation now seeds that generator too.

### The first whole run

At a load of about 150, it took 14 min 8 s and 225 CPU minutes by `time`. The simulations had 42 of those and ended last, and the examples' stage had 1.5.
The run before these changes, at a load of 150 to 300 and with 34 failures, took 18 min 47 s and 231 CPU minutes. So these two runs confirm only a quarter of the estimated saving, and say
nothing about an idle machine.

Two of its three failures led to fixes here:

| Symptom | Cause | Fix |
|---|---|---|
| `expunge worker` imported NumPy too early | The check of the long lease imports the scheduler, and so the state's entities. | The check has moved beside the scheduler, which that command does not import. |
| Version 20000001 after a restart at version 4 | By the numbers, the loser of the first election had read the winner's reservation, and reserved the next range. No version repeats, but one range was wasted. The logs were not kept. | A controller checks its position again before it reserves a range. A test forces that order. |

### Nearly idle

With other work on four cores for its first three minutes, CI took **11 min 13 s**, of which the tests had 10 min 14 s. The arithmetic had predicted 9. Its one failure was a test's listing of processes, which met the predictor that the test had just killed.

8a5a0f3e then passed in **9 min 16 s** on an idle machine, with 224 CPU-minutes where that run had 260. The tests had 8 min 38 s, and the simulations ended before them.

The same source then took about 12 minutes and 266 CPU-minutes, while the host took a tenth of the CPU time. Two tests failed by races of their own. A search of a running node's disk met a directory that etcd had just deleted, and now
lists again. The status page showed two batches for one ingest, presumably because the SDK had duplicated the slow request; that test now sends one plain request.

## A slow host

On a host that took a tenth of the CPU time, two fault campaigns failed: a lease ended although no fault excused it. The aims were a CI that passes on such a host, and a quarter less CPU time.
**The first has some evidence. The second was missed**: the changes below remove an estimated 2%, and no run under 10 minutes was measured after them.

### Why a slow host collapsed

An idle cluster of three machines with TLS used 0.5 to 0.85 cores here, and one with SQLite 0.27. So the clusters of 36 workers can fill the machine with heartbeats alone. Each test then lasts longer, and pays for its heartbeats longer.
The order made it worse. The fault campaigns are among the longest tests, so by their recorded durations 14 real-time tests started in the same second as 22 others.

| Run | Host's share of the CPU time | Other work | Runnable threads | Result |
|---|---|---|---|---|
| No limit | 20 to 35% | Much | Median 511, up to 1,586 | 208 of 6,756 tests after 7 minutes, with 14 failures and 18 errors; stopped |
| Priority, order and a first load limit | 20 to 35% | Much, at a higher priority than the trainers | 100 to 400 | 4% of the tests after 18 minutes, with failed campaigns; stopped |
| The present load limit | 16% on average, 33% at first | Little | Median 84, up to 584 | 18 min 38 s. No test failed by timing; two failed on any machine, by changes of that hour. |
| All changes below, at 1de1eae7 | 1% | About 15% of the CPU time | Mostly 60 to 170 | Passed in **15 min 36 s**, with 314 CPU-minutes in the samples |

The third run had far less other work, so these rows do not isolate the limit's effect. Its simulations took 71 CPU-minutes instead of 42. Side by side, their code is only 3% slower than before, so the cores were about 1.6 times slower.
They took 67 in the fourth run. After they had ended, that run was 11 to 16% idle for five minutes while about 10 workers waited, so the limit cost roughly 40 s. A lower threshold of idle time might regain that, and was not tried.

### Changes to the schedule

- A unit of over 5 s waits until the machine has at most two runnable threads for each core, or is 15% idle (`tests/support/admission.py`). The starts are 0.25 s apart. A quarter of the workers always run, so no other load can stop CI.
  In the third run a median of 12 workers waited, and the machine was 1 to 6% idle until the last two minutes. The sum of the recorded durations outside the simulations fell from 24,900 s to 19,400 s, on different days.
- The fault tests, the benchmarks' tests and those that check traffic beside a procedure run at nice 5 instead of 15. This needs root. Their trainers stay at 19.
- Those tests are spread over the first three quarters of the run. In a replay of the recorded durations, 8 run at the start instead of 14, and never more than 11.

The first limit admitted a test after any quarter of a second with 5% idle time. A machine with 10 runnable threads for each core is idle for 1 to 4%, and with four measurements a second, 26 tests got in. The limit now averages a second.
Pressure stall information was not tried, since it counts the waiting simulations. No test's timeout, workload or seed changed.

The priority does not help against the host, or against other work at nice 0, which starves the trainers. With a quarter of the CPU time left, the campaigns still failed.

### Where the time goes

These are samples of every process of the third run, each 1.5 s, so they include killed processes and miss some short commands. The sum is 368 CPU-minutes.

| Processes | Count | CPU-minutes | Of those in the kernel |
|---|---|---|---|
| Roles, without controllers | 16,078 | 60 | 19 |
| Simulations | 24 | 71 | 3 |
| Fork servers | 1,728 | 55 | 11 |
| pytest's workers | 36 | 37 | 6 |
| Supervisors | 1,567 | 29 | 8 |
| Controllers | 1,889 | 29 | 7 |
| etcd | 1,150 | 20 | 9 |
| Restores and other commands | 626 | 14 | 2 |

The test machine's OpenSSL configuration prefers the group P-384, for which OpenSSL 3.0 has no fast code. A handshake takes 10 ms of CPU time, most of it in that curve, against 2.3 ms under the defaults of conda-forge's OpenSSL 3.6.
Handshakes are 38% of the roles' start with TLS, and 16% of an idle cluster's Python time, because each controller probes its peers with new connections. The choice of the group is the administrator's, so neither the product nor CI overrides it.

### What each change gained

The old and the new version ran at the same time on the same four cores.

| Change | Measured on | Before | After | Estimate for a run |
|---|---|---|---|---|
| Tests that share PyTorch, an etcd cluster or generated records form groups | Those 122 tests on 12 workers, in CPU-seconds | 216, 209, 210 | 106, 103, 104 | 4 minutes on 36 workers |
| `GOMAXPROCS=2` in the tests | Three idle etcd members, in % of a core, once. With 1 it was 8.8. | 11.9 | 10.0 | 3 minutes |
| The kernels of the generator, the attention, the head and the folding are compiled beforehand | Not measured. The script's pattern had missed three modules, so tests compiled them, and the container image lacked them. | | | 1 minute |

### What was rejected

| Idea | Result |
|---|---|
| conda-forge's Python 3.11 | The fork server's start took 1.71, 1.69 and 1.67 CPU-seconds instead of 1.94, 2.05 and 1.97, and the simulation 6 to 8% less (9% with 3.14). But it lacks `os.RWF_NOWAIT` and `os.pidfd_open`, so no test would run those paths. |
| Debian's Python 3.11.2 | 11% less for the start and 4% for the simulation. Four helpers of the tests need `tarfile`'s filters, and the suite has never run on it. |
| Fewer page faults | With huge pages for all objects, a cluster of three machines had 250,000 faults instead of 410,000, and took 52 and 54 CPU-seconds against 52 and 60. Higher thresholds of `malloc` changed neither. |
| Forking supervisors and their fork servers from a process of the test run | The only change that could save a quarter. All nodes would share one hash seed and every import, which would hide two kinds of bug. Not built. |
| Forking only the commands | They are 4% of the sampled time. |
| Skipping Numba's registries when a kernel comes from the cache | 16% of a fork server's start, and so about 3% of a run. It is still private code. |

### On an idle machine, with the load limit

fe843b56 passed in **12 min 42 s**, with 298 CPU-minutes and 1% steal time. The cores were 91% busy, so the limit on the load explains at most a minute. The simulations took 66 CPU-minutes where they had taken 42, so these cores are
the slower kind, on which 10 minutes need a fifth less work.

d95b7f21, with the same source, took about 11 minutes and failed two tests by rare races:

| Symptom | Cause | Fix |
|---|---|---|
| `database is locked` on a new SQLite file | A product bug: SQLite applies no busy timeout when two connections switch a file to WAL mode at once. Six connections hit it for 8 of 200 new files. | The setup is repeated within that timeout. A test holds the lock. |
| `test_pages_of_large_values_stay_small` counted a sixth reply, of 37 bytes, for the second time | It patches the class, so it also saw the calls of other tasks, presumably a probe. | It counts the calls of its own task, with the same assertions. Nobody else has reviewed that. |
