# One slow link stops the sums of all nodes

With one node's link at 20 Mbit/s, most predictors loaded no version for 16 s at a time, and two healthy ones refused requests.

Status: fixed. It was reproduced and checked on one machine. The run on 16 machines has not been repeated.

## Found by

The `production` profile on 16 machines at c8f045da, with the link of one node outside the quorum limited under full load. The wave took 50.7 s, and the stage `load` of an individual erasure 20 s.

## How it showed

In the trace of that wave, the reducers made 138,000 reads from healthy stores, with a median of 0.01 s. Yet two healthy reducers needed about 55 s for the 64 models of one partial sum. Their reads came in runs over all stores, each of
which ended with a call to the slow store that took up to 15 s. Most of the log lines about an avoided reducer named a healthy node.

## Cause

A read asks one store after the other until it has a copy, so for a model that no store has, it waits for the slowest. A reducer runs eight reads at a time, in their order. The slow node's predictor lags, and so asks for versions whose models are
swept. Those reads held all eight slots, the reads for current versions queued behind them, and their reducers were late. Substitutes then took over, and more predictors fell behind the sweep.

The trace has no keys. That the models were swept, and that the slow node's predictor began it, is inferred from the pattern of the calls.

Reads already failed at once for a store that has missed four pings in a row. This one answered some. The simulated cluster has no stores and no sweeps, so it never showed this.

**Wrong guess:** that the rule for avoiding reducers blamed healthy ones for the slow one. They really were late.

## Fix

A store that lacks a model says whether its view shows the model as garbage. A reducer ends its search at that answer. Other readers still ask every store.

## Measured

`journal/experiments/slow_link_wave.py 8 256 8000`, with 600,000 records, 2,000 more and two individual erasures a second, and a wave of 10,000. The code before and after the fix ran side by side on 16 CPUs each, once. These are the
leader's stage metrics after about 140 s.

| Mean s | Before | After |
|---|---|---|
| The stage `load` of about 270 individual erasures | 2.31 | 0.02 |
| Their stage `leases` | 0.25 | 0.17 |
| The wave: `slot`; `job`; `serving` | 2.7; 1.1; 9.1 | 1.1; 1.1; 0.16 |

Neither benchmark had ended by then, so the predictions and the scores were not checked. Both were presumably waiting for the purge on the slow node; that was not looked at.

## Tests

`tests/services/test_reducer.py::test_reads_of_swept_models_wait_for_no_slow_store_and_delay_no_other_sum` timed out after 60 s before the fix.

## What remains

A model that is lost, and not swept, still costs a slot until the slow store has answered. The slow node also still [delays whole sums](../decisions/sums-in-rows.md#open-a-slow-link-delays-whole-sums).
