# Review of the checks of 0.9.0

A model that wrote none of these tests answered two questions. Are the checks that 0.8.0 [had weakened](admitted-limits-of-0.8.0.md) as strict again as in 0.7.0 (251309f7)? Did a test that changed between f66e6679 and 4f60cb78 lose anything?

## Method

It read the diffs of the existing files of `faults/`, `benchmarks/harness/`, `tests/faults/` and `scripts/test` since 0.7.0, the files of `tests/support/` that schedule tests or run clusters, and the new checks named below.
Since f66e6679, it read each hunk of `tests/` and `faults/` that removes a line other than an import, and looked up each test name that disappeared. Doubtful changes got a mutation of the product, in process.
It ran no campaign, no benchmark and no cluster, so a verdict without a mutation rests on reading.

## Against 0.7.0

| Check | Verdict | Reason |
|---|---|---|
| The harness's timeouts | As strict | They are 2.5 s and 12 s of wall time again, with no excuse for a stall. A reply's time no longer includes the harness's delay, which narrows what the checks of order allow. A planted delay of 3 s fails a call. |
| The campaigns' seeds, fault counts and excuses | As strict | Seeds 0 and 1 and their counts are the same, as are the checks of predictions and availability. New faults are groups of their own. The health is checked too, and the three planted bugs that ran only by hand run in CI. |
| The fault tests' CPU | **Not the same** | They still run at nice 5 beside tests at 15, and wait for spare CPU, with 9/8 workers for each core instead of 1/2. [Seeded stalls](../bugs/harness-excuses-its-stalls.md) of grantors and controllers excuse nothing, and 0.7.0 had none. No test in CI stalls the other roles in that way. |
| The seeds that failed under load | **Not shown** | Of 9207, 11001 and 11003 to 11006, only 11001 was repeated to its end. |
| The benchmark's limit for predictions | Stricter | It is 1 s as before, and an answer from a third attempt now fails. 0.7.0 did not count attempts. The manual says that the last `large` run failed it. |
| The load generator | **More lenient** | It avoids a slow predictor for 1 s, retries on the one that answered last, starts after its handshakes, and runs at nice -10 with several drivers. The first two follow the SDK, but a slow predictor gets fewer requests. First attempts are reported, and have no limit. |
| The benchmarks' gateway client | **More lenient** | It hedges past a gateway that fails a probe, and reports no unhedged time. |
| The profile `medium` | Not comparable | It runs the default model instead of `logistic`. |
| Crashes in a purge, a flood of gateways, a cut-off worker, the first requests | Stricter | 0.7.0 had none of [the four tests](checks-missing-from-ci.md). The flood freezes the leader, so a slow one is not covered. The replay checker's narrower excuse runs only by hand. |
| The simulation's I6 | As strict in effect | It still reads a promise from the product's `Lease`, but each answer is checked too, and `promise_ignored` is a planted bug. |

After this review, another model [restored 0.7.0's decisions in both clients of the benchmarks](../bugs/benchmark-clients-avoid-slow-servers.md), [ran the five seeds, and compared the CPU priorities](unexamined-limits.md).
The verdicts above precede that work. A third model then found both clients at least as strict toward the servers as 0.7.0's: the gateway client is that release's file, and its ten tests of the generator pass.
One leniency remains: a stall in the generator's own output no longer counts. The fault tests' CPU priority is unchanged, and so still more lenient.

## Made strict again

`check_proposal` lets a starting predictor propose an inactive version, because the product [now does so](../bugs/serving-store-lacks-active-version.md) once a majority of the grantors is idle.
The checker accepted any two idle replies of the predictor's whole life, from any generation, also among five members. It now needs a majority of one generation in one round.
A `Lease` that trusts a single idle grantor passed seed 207, and now fails it.

That was the only such seed of the first 533, so the mutation is no planted bug: any change to the simulation could move it out of reach. `test_lease.py` finds it directly.

## Mutations

| Mutation | Found by |
|---|---|
| A grantor always claims to be idle | The simulation, seed 0 |
| A starting predictor proposes without idle grantors | Seed 3 |
| Every predictor proposes its latest version | Seed 0 |
| Workers count as nodes in an activation | `check_activation`, seed 300000. It omits only workers, which the older seeds do not have. |
| A peer gets pings during its handshake | `test_peer_that_is_slow_to_finish_a_tls_handshake_gets_no_ping`, although it now ignores pings after the close |
| Exports read in the default executor | `test_exports_that_occupy_every_default_thread_read_their_segments`, although it now waits 120 s instead of 3 s |

## As strict, or stricter

| Test | Reason |
|---|---|
| `test_store_has_the_active_version_after_a_failover`, deleted | It demanded a remedy that breaks P8. Its successor requires the outcome: exact scores without a leader, a peer or that version. |
| `test_sums_in_bucket_outage.py` | The old case is one of four. |
| `test_started_replacement_ends_with_three_members` | Both old cases remain, with the same ten steps, and the claim no longer follows the quorum during an outage. It needs cluster version 2, and another test covers version 1. |
| `test_repeated_request_that_crashed_a_shared_batch_gets_500` | The first batch must succeed too, and the crashes are counted. |
| `test_copy_in_flight_is_not_reported_missing` | The copy now stays in `missing_copy_count` on purpose. `test_health_verdict.py` requires `healthy` for such a report. Despite its name, the test checks only that all missing copies are in flight. |
| `test_unwritable_ledger.py` | SQLite itself refuses the write, and the error's text and the recovery are checked. |
| `test_health_verdict.py`, `test_plug_in_pins.py` | They expect the new codes `first_training`, `link_down` and `predictors_down` as exactly as the old ones. |
| The refilled shards | The fake result of an empty shard now has no slices, as a trainer's has none. The assertion is the same. |
| `test_nginx_chunked_bodies.py` | The public port must write no file for either framing. The overflow is checked on the loopback port. |
| `test_backup_privacy.py` | It only gained a test. |
| `test_unpromoted_shard_with_an_unreadable_segment_is_purged` | The stores now poll, since their silence is an outage. The limits are shorter. |
| `test_unreadable_models.py` | It turns the nodes' copies off, without which its fault hit nothing, and requires a refused read. |
| The other removed expected failures | Each test remains, with its assertion or a stricter one. Two moved to `test_progress_reports.py`. |
| Two narrowed expected failures | The restart of two grantors has the same body under another name. The crash in a shared batch passes, and a new expected failure covers the next request. |
