# The independent check of agents, overlays, labels and neural models

A model that wrote none of the product checked the changes after 8225ec9d as they merged, against [the list of promises](promise-list.md) and the new ones below. It had four cores of a machine
whose load average was 20 to 175, so no time here is a measurement. Each row names its commit, and says nothing of a later one.

## New promises

| Promise | Check |
|---|---|
| No prediction fails because an agent is dead or paused. | Histories |
| Changed models and a whole sum give the same bits. A predictor that has promised a version answers from no older one. | Histories: every score is recomputed. |
| P2, P7 and P8 hold under steady erasures, and while segments are overlays. | Histories |
| Every ensemble keeps every field of a record, and an ensemble learns only those that it declares. | Histories; a restore and a rebuild; files |
| A transformer and a `TorchModel` forget exactly, and give a text one score in any batch. | Histories for the transformer; scenarios for both |
| The cluster needs its base's source only once, and repairs a damaged copy. | Scenarios |
| A drained node can be deleted at once. A dead member is replaced. An authority changes without a restart. | Scenarios |

## A second recorder

The fault harness reads the truth from canaries, which needs a sparse linear model, and has neither TLS nor retention. [`faults/replay`](../../faults/README.md#the-replayed-history) has one writer, so each voter was trained on a prefix of the
requests. Its checker finds that prefix by the voter's digest, and recomputes the served scores. It takes each erasure's sequence from the ledger, and shares the product's training function.

The checker was corrected three times. Its author made the corrections, and nobody else has reviewed them. No recording was repeated.

1. It reported P5 for two voters of seed 9101. It gave a shard one cutoff, but ingest applies a new one at once, while the shard still trains with the old. The manual says so.
2. It then reported one more. A correction that has expired still supersedes its record, which the manual also says. Removing exactly those originals gave the served digests.
3. It crashed on seed 9102, because it decoded over 10,000 records as one request.

It reported each of ten corruptions of seed 9101. That test ran before the second correction, and passed again on seed 9105 with the final checker.

## Histories

| Commit | Seed | Cluster | Faults | Acknowledged erasures | Result |
|---|---|---|---|---|---|
| 481ad219 | 9101 | TLS, S3, retention, `logistic` and `subword` | 6 | 230 | 306 voters and 2,258 predictions recomputed. No violation. |
| 9255e70a | 9102 | TLS, retention, 48 shards of `subword`, a plug-in with labels; 22 erasures a second offered | 14 | 1,209 | 1,267 and 2,215. No violation. |
| 56239914 | 9103 | TLS, S3, retention, a tiny transformer and `subword`, both with labels | 12, six of an agent | 183 | 277 and 994, of up to 60 versions of each ensemble. No violation. |
| 69aec101 | 9104 | TLS, retention, `subword` with labels; 20 erasures a second offered | 14, three of every node | 1,047 | 355 and 1,791. No violation. |
| e11bf21c | 9105 | As 9103 | 10, three of every node | 213 | 262 and 1,249. No violation. |
| 9255e70a | 9201 | The harness: shipped defaults, 4 nodes, corrections | 30 | 946 | Every promise held. |
| 56239914 | 9202 | Ensembles, a worker; the agent among the roles | 30 | 1,237 | **P4**, at the worker. |
| Four commits | 9203 | A worker; only `isolate_node` | 9 each | About 310 each | See below. |
| d9793e7f | 9204 | Rounds through the agent, forced by `MIN_BATCHED_PREDICTOR_COUNT = 2` | 24, 15 of agents | 242 | Every promise held. |
| cc69cd4e | 9205 | Overlays, about a fifth of the segment files; power losses, damage, old and full disks | 24 | 419 | Every promise held. |
| f9a1de93 | 9206 | Overlays, 5 nodes; two restores from the disks or a backup, a copy, a rollback | 16 | 606 | Every promise held. |
| 69aec101 | 9207 | Shipped defaults, 5 nodes in 3 zones; slow faults | 28 | 1,544 | **P4**, 46 predictions. The other promises held. |
| 4853f2fc | 9208 | Shipped defaults, corrections, padded records; the default kinds and `agent` | 22 | 455 | Every promise held. |
| 0910fc5a | 9209 | Shipped defaults, padded records; freezes, stalls and partitions | 14 | 428 | Every promise held. |

Each run of `faults/replay` also restarts every node in turn. Seed 9206, and the last run of 9203, also had the fix of the worker.

## Findings

| Finding | Outcome |
|---|---|
| **P2.** An original ignored [a claim that it could not read](../bugs/identity-unreadable-claim.md). | Fixed. |
| **P2.** The two followers of [a paused original](../bugs/identity-paused-original-serves.md) served erased users for 6 s if its leader stayed paused. Six other orders of resuming served nothing. | Fixed. That order and three others served nothing at 0910fc5a. |
| **P3, P5.** A frozen `nn.Embedding(max_norm=...)` gave one text two scores. A buffer that changes only on a long input carried one shard's records into another's weights. `check-model` passed both. An integer buffer trained, and predictions ignored it. | Fixed, and repeated with all 12 modules at 58e31302. |
| **A lost label.** `import` ignored a declared label's column beside the column `labels`, with exit status 0. `score` shifted its row numbers after an empty text. | Fixed, and repeated at 4853f2fc. |
| **P4.** A worker's predictor loaded no version while its first reducer was cut off from the other nodes. Seed 9203 failed in 3 rounds at 8225ec9d, 2 at 58e31302, and 1 after the first fix. | It passed after the second fix, under a third of the load. |
| **P4.** Stalls of over 0.5 s that came less than 3 s apart counted as one pause without an end. With unreadable claims, a controller that stalled for 0.7 s every 2 s stopped all predictions. Three refusals of seed 9207 name a pause too; its timeouts may be the machine's load alone. | Fixed: the stalled controller refuses nothing at 0910fc5a. **Seed 9207 was not repeated**, so its timeouts remain unexplained.
| [Late entries](../bugs/identity-late-entries-fork-the-archive.md) fork the archive. | Open. Nothing is lost. |

## Scenarios without a finding

- **The faster readers and kernels**, at 58e31302 against 8225ec9d: 12,000 generated erasure lists, 12,000 lists of ids at the gateway, and 180 training runs on awkward Unicode gave the same results and messages.
- **Labels**, at ce655e44: the other 30 or so awkward files, 14 request bodies, and a user's export and import in four formats.
- **Neural models**, at 56239914: after a purge, no checkpoint or model of a transformer or a `TorchModel` that had seen the user remained. A restore after the loss of every disk, without the base's source, gave the
  same digests, scores and records. So did a rebuild from the ensemble with one label. Two damaged copies of the base changed no score.
- **A base as the first ensemble's**, at d9793e7f: an emptied node joined with the source absent, and with it changed.
- **`drain`**, at f9a1de93 under ingest, with a kill of the drained node (twice), the leader or the successor. Every acknowledged record was in the final digests.
- **A change of the authority**, at 7417891c, with a torn file and a certificate without its key.
- **Automatic replacement**, at 7417891c: a frozen leader lost its seat, purges waited for its disk, and it served nothing stale when it resumed. In a second run the next leader was killed within the change.
  Its etcd then waited for the dead member, as assumption A6 says, and the run was ended there.

## Not covered

- More than five nodes, so no tree of more than one level, no second row of reducers, and no pacing of a fleet. Weights above 24 MiB. A GPU. A base from the hub.
- A `TorchModel` under faults, and weights of neural models or of several labels in the stores' buffers. The harness searches those only for `logistic` and `subword` with one label.
- Partitions and disk faults under TLS, thresholds, `replaced_volumes_are_destroyed` with a new volume, `/health/stoppable`, and the SDK's preference for near predictors.
- Overlays in seeds 9206, 9208 and 9209 are inferred from the padding. They were counted only in 9205.
- A long run of steady erasures. The clients' limit of 600 open erasures and the faults kept the rate below what was offered, and no history shows for how long the scheduler took it for steady.
