# The release check of 0.8.0

A model that wrote none of the code made these checks, on three CPUs of a saturated machine. [The review of the fault tests](fault-test-review.md) has its own entry.

## Installation and the manual's commands

At c8f045da, `scripts/demo` passed in a fresh clone, and `expunge demo` from a wheel. At 580ad1ed it passed from a git URL, with the extra `kafka`. The wheel ran 51 commands of the README and the manual: import, export, erasure lists, receipts (also with
OpenSSL), reports, ensembles, thresholds, tokens, a rotation, a backup, a copy, `--from-disks`, `--moved`, a replacement and `plan`. Each did what its page says, with one exception:
[the health after a restore](../bugs/status-healthy-below-floor-after-restore.md), which is now fixed. `scripts/test` was left to CI. The pages on several machines, systemd, S3, Kafka, PyTorch and Kubernetes were read, and not run.

The chart's Services and pods and the image expose the gRPC port, and the image has the extra `kafka`. The image was not built again.

| Found in the manual and the journal | Now |
|---|---|
| Figures of 0.2.0 and 0.3.0 for predictions, overload, failover, the demo and the models' kernels | Measured again, below. |
| Such figures for PyTorch predictors, a power loss, an old ledger, a build, backups and the privacy commands | Removed. They were not measured with this release. |
| The measured waves of a slow model, and their chart | [Moved here](slow-model-figures.md). The manual has the output and the chart of this release's `plan`. Its table for 128 to 512 slots was only rounded; the row for 64 changed by 0.4%. |
| `--lone-rate`, a flag that was renamed | Corrected. |
| Two fixed bugs of erasure lists had the status open | Corrected. The known issues, the expected failures and the open entries name the same bugs. |

Of the bugs of 0.7.0 that concern availability and clarity, each has a test of its fix or is a known issue. No unfinished feature has a stub.

A search for repeated blocks of six lines found 26 pairs with identical text in the source. The pairs that were read are imports, signatures and fields, such as the two encoders of an inference, which already share their logic, and
the blocking and asynchronous forms of one call. None was changed.

## Earlier formats

The directories, backups and receipts of the formats 1 to 7 opened after the first ensemble had stopped being a special case: 28 tests of `tests/compatibility/` passed at c8f045da, although their checkout moved to a later commit
meanwhile. The upgrades from the real programs of earlier releases were left to CI.

## The reproductions of 0.3.0

Of the 154 scripts that had shown the bugs of 0.3.0, **151 no longer show theirs**. About 70 ran at 36e7e1b1, and the rest at 15474469 or 1de1eae7. They needed [the earlier ports](operations-and-pipelines-check.md#the-reproductions-of-030) again.

| Script | Result |
|---|---|
| `restarted_grantors_stop_predictions` | **Shows its bug**, which is [a known issue](../bugs/serving-restarted-grantors.md). |
| `http_erasure_misses_damaged_id` | No longer applies. It stores `2201.0` with `verbatim_ids`, which now declares another user, and `erase 2201` exits with 3. |
| `voter_pages_exceed_transaction_limit` | **Not run.** It has the same bug and trigger as the next script, with `logistic` in place of a plug-in. |
| `large_ensembles_crash_leader` | Decided, with a longer timeout for its set-up. Its 16,384 shards trained in 583 s, the erasure of 700 users was committed, and no controller crashed. |

Five scripts that had no longer applied now have a port, and pass:

| Script | Port | Result |
|---|---|---|
| `crashing_jobs_are_not_reported` | The plug-in counts its own crashes. | 27 crashes, and the health had `jobs_failing`. |
| `rollback_across_directory_move`, `snapshot_elsewhere_ignores_absent_archive` | `--moved` | Neither serves the erased user. |
| The two `rehearsal_on_removed_nodes_...` | `--copy`, and an id of its own | The original keeps every record and object. |

Seven scripts first ran into a timeout at a load of 100 to 950, while the host took up to 40% of the CPU time, and passed when they were repeated with less load. One of them, `wave_deadlocks_trainers_after_corrections`, had
reported its bug: a purge took over 60 s, but no job was stuck. Another, `concurrent_sdk_erasures_time_out`, exceeded its 200 s twice, and took 95 s alone. So these show correctness, and no margin of time.

## Serving, against 0.7.0

251309f7 and 36e7e1b1 ran alternately, three times each, on an otherwise idle machine with 32 EPYC CPUs. In each run, five benchmarks ran at once on separate CPUs. [The manual](../../docs/reference/serving-performance.md) has the commands.
The predictor's wait for a lease has changed since.

| Measure | 0.7.0 | 0.8.0 |
|---|---|---|
| Requests a second on a core, with a token, in six measurements | 41,900-58,900 | 52,500-58,900 |
| The same without one | 27,600-32,300 | 28,000-36,200 |
| `network` at 40,000 a second: p99; private memory of a predictor | 1.3-1.4 ms; 151 MB | 1.2-1.5 ms; 66-69 MB |
| p99 at half of the capacity, beside erasures | 6.9-12.4 ms | 7.2-14.9 ms |
| Share of the capacity that is answered at three times the load: 1 text; 64 | 73-86%; 73-80% | 83-88%; 61-82% |
| An acknowledgment then, p50: 1 text; 64 | 52-62 ms; 58-61 ms | 58-59 ms; **71-74 ms** |
| Failover with 500,000 unfinished erasures | 3.1-3.8 s | 3.0-3.5 s |
| Training with `subword`, million records a second | 3.5-3.6 | 4.2-4.5 |
| `expunge demo` on 2 CPUs | 24-30 s | 16-17 s |

Only the bold range is worse without an overlap, apart from `subword`'s time for one text: 3.6, 3.6 and 7.6 µs against 3.2 to 3.3. Neither was examined.
