# Four checks that CI lacked, and three tests that had become looser

## The problem

A review of the tests found four paths that no test in CI reached with real processes. Each now has one, and each was run against a product with a planted bug.

| Path | Test | Planted bug | Result |
|---|---|---|---|
| Crashes within a purge in place | `faults/test_purge_campaign.py` kills a store at six steps, the page log's write and replay among them, and cuts all power after three | A starting store keeps a copy of each unfinished base | 14 violations of P8 |
| An overload of real gateways | `system/test_erasure_flood.py` sends 2,900 erasures to three gateways while the controllers are frozen | The admission window never refuses | 2,007 replies of 503, and none of 429 |
| | | A refusal waits 12 s | The limit of 10 s |
| A worker that is cut off | `system/test_long_lease.py` requires the exact scores for 90% of the lease, and 503 after it | A long lease of 12 s lasts 8 s | 503 within the lease |
| Requests from the first open port | `deploy/test_first_requests.py` starts nine clients before the nodes, at the founding and after a crash of all | A predictor without a lease answers 500 | The first such reply |

None found a bug in the product.

## Choices

- **The purge's points are a group of their own,** and one fault visits all of them. Drawn at random, they would change what each existing seed draws, and a short run would miss most.
- **The flood freezes the controllers** instead of outrunning them, since a rate that overloads a leader depends on the machine. It therefore does not show a leader that is slow but runs.
- **The worker's lease is timed from a request without a token,** which needs a round that starts later. A stall of the machine then removes samples, and fails nothing.
- **`faults.replay` excused every failure of its worker.** It now excuses one only after a fault has lasted for 80% of the lease, or while the worker connects. In a run with all three cuts, the worker
  answered for 24.9 s of its 25 s, and the checker reported one reply that was changed to 503. That run takes four minutes, so it stays out of CI.
- **The first clients send four requests each.** The first version erased and polled without a pause. Six copies on four saturated cores then trained no model in 120 s. The trainers have the lowest priority, and their logs
  show probes of 0.5 s that timed out. Alone, that version passed in 26 s.

## The looser tests

| Test | Difference | Now |
|---|---|---|
| A snapshot at another path | Its ingest may take 50 s instead of 30 s. | The product rightly differs: [a replacement waits 20 s longer](../bugs/serving-short-pauses-stop-leases.md), so that a short pause stops no lease. The test now also requires those 20 s, which leaves the old 30 s for the rest. |
| The simulated replacement of members | A member may be removed before the timeout. | The product rightly differs: [a seat that waits for a machine that is gone loses the quorum in a rollout](../bugs/rollout-by-probes-loses-quorum.md). The exception needs a destroyed machine whose name runs elsewhere or was removed. It read "removed" from the product, and now takes it from the test's own record. A planner with half the timeout fails it. |
| A corrupt Kafka batch | 17 seeks instead of 16 | One is the [second fetch](../bugs/kafka-lowered-offset-skips-erasures.md), which an intact partition takes too. The test requires exactly that one of an intact partition, and at most 16 more for the batch. |

## The fake reducers' relays

Commit 50018c69 let the predictors of `tests/support/fake_serving.py` copy versions from each other. A reviewer who had not written it found nothing weaker. An isolated host still answers nothing,
a page has checksums only if a test sets them, and the default node is unchanged. The risk was that a copy rescues a test of another path. With each accepted copy logged, the six files that share a
control plane between predictors or start several had copies only in `test_predictor_lag.py`. A seventh, for plug-ins, was not run that way.

## Under load

Six copies each of the flood, the cut-off worker and the first requests passed at once on four cores. The purge campaign passed alone in under 90 s at a load average of 180 on 32 cores.
Six copies on four of those cores, at a load average of 250, had not ended after 7 minutes, which shows nothing either way.
