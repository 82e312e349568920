# Reading the whole tree before the release

The suite, the simulation and three checks of the promises had passed, and only part of the tree had been read again as a whole.
Six models that had not written it then each read one part in full, with its tests, and a seventh ran the
[multi-machine procedures](systemd-deployment.md#the-second-trial-the-documents-before-the-release). We expected names and dead
code. There was almost none of either, and there were the bugs below. Each was reproduced before its fix.

| Bug | Why the tests had probably missed it |
|---|---|
| [Two etcd members waited for each other](managed-etcd-rejoin.md#two-members-that-waited-for-each-other) | It needs two disks that are full or empty at once. |
| The wave benchmarks attached to the cluster in `EXPUNGE_GATEWAY_URLS` and erased its users with small integer ids. They now refuse a cluster that has records. | Operators export that variable; the tests attached on purpose. |
| The `s3` store confirmed bytes that did not match their digest. | The contract test had no such case. |
| One invalid certificate failed every SDK call that was routed to that node. | Tests had all certificates valid, or none. |
| A forked client skipped its first sync if the parent had seen only a status or an erasure. | The fork's test predicted first. |
| `Client.preview_erasure` iterated the caller's ids on another thread. | Tests passed lists. |
| Backup downloads that stalled took the gateway's threads from ingests and erasures. | No test had a client that stops reading. |
| A failed backup logged an unexpected exception's message, which may quote a record. | No known input raises one. |
| SIGTERM left the temporary file of an export, with records in it. | Tests interrupted with exceptions. |
| [Records above a CSV header, four date spellings, and an error that showed a row](file-import.md#where-the-reader-refuses-to-guess) | Resaved samples keep the header first, and use common dates. |
| Open Inference reshaped ragged rows, and the gateway counted a body towards the next pipelined head. | Stock clients send neither. |
| NumPy dates in nanoseconds were refused. | Tests used `datetime`. |

Most lie where two features meet, and none is in the state machine, which the simulation covers.

## Left as they are

- Eight stalled backup downloads hold all of a gateway's pins, so its previews and exports wait until they disconnect. Ingests,
  erasures and other gateways are not affected.
- Repeating `remove-node` after a change of leader answers "not found" if the node is no longer configured. The removal holds. A
  better answer needs a new stored key.
- A restore under `expunge up` replaces a metadata store that does not start within 20 s, even if the cause is transient. That
  store can then not reveal ledgers that were all rolled back; `docs/backup.md` says so.
- `status` briefly showed live stores as down just after a recovery with `--trust-disk`.
- The simulation has its own copies of the controller's admission and turn drivers. Only tests with real processes run the real ones.

## The second read: where features meet

The features since 37dd66a were built in parallel, and most were tested alone. This read followed an erasure, a record and a
version through the leader, the jobs, the workers, the sweep, the predictor's loaders, backup and restore. It did not cover the
CLI, the SDK, the file readers, the kernels or managed etcd.

### Defects

| Combination | Defect | Test |
|---|---|---|
| An unfinished erasure, and an ensemble created after it | A new shard reports on every erasure of a user that it matches, so the earlier erasure counted a matched id as unmatched. | `test_later_ensemble_does_not_change_the_counts_of_an_earlier_erasure` |
| Repeated failovers with a backlog | The loser of an election, and a restarted leader, discarded the state that they had read. | [The failover benchmark](failover-backlog.md) |
| Feature gates, and a later release | Three features compared the cluster's protocol with the oldest readable one. Raising that would have disabled them. | None can fail yet. They use `is_legacy_protocol`. |

### Suspicions that were wrong

A worker had never run with revisions, retention or a second ensemble. `test_worker_alone_applies_a_history_to_several_ensembles`
adds a promotion, a failover and the deletion of the founding ensemble, and passed without a change. The others were only read:

| Suspicion | Why it is safe |
|---|---|
| A copy job's batch brings back an erased user | The erasure cancels the job, or the batch is filtered below it and delays the purge. Every job matches new records against all tombstones. |
| A promotion loses the deadline's countdown | The new dispatcher gets every pending erasure as admitted, and the demoted shards are fenced in that iteration. |
| A backup keeps a model whose records have expired, so a later erasure matches nothing | The copy drops the model once it removes an obsolete record. |
| A rollback misses shards whose routes were lost | The newest erasure fences every shard outside the founding ensemble. |
| A partial copy or a pack outlives a purge | A store refuses late writes of garbage, and a stale pack keeps its shard unclean. |
| A worker gets a job for which it lacks the key | Audits and copies go only to nodes. |

### Left as it is

- `desired_trainer_slots` counts only the promoted ensemble, so an autoscaler starts no worker for a build.
- A worker's predictor that outlives a rollback keeps the loader of an ensemble that the rollback lost, in memory, until an
  ensemble with a higher id exists. No request can reach it.
- No file that was read needed a split. The largest, `protocol.py`, only declares messages.
