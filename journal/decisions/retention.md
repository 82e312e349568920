# Retention

## Problem

Expiring one day of messages by erasure named every shard at its oldest slice: a worst-case wave, with a permanent tombstone for each
record. The options below were compared by reasoning, and only the chosen ones were built.

## Decisions

**One day for all ensembles.** If each rounded the cutoff to its own slices, ensembles would hold different records, and one that is
copied from another would differ from a new cluster. The cutoff is a multiple of one step, and every ensemble applies that
day by `created_at`. Either way a shard retrains from its first dated slice.

**The step is accepted with the limit.** It first was the promoted ensemble's `slice_days`. Promoting 1-day slices then expired up to 29
days of records without a confirmation, and promoting 90-day slices kept records for up to 90 days beyond the limit. A constant step of one
day would retrain every shard from nothing daily. The founding `slice_days` needs no state, but would move the cutoff at the upgrade of a
cluster that has promoted another ensemble. So the step is stored with the accepted limit, and changes only with a confirmation.

**A correction without a date.** The manual's example has none. Under retention it never expired, and it brought an expired record back.

| Option | Why not |
|---|---|
| Inherit the date in the train job | An expired record of revision 0 leaves no trace, so its correction would still return. A marker for every expired record costs 41 bytes each, for ever. |
| Refuse every undated correction under retention | It breaks the manual's example, and an undated record could not be corrected without inventing a date. |
| Tell an absent `created_at` from a null one | Many serializers write null for an unset field, and a CSV cell has no such difference. |
| The gateway reads the stored record's date, and refuses if there is none (chosen) | It reads the user's segments, and an undated correction must arrive after its original. Clusters without retention do not do it. |

The stored record has the inherited date, so the weights remain a function of the stored records. An unset date such as `0001-01-01` is
refused instead of read as no date: as no date, a record that had expired for that date would return when it is sent again.

**One ledger entry, and a committed cutoff for each shard.** Tying the cutoff to the erasure sequence needs no shard state, but the next
ingest or erasure would then retrain every shard from nothing at once. The entry makes the cutoff permanent, and the leader passes it
to a few shards at a time. A shard keeps its new cutoff when an erasure restarts the job, because the checkpoints that the job has
committed belong to the new chain.

**Pause instead of a rate limit.** One slice for each interval would still empty a cluster under a wrong clock, only later, and its
first step would remove young records. The leader stores the last accepted setting and day, and does not advance after a lower setting
or a step of more than 3 days. The pause is a notice, because a degraded health would block the rolling restart that introduces the setting.

**A cluster without records writes no cutoff.** It may have been founded only to receive a backup, and the merge of the ledgers would
apply an unconfirmed setting to that backup. The first version still carried that cluster's acceptance through the restore.

**A backup or a restore drops a model that has learned an expired record.** Its records are gone, so it could not be audited. Such a
shard does not vote until it is retrained.
