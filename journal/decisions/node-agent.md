# The node agent, and the leader's fan-out

## Problem

In 0.7.0 the leader answers every trainer, predictor, store and gateway itself. With stand-ins for 200 nodes (`benchmarks/fleet.py`) it
spent half of its time encoding the same replies again, sent 170 MB/s, took 20 s for an acknowledgment, and lost its leadership.

## Roofline

One exchange of messages costs the leader about 60 us in Python: a read, a decode, a future, an encode and a write. A third of a core therefore
carries about 5,500 exchanges a second, which is 27 for each of 200 nodes. Directly connected, the fleet's 2,600 trainers and predictors need
5,200 a second for their heartbeats alone, and each version costs 3,000 more. So messages must be by node, and not by process.

That estimate was too low. On the machine of the figures below, an idle leader with 200 agents uses 0.23 cores for 1,560 replies a second: 150 us each, with the polls in
them and the periodic work. Half a core is then about 17 exchanges for each node and second, before any decision. The heartbeats take 8 of them, and each version 2 or more.

## Options

| Option | Estimate or result | Decision |
|---|---|---|
| Encode once and omit the lists, without an agent | An earlier prototype: 10.6 s to 1.4 s for an acknowledgment at 160 nodes, and still saturated. | Kept, as the first step. |
| A multiplexer that shares the connection and nothing else | It saves system calls, but the leader still has a future and a reply for each of 2,600 polls. | Not built. |
| **Batches of the existing polls, without a session** | One exchange for a node. The machine, the simulation and the direct path keep their messages. | **Built.** |
| A stream: the leader pushes its state, and agents answer polls from a replica | One write for each change, and no poll to re-arm, so about half the messages. It needs resynchronization after each takeover, and a second path for a failed agent. | Not built. It is the next step. |
| Versions down a tree of agents | The leader's cost no longer follows the nodes, but a paused agent delays other nodes. | Not built. |
| The store's poll through the agent | It is one poll for each node already. A paused agent could deliver the poll of a replaced disk late. | Rejected. |
| Probes for the leader with a backoff | A backoff adds its own delay to each takeover. | Replaced by a probe that a standby holds until it leads. |
| The agent inside the store or the reducer | Their event loops wait for disks and sums. | Rejected. A forked process starts in milliseconds. |

The agent forwards exactly the calls that a worker's relay already forwarded and hedged, so their safety under delay and repetition was known. Workers have no agent of
their own: their calls join the batches of their relay's node. Their rounds are not batched.

**Rounds.** If an agent paced the rounds, a request would wait for one round in the agent and then for the next: 1.5 intervals. So the predictors pace them, at common instants of
the machine's clock, and the agent only gathers. The wait is half an interval and a round trip.

**Erasure changes.** A poll that names its erasures must be abandoned when a new one arrives. Under a stream of them no poll would ever get its reply, so the successor names none.

**Stores' probes.** Each store probed every other once a second, which is 39,800 calls at 200 nodes. They are now 1,600. The price is that a store notices a lost peer up to 25 s
later, on top of the 60 s after which copies move.

## Figures

`benchmarks/fleet.py --quorum-cpus 7` on an idle machine with 32 cores, at 21886ec7 and b957b54f. **Each is one run**, and the figures of 0.7.0 are from an earlier script
on another machine, so they were not taken alternately. The stand-ins used a fifth of their CPUs, or two fifths for requests without a token. No check failed.

| Measure | 0.7.0 | Now | Target |
|---|---|---|---|
| Idle leader | 0.88 cores | 0.23 cores | |
| Under 50,000 records and 100 erasures a second: acknowledgment p50, p99 | 20 s, and an election | 0.86 s, 2.1 s | **Missed:** 0.3 s |
| The leader in that phase | Saturated, 170 MB/s at 160 nodes | 0.97 cores, 37 MB/s | **Missed:** half a core |
| A wave of 500,000 | 21 s at 160 nodes | 4.3 s, with 1.09 jobs a shard. 5.0 s under a profiler | **Missed:** 3 s |
| The same, with the leader paused a second into it | | 9.1 s, and no predictor stopped | |
| A wave of 5,000,000 | 59 s at 160 nodes, and an election | 17.4 s, with 1.32 jobs a shard and no election | **Missed:** 15 s |
| The wait of a request without a token | 104 ms | 12.2 ms, with each grantor at 0.75 cores | 15 ms |
| `/v1/status`; `/metrics`, under the load | | 0.42 s for 1.6 MB; 0.24 s for 59 kB | |

