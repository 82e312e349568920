# One package for old formats, and a catalog that is always stored

## Problem

About 90 lines in 40 files of 0.7.0 mentioned an old release, although every upgrade stops all nodes. Some read stored data, some only let an
old program run, and nothing told them apart. The founding catalog was `None` in every message and absent from the control state, so each
process derived it from its own configuration.

## The formats of 0.8.0

| Format | Version | What 0.7.0 would do |
|---|---|---|
| Protocol | 8 | |
| Control state | 7 | Drop the pins from the catalog. |
| `specification.json` | 3 | Drop the cluster's id and bucket prefix, and use another archive. This refusal comes first, before any process starts. |
| `quorum.json` | 3 | Drop the incarnation. |
| Backup | 2 | Search the ledger archive under its old name, and miss the erasures since the backup. |
| Ledger archive | still 1 | Its files are unchanged. Whoever returns to 0.7.0 with a backup of 0.7.0 must still read the erasures that 0.8.0 has added to a continued archive. |

## Where old formats are read

| Option | Result |
|---|---|
| An offline `expunge migrate`, in a package that only `cli/` imports | The running code would have no reader. But an old backup or archive can appear years later in a restore, each node's upgrade gains a step, and the rewrite jobs, which already survive a failover, would be written again. Not built. |
| `migrations/` as one layer | Impossible: `training/` calls readers that import `training/`, and `storage/archive/` likewise. |
| `migrations/` in no layer, with a list of permitted importers | Chosen. The layer contracts follow indirect imports, so a reader still cannot lead its caller upwards. |

Deleted, because they only served programs of 0.1.0: the SDK's omission of `verbatim_ids` and `ensemble`, the backup of a leader that lists no
ensembles, the gateway's refusal of an old `expunge backup`, and the optional `DeadlineMiss.deadline_seconds`.

Three things looked like such code, and stay:

- A takeover outlasts the leases of predictors that a control state of format 1 or 2 has registered. No grantor knows them, so one that the
  operator has overlooked would answer after an acknowledgment. The planted bug `upgrade_without_wait` shows it.
- `CommitLog._last_legacy_key` reads a log that a release before 0.4.0 has written after a later one. That is stored data.
- `cluster/upgrade.py` and the default of `EnrollmentRequest.protocol_version` refuse old programs with a clear message.

## The catalog

The first leader now stores the catalog, and every version header, job, ingest attempt and sweep view has it. With one ensemble it has 231 bytes,
and costs 0.5 µs to encode and 4 µs to decode.

Storing it has a cost that I had not expected: the specification is now in two keys, the identity and the catalog. A restore may give an empty
cluster the specification of its backup, and writes the identity before the state. So a recovery replaces a stored catalog of revision 0 by that
of its configuration, and a leader refuses one that differs from its identity, which only an interrupted restore leaves.

## A status that only the metadata store had

A simulation seed failed with "only the metadata store has ErasureStatus". An erasure was admitted under the founding catalog, so its status
named no ensembles, and was copied to the ledger as acknowledged. An ensemble was created, and the next leader added the names while it loaded
the record. The ledger does not replace a record by another of the same state.

Names in every status would have removed the case, but also changed every receipt of a cluster with one ensemble, from format 1 to 3.
Instead a leader adds names only to a status that has no copy, or together with `retrained` if another ensemble has matched records, as after a restore.
That seed no longer reaches the case since the scheduler has changed, so `tests/control/test_ensembles.py` scripts both orders.

## The default ensemble

Beside its imports and its definition, `DEFAULT_ENSEMBLE_ID` was on 31 lines of the running code. They had four causes. Two are gone, and two are properties of the product.

### Removed

| Was | Now |
|---|---|
| A batch had the default ensemble's shards in a field of their own, in two messages, the encoder, the recovery and the control state, where they were in clear | One mapping of routes, sealed for every ensemble. Only `migrations/` reads the old field. The layout of format 7 is unchanged: that field is now always empty |
| The leader excused a submission from naming the default ensemble | It must name every ensemble |
| A predictor loaded the default ensemble's built-in model on its event loop, and any other in a thread | All in a thread, with the same retries and the same report of an error |
| A trainer loaded it at its start | With its first job, like any other. That runs the loaded kernels once, which took 10 ms |
| The predictor in three places, the leader in two and the backup's reader each interpreted a missing catalog | `migrations/old_catalogs.py`. A predictor's version always has a catalog |
| The restore's check for an id that releases through 0.5.0 had used twice | The same module |

### The ledger lists the shards of one layout

An entry has one shard index for each tombstone, in clear. `data/tombstones/listed_shards.py` states what follows for the ensemble with that layout, and 14 lines in 9 modules ask it.
**These are still branches.** They were given the name of their cause, and not removed, for these reasons:

| Option | Why not |
|---|---|
| No index in new entries, and sealed routes for all | A ledger node could no longer [select a shard's tombstones](wave-admission.md): each trainer would read a wave's 17 MB, of which a job needs 4 kB. After a rollback every erasure would fence every shard. Old entries are hash-chained and old results are signed into receipts, so both readers would stay as well |
| The indexes of every ensemble, in clear | Three layouts identify a sequential id among a billion, and the ledger is never purged. An ensemble that is created later is in no earlier entry, so the second path would stay |
| The indexes of the promoted ensemble | The right design for a cluster that has replaced its first ensemble, whose waves now read whole entries. But it makes the branch depend on the entry, and does not remove it. It needs a new format of entries. Not built |

All three were rejected by reasoning. For the same cause, `ErasureStatus.ensembles` is empty while the catalog has revision 0, as described above.

### The configuration declares the first ensemble

`[ensemble]` and `[model]` are part of the cluster's identity, and each process has them before it has reached a leader.

- A node checks the configuration's model at its start, unless that ensemble is deleted (`cluster/model_requirement.py`, `cluster/backup/restore_processes.py`).
- The gateway, the reducer, the predictor and the store of bases use `create_default_catalog` until they get the stored catalog, so a node can serve without a leader. A trainer starts that ensemble's plug-in before its first job.
- A catalog of revision 0 must equal the identity (`control/loading.py`, `recovery/evidence.py`, `recovery/shards.py`), and the stores save only the identity then (`services/store/catalog_copy.py`).
- Its id does not follow the clock (`cluster/backup/surviving_disks.py`), and `expunge status` prints no table of ensembles for it alone.

The identity could keep only the id types and the ledger's layout. Then a changed `[model]` would no longer be refused at a start, and a restore onto empty disks would need the catalog from the bucket. That changes
three stored formats and what an operator sees, so it was not built.
