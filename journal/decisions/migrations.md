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

## What remains special about the default ensemble

1. **Its shard indexes are in the ledger entries, in clear, and those of other ensembles are sealed routes.** Entries are hash-chained, so both
   readers must stay. New entries could have routes only, with ledger entry format 2. That would remove the branches on `DEFAULT_ENSEMBLE_ID` in
   `data/objects/batches.py`, `data/tombstones/index.py`, `control/state/shard_table.py`, `control/leader/admission.py`,
   `services/gateway/erasure_requests.py` and `services/store/batch_recovery.py`. But a recovery knows only the ledger's indexes, and
   without them fences every shard (`recovery/commit.py`), so the routes would first have to move into the entry.
2. **Its results are not sealed, and it reports tombstones without a match:** `control/erasure/tracker.py`, `privacy/receipts.py`,
   `services/gateway/receipt_issuer.py` and `training/shard_restore.py`. This follows from 1. `ErasureStatus.ensembles` is empty at revision 0.
3. **Its specification and model version are part of the cluster's identity,** so nodes inherit `omitted_keys` and restart after a wrong guess
   (`cluster/defaults.py`, `cluster/model_requirement.py`, `cluster/backup/restore_processes.py`). The identity should keep only the id types
   and the ledger's layout. The two rules above about revision 0 would then go, and the stores would save that catalog too (`catalog_copy.py`).
4. **Processes derive the founding catalog as a first value:** the gateway and the reducer until their first poll, the predictor for a header
   of an earlier release, and the trainer and the predictor to load the model before a job or a version needs it.
