# A lagging predictor copies another's version

## Problem

A version becomes active once half of the predictors hold it. Each of the others could get it only from the leader and the reducers, which are the very things that are late. On 45 machines up to 7.5% of the requests
to healthy zones failed while another zone returned, and [single predictors stayed behind for 20 s](../bugs/serving-late-sums-refuse-requests.md). Half of the cluster had the answer in memory all that time.

## The limit

One round trip and one compressed sum: 16 to 33 ms at 45 MB/s, plus one encoding and one decoding. It does not depend on how many versions were missed.

## Options

| Question | Choice | Why not the other |
|---|---|---|
| Which version? | Whichever the peer has applied | Under a stream of erasures, the version that the caller lacks is gone from the peer before it asks. |
| How does a request reach a predictor? | Through its node's reducer, which it long-polls | A port of its own changes every firewall and the chart. A route on the public port would expose sums there. |
| Push each sum to the reducer instead? | No | That copies 1.5 MB for every version on every node, for a rare request, and adds a cache that purges must clear. |
| Forward the prediction instead? | No | It would load the peer for as long as the lag lasts, and not end it. |
| Who may send? | A node's predictor that holds a lease | A predictor that has outlived a restore could have other voters under the same number. A restore waits out the leases. |
| How is a holder found? | Its last source and then random nodes, one after another | A directory needs the leader. A busy or lagging node refuses in one round trip, and holders multiply with each round. |

The copy is only loaded. The lease rules are unchanged, so nothing about them depends on where a version came from.

The first request follows 0.15 s after the others have switched. That delay doubles up to 0.4 s while requests gain nothing, since on a slow link a copy only competes with the predictor's own load.

**Wrong guess: that four nodes for each attempt suffice.** While a zone returned on one CPU, a healthy predictor still refused 6 of 1,102 requests, and lagged for 3.7 s. An attempt lasted until its last node had answered,
and a starved one can take seconds, which is the probable cause. Now the next node is asked after 0.2 s, with five calls at most, and one from a worker.

## Measured

12 nodes with 1,024 shards, 10 ingests and 10 erasures a second. Eight nodes share three CPUs. The other four share one, and are killed and started again twice in each run.

| | Failed requests to the other zones | The slowest, s |
|---|---|---|
| 0.8.0, in the independent test's two runs on more CPUs | 218 of 1,047; 10 of 1,114 | |
| Three calls at most, two runs | 0 of 2,270; 0 of 2,276 | 1.91; 0.78 |
| Five, one run | 0 of 2,288 | 1.69 |

In the second of those runs, a copy took 0.14 s on average, and 8 of 262 took over 0.5 s. The slowest requests [wait for slow nodes, and for two copies in a row](../bugs/serving-promise-outdates-a-copy.md).

## What it does not cover

A sum above 24 MiB, the sums of unpromoted ensembles, and the models of an ensemble that is not fused. For those only the version is copied.
