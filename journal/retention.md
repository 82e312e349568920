# Retention

## Problem

Expiring one day of messages by erasure named every shard at its oldest slice: a worst-case wave, with a permanent tombstone for each
record. The options below were compared by reasoning, and only the chosen ones were built.

## Decisions

**One day for all ensembles.** If each rounded the cutoff to its own slices, ensembles would hold different records, and one that is
copied from another would differ from a new cluster. The cutoff is a slice boundary of the promoted ensemble, and the others apply the
same day by `created_at`. Either way a shard retrains from its first dated slice.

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
