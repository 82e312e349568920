# A plug-in scores in its own process

## The problem

Predictors and reducers imported every plug-in. Several bugs had that cause: [a crash or a hang](../bugs/serving-candidate-crashes-predictor.md) stopped all ensembles, so did
[a panic](../bugs/serving-panic-ends-predictors.md), and a plug-in got [another's modules and settings](../bugs/models-plug-ins-share-modules-and-settings.md).

## Options

| Option | Outcome |
|---|---|
| A child only for unpromoted plug-ins | Rejected. A promotion would need a second load in each predictor, and the demoted plug-in's code would stay beside the promoted one |
| A predictor for each ensemble | Rejected. Each needs its own port and lease, and a promotion would no longer be one version |
| A proxy for `Model` | Rejected. A batch would make one round trip for each voter |
| **A child for each plug-in ensemble, with a proxy for the ensemble** | Built. Leases, versions and sums stay in the predictor, and a batch is one round trip |

## Details

- **The child has only its parent's sockets.** The predictor checks the lease and pins the version around each call, as it does for a thread.
- **Each concurrent call has its own socket and thread,** so the load of a version, for which acknowledgments wait, does not queue behind a prediction.
- **The predictor keeps the weights,** in sealed memory that the child maps. A new child gets them without the store. It gets a copy only of a voter that the limit on
  open files kept from being shared. A version counts as loaded while no child runs, so a crash delays no erasure.
- **Sums need only the layout of the weights.** A reducer gets it from a child that ends at once.
- **The event loop never waits for a child,** because it may hang. Timeouts count ticks of that loop, so a pause of the machine kills no child.
- **A crash gives 500, and a kill from outside 503.** A client repeats only the second elsewhere. After a crash in a shared batch, [each request is scored alone](../bugs/serving-fatal-input-restarts-plug-in.md).
- **P8.** The child drops a voter or an ensemble within 0.25 s of the predictor's last reference.

## Cost

The built-in models other than `transformer` are unchanged. The table has the linear example, whose own work is the smallest, with the predictor and its child on one core of a shared machine:
`benchmarks/plug_in_serving.py --model linear_model:LinearModel --shards 16 --scale 0.00002 --slots-per-node 1 --predictors-per-node 1 --rate 5000 --seconds 4 --repeats 2`.

| | Before | After |
|---|---|---|
| p50 at 5,000 requests a second | 0.3 ms | 0.9-1.0 ms |
| CPU time of a request when saturated, 256 connections | 22 µs | 26 µs |
| The same, 32 connections | 17 µs | 44 µs |
| Private memory | 43 MB | 106 MB |

The p99 varied from 1 to 27 ms before and from 2 to 4 ms after, so it shows only the machine's noise. The child's own imports take 1.4 s, which delays the first prediction after a start,
and a reducer's first sum. Two plug-ins no longer share the memory of a library.
