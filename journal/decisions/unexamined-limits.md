# Experiments on the limits that nobody had examined

A model ran these for the eleven rows of [the admitted limits](admitted-limits-of-0.8.0.md) that had no verdict. All ran at ac538366 on three CPUs, usually two or three at once, on a machine of 32 CPUs at load averages of about 85 to 130.
The scripts other than the named commands were not kept. Nobody has reviewed the results.

## The seeds that had failed under load

The original commands were not recorded, so these are rebuilt from [their](last-promise-check.md) [descriptions](scale-and-models-check.md), and the harness has gained kinds of faults since. **They need not draw the same faults.** Each ran once.

| Seed | Command | Faults | Predictions | Acknowledged erasures | Violations |
|---|---|---|---|---|---|
| 9207 | `faults --fault-count 28 --node-count 5 --zone-count 3 --shipped-defaults --kinds default slow` | 28 | 42,069 | 1,072 | 0 |
| 11003 | `faults.replay record --targets volume --fault-count 6` | 6 | 6,060 | 1,003 | 0 |
| 11004 | `faults.replay record --targets long_lease --node-count 4 --fault-count 8` | 8 | 10,527 | 1,122 | 0 |
| 11005 | `faults --shipped-defaults --padding-bytes 10000 --kinds purge --fault-count 0 --operator-fault-count 8` | 12 kills and 6 power losses | 15,100 | 581 | 0 |
| 11006 | `faults.replay record --targets long_lease --node-count 4 --fault-count 5` | 5 | 4,843 | 678 | 0 |

Seed 11005 had 14 kills before, from a patch that the group `purge` has replaced. The failures came at load averages of 100 to 650, so the worst of that starvation was not repeated. Nor were [the growth and the drains](lifecycle-run.md), whose twelve nodes need more CPUs.

## The fault tests' CPU in CI

Nothing was changed, since starvation by unrelated tests fails a run at random. This is by reading `scripts/test` and `tests/support/` at both releases.

| | 0.7.0 | 0.9.0 | Equivalent? |
|---|---|---|---|
| Timeouts, seeds and fault counts | | | Yes, as [the review](review-of-checks-0.9.0.md) found |
| A fault test's weight against another fault test | 1 | 1 | Yes |
| Against any other test | 1 | 9, as root; otherwise 1 | **No: more lenient** |
| Its trainers, at nice 19, against other tests | 1/68 | 1/2.4 | **No: more lenient** |
| Its trainers against its own services | 1/68 | 1/22 | **No: more lenient** for jobs, and slightly harsher for predictions |
| Its start | At once, the longest tests together | Spread over three quarters of the run. Beyond a quarter of the workers, it waits for spare CPU | **No: more lenient** |
| Workers on 32 cores | 16 | 36 | No: harsher |
| Seeded stalls | None | Of grantors and controllers | Stricter for those two roles |

So a bug that needs a starved predictor, gateway, store, ledger or trainer is less likely to show in CI than it was. The table above has such starvation, but only by hand.
As root, `pytest --numprocesses 16 --dist loadgroup` without `nice` has the priorities and the worker count of 0.7.0, though not its order. That was not run.

## The PEFT example

It was [a bug of the SDK](../bugs/sdk-cancels-every-slow-attempt.md), and needed no starvation. The first run has no trace, but the bug was in its build and gives its symptom.

In one of three builds, `wait_until_built` raised instead, because a trainer had stopped polling. The CPUs were saturated, and trainers run at nice 19. Its logs were not kept, so that cause is an inference.

## An import's disk space

It is [an open bug](../bugs/import-fills-disks-before-its-pause.md).

## A node that ended without output

A process with running gRPC calls started `echo` 500 times in each way.

| Start | Died before its program ran |
|---|---|
| `Popen(group=...)`, which forks, as the recorder did | 10. Most aborted with a message of gRPC, and at least one had SIGSEGV **without any output** |
| `setpriv`, as it does now | 0 |

The product passes no `group`, `user` or `preexec_fn` to `Popen`. No test guards the recorder's way of starting a node.

## Predictions in an outage of the bucket

Three nodes had their objects and their archive in Garage, behind proxies, and a deadline of 60 s. Each outage lasted 70 s, and had one erasure. Every predictor was asked with and without a token.

| The bucket | The leader | Outages | Predictions | Failed |
|---|---|---|---|---|
| Both answer 503, or hang | Runs | 2 | 4,051 | 0 |
| The same | Is killed | 2 | 4,017 | 0 |
| Only the archive hangs, or only the objects | Runs | 2 | 3,915 | 0 |
| Both answer 503, or hang | Every controller and reducer is frozen before the erasure is enforced | 2 | 3,981 | From 55.6 and 55.4 s after the erasure |

[The manual](../../docs/concepts/when-predictions-stop.md) allows that last stop from 55.1 s: an eighth of the margin and 5% before this deadline. A lease earlier would be 50 s. The report names no fault, so it may have had another.

## A restore after `ledger_rolled_back`

One node's ledger and archive were rolled back to before a queued erasure, six times. Each start was refused with that code. The restore then ran once, ran twice, or was killed at one of four steps and repeated. **All six named the lost erasure.**

Of [the two explanations](promise-check.md) of seed 1110, the first was a real bug. Since 02335015 a repeated restore keeps the names, which `test_repeated_restore_reports_a_lost_erasure_until_it_is_sent_again` checks.
The second still gives the symptom, rightly. With another leader's entry for the same erasure in the archive, `plan_recovery` refuses, then keeps the erasure, names none, and reports the lost sequence. Which of them happened is unknown, and the seed was not repeated.

## A model of 300 MB

`large_model.py --megabytes 300 --shards 4 --nodes 1`, once each.

| The memory that the node sees | Limit of the store's buffers | The store's peak |
|---|---|---|
| 126 GiB | 16.9 GB | 3.8 GB. At 3.2 GB, 3.1 GB were buffers |
| 8 GiB | 1.1 GB | 2.4 GB |

So most of the 4.5 GB were buffers within their documented eighth. A store needs at least 1.3 GB beside them, probably because a call carries a whole object. Calls with parts of an object could lower that, so it is no limit. It breaks no promise, and has no expected failure.

## Not examined

The slow predictions of `large` and the leader of 200 nodes need many machines or CPUs. The lost branch's commit is not in the repository.
