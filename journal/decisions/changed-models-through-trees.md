# Changed models travel through trees

## Problem

On 63 machines an acknowledgment took 1.6 s, against 0.17 s on 16. A fence was [a sum like any other](striped-sums.md), and an individual erasure makes two
versions. For each, 16 reducers sent a stripe to every node, and each of them sorted, hashed and divided the list of all voters. In
`benchmarks/version_distribution.py` a fence on 200 nodes made one node send 19 MB, and took 0.59 s on links of 45 MB/s.

## Roofline

The default model has M = 256 KiB. Its sum has A = 2 MiB, or about 1.5 MB compressed. A link carries B = 45 MB/s, and a message takes L = 0.5 ms.

A fence changes the sum by one model, which every node must receive: M / B = 5.8 ms. In the mean every node must also send it once. With pieces
that are small enough, a broadcast approaches M / B + L log N, about 10 ms. Each piece costs a call, which takes 0.3 to 0.5 ms of CPU time in this code.

## Options

| Option | The busiest node sends | Serial transfers at 200 nodes | Outcome |
|---|---|---|---|
| A whole sum in stripes, as before | N A / 16 = 19 MB | 420 ms | Replaced |
| A whole sum in [rows](sums-in-rows.md) | 3.5 MB | 80 ms | Used when many models change |
| The owner sends the model to all | N M = 52 MB | 1.2 s | Not built |
| One tree with four children | 4 M | 4 levels of 4 M / B: 93 ms | Not built |
| Four pieces, each in its own tree | 2 M at the owner, else M | 5 levels of M / B: 29 ms | **Chosen** |
| The difference of two sums | Up to A | As a whole sum | Not built. One reduction is shared only if all nodes have the same base, and lagging nodes that ask for different sums have caused two collapses. |

A model is the unit that nodes share, so predictors with different bases cause no additional work.

**The predictor adds the model, and not its reducer.** The reducer would have to encode the new sum for each predictor, which would decode
2 MiB and send the list of voters first. This way no list is sent at all. The bases are weak references to the ensembles that are in memory anyway, so nothing
new keeps an erased user's terms. The earlier reasons against subtracting in the predictor were that three owners would send the model to all, and that a fence
would need that model. The trees answer the first. For the second, any failure falls back to the whole sum.

**A hedge marks no peer.** It comes after 30 ms for each level, which a busy machine often exceeds. A mark would move that node's partial sum to a substitute, which
then reads all of its models. So a slow parent costs its subtree one hedge delay in every version, until a whole sum marks it.

**The limit is 8 models.** Their 32 calls and 2 MB equal those of a whole sum.

**Superseded loads are not cancelled at once.** A replaced offer can still become active, and the next version usually differs from it by one fence. So that load
waits for the sum in progress and then subtracts the model. Cheap loads bypass the limit of two versions, and a load is cancelled once a later version is loaded.

## Measured

`benchmarks/version_distribution.py` runs the real reducers and sum loaders in simulated time: 4,096 shards of `subword`, links of 45 MB/s, and one core for each node, whose
measured CPU time advances its clock. It has no TLS or sockets, and its links carry nothing else. **No figure here is from separate machines.** Old and new ran alternately with three seeds at 16
and 48 nodes, and once at 200, on a machine with a load average of 20 to 45. Bytes, calls and hops are exact. The earlier code's CPU time is somewhat distorted, because its nodes shared two caches in one process.

| Version | Nodes | Last node, ms: before | After | Busiest node's MB: before | After | Its CPU, ms: before | After | Serial hops: before; after |
|---|---|---|---|---|---|---|---|---|
| A fence | 16 | 144-174 | 32-34 | 2.7 | 0.52 | 70-114 | 6-8 | 3; 4 |
| | 48 | 207-293 | 45-48 | 4.5-5.6 | 0.52 | 95-108 | 11-15 | 3; 5 |
| | 200 | 562 | 47 | 19.1 | 0.52 | 162 | 9 | 3; 6 |
| One replaced model | 16 | 159-185 | 41-45 | 2.7 | 1.0 | 99-115 | 8-13 | 3; 4 |
| | 48 | 192-290 | 49-50 | 4.5-5.6 | 1.0 | 71-86 | 13-15 | 3; 5 |
| | 200 | 548 | 56 | 19.1 | 1.05 | 163 | 11 | 3; 6 |

The critical path still grows, by one hop for each factor of four in nodes. A fence takes 47 ms against 29 ms of transfers. Probably the owner's link causes the rest, since it
also serves as an inner node; I did not trace that. Smaller pieces would shorten each level, and cost more calls.

With one faulty node, 1,024 shards, and one run of four versions each, the time of a fence on the other nodes:

| Fault | Nodes | Before, ms: median; worst | After |
|---|---|---|---|
| A link of 20 Mbit/s | 16 | 716; 843 | 97; 101 |
| | 48 | 811; 1,232 | 103; 133 |
| No answer | 16 | 133; 1,062 | 99; 99 |
| | 48 | 139; 1,279 | 102; 133 |

The slow node itself needs 0.1 s for a model, where a sum took 0.6 s. An acknowledgment waits for its predictor too.
