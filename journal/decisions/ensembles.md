# Several ensembles on one ledger

**Problem.** The model and the shard layout were fixed at founding, so an existing cluster could not move to `subword`. An export
into a new cluster loses the ledger, the receipts and the version order, and misses the erasures that arrive in between.

| Question | Option | Verdict |
|---|---|---|
| Where does a second ensemble's state live? | A control state machine for each | Rejected: an acknowledgment, a purge and a version would each have to join several machines. |
| | One shard index space, with 4,096 indexes for each ensemble | Chosen. Jobs, object keys, fences and the sweep did not change, and nothing new is stored until the first creation. |
| How does it get the old records? | The client exports and imports | Rejected: the records leave the reach of a purge, and the build dies with the client. |
| | Each new shard reads all old shards | Rejected: 128 shards would read the data 128 times. |
| | A copy job for each old shard writes batches in the new layout | Chosen. Batches already race correctly with erasures, and a record that also arrives by ingest collapses. |
| How does the leader know an erasure's shards? | More shard indexes in the ledger | Rejected: it changes the digests, and three indexes of 1,024 shards reveal 30 bits of a user id. |
| | Only in the leader's memory | Rejected: after a failover, each unfinished erasure would cover every shard. |
| | Encrypted in the metadata store, until the purge | Chosen. AES-SIV took 1.46 µs for each value, and AES-GCM-SIV 1.8 µs. |
| What does an unpromoted shard do in a wave? | Keep the vote floor | Rejected: a candidate would delay acknowledgments, or take slots from the served ensemble. |
| | Leave the vote at once | Chosen. A promotion is then refused until the floor is back. |

Encryption does not hide everything. A shard's erasure sequence and the version history show which shards changed together, so
whoever reads the metadata store can link the shards of a lone erasure by timing.

## Tests

| Run | Result |
|---|---|
| `python -m tests.simulation.run --first-seed 1000100 --seed-count 600` | No violation. 1,485 creations and 1,012 deletions met an unfinished erasure. |
| Three planted bugs: tombstones selected by the ledger's shard indexes, ingests left open across a creation, and an erasure without routes that covers no shard | The simulation finds each within 4 s. The fault harness finds the first too. |
| `python -m faults --ensembles`: 14 mixed faults; and 6 replacements among 6 operator faults (`--seed 3`) | Every promise held. |
| The same on S3, with 6 replacements among 4 restores (`--seed 5`) | 3 of 1,271 receipts listed a shard with more matches than the erasure's total. Each shard belonged to a build and reported after the total was final, probably on a batch that raced with the erasure. The leader now ignores such results, and a repeat had no false receipt. |

## Speed

[build-priority.md](build-priority.md) has the runs at medium. Smaller runs of `benchmarks/ensemble_build.py`, on a shared machine:

| Records, shards | Import | Build | Ingest to vote, p99 | Slowest acknowledgment |
|---|---|---|---|---|
| 3 million, 32 | 11.9 s | 11.0 s | 2.5 s | 0.22 s |
| 7.5 million, 128 | 15.0 s | 11.4 s | 4.5 s | 0.23 s |

Medium's 24 s to the vote and its 7.9 s acknowledgment were first attributed to the scheduler. The guess was that copy jobs take each slot while
ingest jobs wait for their rate limit. In simulated time the longest wait was 5.06 s with and without reserved slots, so that change
was dropped. The probable cause is the [writeback of checkpoints](build-priority.md).

With one ensemble, `benchmarks/peers/serving.py` gave 54,500-56,900 requests a second on one core, against 57,200-60,200 for release
0.1.0, in three alternating runs; without the token, both gave about 25,800. That compares all changes since the release, not this one alone.
