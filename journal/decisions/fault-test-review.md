# Review of the changes to fault tests

A wrong fault test must be replaced by one as strict. A model that wrote none of these changes compared them with their originals.

## Weaker, and restored or reported

| Commit | What was lost | Now |
|---|---|---|
| fb7d193f | The GIL test got a second slot. | The original showed a bug: a build's protected job kept the only slot from every retrain. The review reported it, and changed no test. |
| b8a15690 | The test of silent peers waits for a recorded probe. | An upgraded node has none: [a bug](../bugs/s3-upgraded-node-skips-the-probe.md) with its own test. |
| ab27a707 | The late member no longer started during the recovery. | A second test does that, but ends early if the cluster asks for a restore. In one trial, that restore kept every erasure. |
| 3921bc74 | The upgrade test trained on one node. | It also runs with three, where only a logged unanswered read excuses a longer retrain. |
| 8fc0202a | Four tests kept the id of the objects directory. | They delete the whole directory. One then declares the disks destroyed. |
| 946466ce | A limit rose from 40 to 120 s. Both tests still failed on the parent's source, in one run. | 40 s, and a test in simulated time that fails on that source too. |
| 522718d0 | The recall check missed a loss of the recall that ingest had added. | The reference rises with earlier windows. |
| d5394dbc | The simulation accepted "being built" for any audit. | Not restored. A stricter check passed the seeds with several ensembles, but the recovery seeds did not finish in the time available. |

## Weaker, and kept

The original assertion contradicts a deliberate fix in each case.

| Check | Now accepts |
|---|---|
| The harness's floor (0b6f7d75, cd6aba02) | [A small vote that does not shrink](../bugs/harness-demands-floor-after-lost-models.md), only with `--shipped-defaults`, which 0.3.0 lacked |
| The harness's counts (the same) | [Null counts until lost disks are declared](../bugs/harness-rejects-counts-of-lost-disks.md) |
| Purges after a wiped disk (452a7cf5) | [A wait for `remove-node`](../bugs/disks-unmounted-disk-counted-as-destroyed.md) |
| The simulation's P6 (a1fe2270) | [A late acknowledgment during a fault of the archive](../bugs/archive-acknowledgment-without-archive.md), if the erasure is enforced in time |
| The simulation's floor (4626a5ee) | [An empty vote after failed audits](../bugs/audit-failed-last-voter.md) |
| The first prediction after all models are lost | [Three voters of four](../bugs/tests-first-prediction-lacks-a-voter.md), with exact scores |
| `test_bucket_binding.py` | `adopt-prefix` before `up` opens a bucket of 0.1.0 |

## As strict, or stricter

- The other test changes in 7df6f447, cd6aba02, 1767c1d7, 240bb319 to 59ef4061, 0afa44a3, 623555be, 452a7cf5 and 351ca55e.
- f0e98d5f. One equality became a range of versions, of which only the last can have been served.
- The other changes to existing files of `faults/`, `benchmarks/`, `tests/cluster/` and `tests/simulation/` from 92ff6b74 to 7a5864e9.
  More simulation seeds start with an upgrade (5% instead of 2%).

## Not reviewed

- Added files, later commits, and changes that other commits made in other test directories, such as `tests/system/` and `tests/deploy/`.
- The two sections above rest on reading alone. No fault campaign was run, and the `many-shards` benchmark has not run with the new recall reference.
