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
