# The deterministic simulation

## Problem

The races that matter need two or three unlikely events within milliseconds: a sync in flight, a partition, a commit.
Real processes reach a few hundred faults an hour and cannot replay one. `tests/simulation/` runs about 25 simulated
seconds of a faulty cluster in 40 to 50 ms of CPU, and a seed replays exactly:

    python -m tests.simulation.run --first-seed 7                      # replay one seed
    python -m tests.simulation.run --seed-count 10000 [--planted-bug NAME]

## Design

| Real | Modelled |
|---|---|
| `ControlMachine` with its scheduler, acknowledgment rule and purge; `answer_poll` | The controller's driver: election, turns, admission, marks, archiving |
| `CommitLog`, with its retries, parts and snapshots | The metadata store and the ledger, each one linearizable server behind the network |
| `Lease` and `LeaderLease` | Predictors, trainers, gateways, stores and clients |

- **Coroutines on a heap of events, not asyncio with a virtual clock.** The latter could run the real drivers, but it
  has one clock for all processes and cannot pause one of them. It was not built. The price is that a bug in a driver is
  invisible here, and two of the bugs below were found only by reading.
- **A model is the set of records that it was trained on**, and so is every other object. P2, P5 and P8 are then set
  intersections, and the checker never asks the leader anything.
- **P2 and I6 are checked on state, not on answers.** After every event, each predictor's `Lease` is asked whether it
  could answer now, even while it is paused. No request has to hit the window.
- **The models do more than the real drivers.** A cancelled job runs on and reports. A predictor syncs while it is not
  registered. In 40% of the seeds the scheduler cancels nothing. Otherwise an optimization hides a missing rule.
- **Each seed draws its own mix** of faults, victims, latency, job length and load. Faults: crashes, pauses, loss,
  duplicates, delays up to 2.5 s, one-way partitions, early takeovers, a wiped disk, a trainer or a kind of job that
  always fails, and a rollback of the metadata store. Clock rates differ by up to 4.9%. An erasure often follows a
  fault closely. Timeouts and size limits are scaled down (`SCALED_CONSTANTS`), and the deadline is 10 s.
- **After the faults end**, the cluster has 60 s to retrain and purge everything, bring every accepted record into the
  vote, finish audits, and leave exactly the referenced objects on each disk and no leftover key in its state.

P6 is suspended during a fault of a controller, the ledger or the metadata store, and for 6 s after it. Not simulated:
the ledger's and etcd's own quorums, `remove-node`, restore, corrupt objects, and jumps of the Unix clock.

## Planted bugs

Seeds 0 to 999. CI runs each until its first detection, and replays that seed.

| Planted bug | Seeds that detect it | First violated |
|---|---|---|
| Lease timed from the reply | 3.7% | P2, I6 |
| Lease without registration | 7.3% | P2, I6 |
| No wait after a removal | 7.8% | I6, P2 |
| No lease check | 28% | P2, I6 |
| No sync without a token | 83% | I7, P3 |
| A sync that started before the request is reused | 17% | I7, P3 |
| Token ignored | 39% | P3 |
| I3 removed | 4.1% | I3 |
| No margin for clock drift | 1.0% | I6 |
| A new leader ignores earlier leases | 20% | I6 |
| No ledger mark before the acknowledgment | 15% | I4 |
| Purge ignores open ingest attempts | 15% | P8 |
| Purge ignores pins | 19% | P8 |
| Sweep ignores open attempts | 95% | a referenced object is deleted |
| Ingest attempts never expire | 7.3% | P7 |
| No fence at the deadline | 13% | P6 |
| No vote floor | 79% | the floor |
| Version check without the leader's lease | 0.9% | I7 |
| Version check omits the commit in progress | 12% | I7 |
| Takeover within the leader's lease | 10% | I7 |
| A check admits requests below its version | 38% | I7, P3 |

Three needed work:

- **I3** was first detected by 2 of 400 seeds. Only a fence at the deadline invalidates a running job, so jobs had to
  outlast the deadline. Cancellation does mask it: 40 of the 402 seeds without cancellation detect it, and 1 of the 598
  with it. That one shows that I3 is needed all the same, since a finished job that waits for the prefetch is not
  cancelled.
- **The drift margin** was detected by none of 2,500 seeds. It needs a sync within milliseconds of the commit. The checker
  now assumes that sync, and compares the leader's wait with the lease on the predictor's clock.
- **An early takeover** was detected by none of 600, because a new leader rarely commits a version in its first half
  second. The checker now refuses any takeover while another controller holds the lease.

## Bugs found

No seed has broken a safety property of the state machine or of the lease. The final code passes seeds 0 to 61,999:
267 million events, with about 600,000 acknowledgments and 94,000 takeovers.

Reading suggested 1 to 3. A fault was added for them, and 140 of 1,000 seeds then failed to settle.

1. **A trainer that fails every job kept its shards for ever** (P7). A retry went to the first free node by rendezvous
   hash, and a trainer that fails at once is always free. A failure now puts it last for 10 s.
2. **A failing rewrite kept a dropped shard out for ever** (P7). An overdue rewrite goes before the retrain, and its
   failure delayed both by the same second. Each kind of job now has its own retry time.
3. **A failing audit kept new records from the vote** in the same way.
4. **The first fix of 1 was wrong.** It chose the trainer whose failure was oldest, and 7 of 2,000 seeds still failed: with
   two failing jobs the rotation can give each the same trainer every time. The choice among penalized trainers is now a
   hash of the attempt id.
5. **A full leader queue would have ended every trainer and store** (by reading). Their heartbeats got `OverloadedError`,
   which nothing caught. Only new ingests and erasures get it now; other calls are repeated.
6. **Time without a leader did not count towards the deadline** (by reading). The gateway repeated a submission with the
   `waited_seconds` of its first attempt, so `received_at` could be 20 s late and the reported delay too short.

The regression tests are `tests/control/test_job_failures.py` and `tests/services/test_leader_retries.py`.

## Known and not fixed

- **A rollback to exactly the last commit of a controller that still runs is not detected.** Two of the first 4,000 seeds
  did this: a deposed leader found its own key and commit number again, and went on committing. Only a new leader
  compares the store with the ledger. It takes a copy of the metadata store made in the two seconds after a leader
  froze, and that leader staying frozen until the copy is restored. Stop the controllers before replacing etcd's data.
  The simulation now leaves out those copies. ([Since fixed](../bugs/frozen-leader-misses-rollback.md).)
- **A rollback to the ledger's mark or later is not detected either.** That is half a second of commits at most. It
  loses no acknowledged erasure (I4), but it can lose a batch. ([Since fixed](../bugs/ingest-lost-by-rollback-to-watermark.md).)
- **A job has no timeout.** If its thread hangs while its trainer still polls, the shard waits until that trainer is
  restarted. The deadline still fences the shard, so only P7 is affected. (Since fixed: `ShardTransitions.fail_hung_jobs`.)
- **`RemoveNode` is not idempotent.** If its reply is lost in a failover, the retry reports that there is no such node.

The checker itself was wrong twice: it took a shard whose last record was erased for a fence below the floor, and it took
a takeover that had landed just before a rollback for one after it. The model was wrong once: a delayed copy of an old
transaction could reach the store after its rollback and carry it forward to the mark. A real rollback restarts the
store and closes its connections, and so does the model now.
