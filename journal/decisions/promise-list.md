# What the brief and the manual promise

A model that wrote none of the product compiled this list from the brief and the manual, for
[the promise check](promise-check.md). The last column says how that check tests each promise from outside the cluster.
"History" means a record of every request and reply of concurrent clients while nodes fail. "Scenario" means a scripted sequence of an
operator's commands on real processes. "Not checked" means that only the project's own tests cover it.

## The brief

| Promise | In the manual | Check |
|---|---|---|
| An acknowledged erasure survives the loss of any one machine. Under overload it may be queued or refused, but only before the acknowledgment. | P1 | History: each erasure is read again from every gateway, and no state or time of it changes. |
| After the acknowledgment, no prediction comes from a model that saw the record, across restarts and restores, and when the erasure met a retrain or an ingest. | P2 | History: the checker trains each voter of each served version from the recorded requests. Scenario: restores and rollbacks. |
| Every prediction names its version, and no client sees a lower one later. | P3 | History: the real-time order of all replies, with a token, without one and through the SDK. Each score is recomputed. |
| Predictions continue during retraining. An unclean shard is dropped. | P4 | History: no prediction fails on a node without a fault while a majority of the grantors runs. |
| A retrained shard equals a fresh training run, bit for bit. | P5 | History: the checker's digests, and the cluster's audits. |
| An erasure takes effect within 15 minutes, in a wave of 50,000 accounts too. | P6 | History, with lists of up to 80 ids. The benchmarks cover the full wave. |

## The manual

| Promise | Check |
|---|---|
| P7: an acknowledged record stays until it is erased, superseded or expired, and reaches the vote. Every dropped shard returns. | History: every export has the acknowledged records, and no shard's model goes back. |
| P8: once an erasure is `purged`, no disk has its records or a checkpoint trained on them. | History: searches of the disks for texts. They do not decode checkpoints or read buffers. |
| Records that arrive after their user's erasure are suppressed. The same ids are the same erasure. | History |
| Previews, match counts, results, reports and signed receipts are true, and stay so. | History |
| Only the highest revision of a record remains, in any order of arrival. A correction keeps its record's date. | History; scenario |
| `is_settled` means that every earlier record and erasure is in the served models. | History |
| A failed request gets 429 or 503, and is safe to repeat. | History |
| P2, P3 and P8 hold after every disk is rolled back or emptied, given the ledger archive. Lost ingests are reported. | History; scenario |
| A restore keeps every record of the backup and the disks, less every erasure of a readable ledger. | Scenario |
| A copy of a cluster never changes its original's archive or bucket prefix, and its erasures never reach the original. | Scenario |
| What an earlier release stored opens by the changelog's steps, with the same weights. | Scenario |
| Nodes can be restarted or replaced in turn without a loss or a failed prediction. | Scenario |
| `erase` erases exactly the users of a list, or refuses it before it erases any. | Scenario |
| `import` stores a file as its author meant it, or names the row that it cannot read. Every entry point has the same rule for ids. | Scenario |
| A bucket that lacks a feature works, or is refused by that feature's name. | Scenario |
| One version and one input give one score with a plug-in too. A failing unpromoted plug-in does not stop the promoted ensemble. | Scenario |
| Records expire by `max_age_days`, and no restore returns them. | Scenario, for corrections only |
| Tokens have the tabulated scopes, secrets rotate without a failed request, and TLS covers every port. | Not checked |
| Zones, workers, nginx, the Open Inference Protocol, metrics and alerts behave as tabulated. | Not checked |

## Added in 0.8.0

[One check](scale-and-models-check.md#new-promises) lists those of agents, labels and neural models. [A second](operations-and-pipelines-check.md) and [a third](last-promise-check.md) cover these.

| Promise | Check |
|---|---|
| A job or a gateway that reads only a part of a large ledger entry applies the same tombstones. | History |
| A purge in place leaves no byte of an erased record, and loses no other, also after a power loss. | History, with kills and power losses at each of its steps |
| A volume counts as replaced only once its node's name runs on another. Seeds never found a second cluster. | Scenario, for duplicate names only |
| With `per_item`, each valid item is applied, no invalid one is, and each gets its result in order. | Scenario |
| `expunge consume` commits a message only once it is durable or dead-lettered. A repeat changes nothing, and its log has no id. | Scenario, on a mock broker |
| The feed has every erasure in each state at least once, from any cursor, across failovers and recoveries. | History for failovers; scenario for recoveries |
| Secrets rotate without a restart or a failed request, and a revoked token is refused on open connections. An erasure keeps its caller and reference, which no log has. | Scenario |
| gRPC has the scores, the version order and the tokens of HTTP. | History, under TLS |
| A killed backup damages no other in its bucket. After a successful one, no user remains who was erased more than `--keep-days` before. | History; scenario |
| Two releases run together. Before the finalization the old one reads everything, and after it the old one is refused. | History; scenario |
| No erasure is acknowledged while a long lease may still serve its records. | History, with changes of the quorum; scenario |
| An overload of erasures gets 429 before the acknowledgment. | Scenario |
| A predictor with a long lease stops before an erasure's deadline, also without a leader. | History |
| An incremental backup restores every record that was acknowledged before it started, less every erased one. | History, as a copy |
| A volume that the policy has declared destroyed sweeps before it serves, and catches up before it votes. | History |
| A replaced cluster stops once it can list the claims, even if it cannot read the claim or its own ledger. | Scenario |
| For 2 s after its lease has ended, a predictor that reaches the grantors lets requests wait for the next one. | History, as a part of P4 |

## Where the manual promises less than the brief

- P1 needs three machines and etcd. `expunge up` runs on one.
- P2 and P3 after a rollback of every disk need an archive that the rollback did not include.
- During an outage of the archive, an erasure leaves every prediction by its deadline, but is not acknowledged.
- P4 does not hold after a restore, or in the cases that [Guarantees](../../docs/guarantees.md) lists.
- With a long lease, an erasure is enforced by its deadline, but may be acknowledged after it.
- A replaced cluster keeps serving while it cannot list its archive, or has no running controller.
- The 15 minutes start when the cluster first receives the request.
- An erasure does not reach source files, backups, exports, copies of the cluster or scores that were already returned.