The waves of those runs started as the load did. Three runs of an earlier commit, in which they followed the steady phase and its backlog of rewrites, took 6.8 to 9.6 s and
17 to 19 s, and one under a profiler more than 50 s. The figures include [the scheduler's changes](steady-erasures.md).

The mean acknowledgment is 124 ms for the ledger, 217 until its fence, 50 for that commit, 177 for the load, 168 for the leases and 98 for the report. The ledger, the commit and the report
take 30 to 50 ms together under a leader that is not saturated. So saturation is the cause of the miss, and half of the profile is still messages:

| Share of the leader's samples under the steady load | |
|---|---|
| Sending replies, of which the writes are 11 | 17% |
| Receiving requests, and their first handling | 10% |
| Answering held polls | 14% |
| The event loop, outside Python | 8% |
| Applying requests, and the decisions of `finish_iteration` | 22% |

The leader wrote 4,900 messages a second. By the limits and the rates of jobs, about 2,000 are predictors' batches, 1,100 trainers' batches, 500 reports, 400 sweep views and 800 for gateways.
A wave sends 100 to 140 MB/s, which is more than a link of 1 Gbit/s: every node gets each changed voter twice, and each changed shard in its sweep view.

## Single changes

The first changes landed together, and have no figures of their own.

| Change | Gain | Method |
|---|---|---|
| An agent defers the poll of a predictor that is loading or applying a version | 287 and 309 writes for each version, from 420 and 446. The acknowledgments were 0.22 and 0.47 s, from 0.31 and 0.46 s | Alternately, twice, with 100 nodes on a busy machine. It came after the figures above. |
| `/metrics` gets a summary, which the leader reuses for up to 2 s | The leader sends a scrape the status without its 4,096 shards, which are nearly all of its 1.6 MB | By the sizes |
| The hop, in a cluster of three nodes | It costs about 1 ms of an acknowledgment, and 3 ms until `retrained`: 35.2, 34.1, 38.2 ms against 33.7, 35.5, 35.8, and 70, 68, 77 ms against 64, 70, 72 | `journal/experiments/agent_hop.py`, alternately, idle machine. The ranges overlap. |

The agent runs in clusters of every size, so that every test exercises it. Rounds use it only from 64 predictors, since below that the hop would be a large part of a request's wait.
On a real cluster of three nodes with 22 predictors each, on a busy machine, a lone request without a token took 4.9 ms through the agents and 1.6 ms without them: its round waits up to 2 ms for
others. With every agent paused, resumed and killed in turn, all 5,274 requests got a 200 and none a stale version. The slowest took 0.42 s, and an acknowledgment 0.96 s.

## Overload

3,000 single erasures a second, each in a call of its own, at 200 nodes on a machine with a load average of 100. One run before the two changes, and one after.

| | Before | After |
|---|---|---|
| Elections while the nodes joined | 2 | 0 |
| Elections under the erasures | One every few seconds, without an end | 0 |
| Predictors stopped | 67% of the time | Never |
| Acknowledgments | None in the first 20 s | After up to 45 s, with a queue that levelled off at 75,000. The run ended at its timeout of 50 s |

A join changes the placement, which was half of the leader's profile while the nodes joined, and one iteration applied all waiting joins. It now applies four. Each submission
also had its own lookup in the ledger, and a new leader got thousands at once. That this caused the later elections is inferred from the fix, without a profile. Beyond 16 open
lookups, submissions now share one. No request was refused, because the queue stayed far below its limit of 500,000.
A limit on the delay of the admission [did not help](../bugs/erasure-overload-gets-no-429.md).

## What failed

- **Hedged rounds fed an overload.** A round was repeated after 10 ms whatever the grantors' latency. With starved stand-ins, 200 predictors sent 3,700 rounds a second for one version in two seconds.
  The delay is now twice the last round's duration, and 0.2 s for a round that an agent sends to all.
- **A predictor that was two versions behind got whole pages,** up to 450 kB, because only the newest offer had deltas. That made a slow node slower.
- **A batch of 40 trainers** is examined again for each job of any of them, which took a tenth of the leader's time. A batch now has 8.
- **A shared machine cannot measure this.** With a third of its CPU time stolen, the stand-ins for 1,000 predictors saturated four cores when idle, and acknowledgments took 6 to 17 s. `stand_in_load` shows it.

## What remains

[Later work](leader-thread.md) did the fourth, and has newer figures.

1. Push versions on a stream, and leave a superseded batch without a reply. That removes most of the predictors' 2,000 exchanges.
2. Send the voters and the sweep views down a tree, or to each store only its own shards. That removes most of a wave's bytes.
3. Let the agent answer idle polls itself, and send one heartbeat for the node's trainers, gateway and store.
4. The leader refuses erasures by the length of its queues, and not by its own delay. An overload therefore first slows every acknowledgment.
