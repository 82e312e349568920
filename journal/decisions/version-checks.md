# Requests without a token: version checks

## Problem

A request without a token waited for a sync, which is a Raft write: 3 to 4 ms, 1.3 to 1.9 ms of the predictor's CPU and 6
to 7 ms of etcd's ([the etcd client](etcd-client.md)). Such requests ran at about a quarter of the rate of those with a
token ([the HTTP path](predictor-http.md)). The goal is half, with a p99 under 20 ms at 40,000 a second.

## Options (only the last was built)

| Option | Why not |
|---|---|
| Overlapping syncs | Halves the wait and doubles the CPU, which is the larger problem. |
| One sync for each machine | Gains nothing with one predictor process for each machine. |
| etcd's read index | Saves the fsync but not gRPC's CPU, and older releases can answer stale. |
| Announcing a version before its commit | Every commit then waits for every predictor, and a frozen one delays fences. Under live ingest the cluster is never quiet: about 40 versions a second. |
| Serving a version only a fixed delay after its commit | Adds that delay to acknowledgments and to requests with a token. |
| **Asking the leader** | Chosen. One small RPC, answered outside the leader's turns. |

## The rule

P3 needs a version that no predictor had passed when the request arrived. The leader states one (`GetVersionBound`), and
the predictor answers when it has applied it.

- The leader states the version of its **commit in progress**, since a predictor can read that from etcd before the leader
  learns that it landed.
- It answers only within 0.5 s of the **start** of a commit that landed. A standby takes over no sooner than 0.525 s after
  it read the last commit. It waited 2 s already; only a restart on the leader's own node got a new wait.
- A check grants no lease, so P2 and the acknowledgment are untouched. A request that no check has admitted after about
  12 ms starts a sync, so predictions continue without a leader.

The cost is one assumption: P3 without a token now needs the controllers' clock rates to be within 5%, as P2 already does.
The leader answers up to 500 checks a second for each predictor and 5,000 in all. Above about 50 predictor processes with
such traffic, that cap alone takes the wait to 20 ms, as it did with syncs.

The change went through the [simulation](simulation.md) first, which detects four ways of getting it wrong.

## Measured

`experiments/tokenless_predictions.py`: three nodes on etcd, open-loop load, old and new code alternating, three runs of
4 s. **The machine's 32 cores were at a load average of 170 to 340**, so it could not sustain 40,000 a second, and
the latencies are mostly scheduling delay. They compare the two designs and say nothing about the 20 ms goal, which still
has to be measured on a quiet machine. No run gave a wrong answer.

Offered 40,000 a second, without ingest:

| | Answered a second | Predictor CPU for each request, us | etcd's, us |
|---|---|---|---|
| Old, token | 39k, 24k, 31k | 32, 27, 26 | 8, 11, 7 |
| Old, no token | 20k, 15k, 18k | 42, 49, 45 | 34, 39, 33 |
| New, token | 40k, 23k, 36k | 41, 30, 26 | 7, 12, 6 |
| New, no token | 38k, 22k, 33k | 40, 38, 34 | 14, 21, 16 |

Without a token the rate rose from 0.52 to 0.61 of the token's to 0.92 to 0.98. With live ingest (59 to 117 versions in a
run) it rose from 0.45, 0.79, 0.70 to 0.95, 0.50, 0.98. etcd's remaining share is the fallback, which a starved leader
triggers often.

At a rate that the machine could sustain, without a token:

| | Old p50, ms | New p50, ms | Old p99, ms | New p99, ms |
|---|---|---|---|---|
| 6,000 a second, three predictors | 21, 29, 44 | 9, 12, 19 | 78, 74, 230 | 89, 135, 115 |
| ... with live ingest | 67, 46, 58 | 55, 81, 20 | 308, 209, 240 | 300, 254, 116 |
| 9,000 a second, one predictor | 94, 46, 177 | 11, 30, 3 | 247, 117, 430 | 118, 131, 27 |

With the token the p99 of these runs was 9 to 219 ms, so no gain in the tail is claimed.

## Swaps

The swap on the event loop is not what delays predictions. With the logistic model and both digests verified it takes
0.31 ms of CPU for one voter, 0.51 ms for two and 0.15 ms for a drop, so it stays there.

The delay is a request whose token names a version that its predictor has not yet applied. The first version of this change
made such a request wait for the push, and sync only after 12 ms. Its p50 under live ingest was 20, 20 and 16 ms against
10, 3 and 11 ms before, although it answered more requests under overload. A poll that arrives during a commit is answered
only after the next turn, which may explain that. So such a request syncs at once again; the tables were measured before
that was restored. Not tried: answering a poll that is behind at once, from the last committed version.
