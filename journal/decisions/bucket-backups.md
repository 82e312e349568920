# Incremental backups in a bucket

Backups were full, and went to a directory: two that were taken seconds apart had 456 and 450 MB. Nothing deleted them, although erased users stay in a backup until it is deleted.

## What an increment can be

The first idea was the usual one: store each segment under its digest, and collect the unreferenced ones. A measurement ended it. With 1.2 million generated records of 360,000 users in 8 shards, two directory
backups were compared part by part. One "day" erases 0.33% of the users at random, which is 300,000 of 90 million, and adds 0.2% of the records.

| Change since the base | Whole archives, zstd | Changed segments, zstd | Byte differences, zstd |
|---|---|---|---|
| None | 106 MB | 0 | 0 |
| 3 users erased | 106 MB | 3.8 MB | 0.8 MB |
| 0.2% of the records added | 106 MB | 10 MB | 3.4 MB |
| One day | 106 MB | **106 MB** | 21 MB |

A day of erasures touches every segment, so deduplicated segments would have been a full backup under another name.

| Option | Verdict |
|---|---|
| Objects by digest | No gain at the target's rate of erasures. Also, once the older backup is deleted, the objects' dates show which shards an erasure changed, which [identifies users](../bugs/backup-identifies-purged-users.md). |
| Small content-defined chunks in packs | Not measured. Erased records are spread over all packs, so each deletion of a backup would have to rewrite all of them. |
| New records only, and the ledger | The smallest. But no record says when it arrived, and a restore would have to merge a chain of sources under the rules for revisions, retention and results. |
| Each backup as a difference from the previous one | A day costs 21 MB either way, and a restore would need every link. |
| **Each backup as a difference from the last full one** | Chosen. It reuses the kernel that patches purged segments, knows nothing of the archives' content, and restores from two objects. |

Most of the 21 MB is presumably the compressed id columns and packed integers, which change whole with one record; it was not broken down. That part does not grow: the seventh day costs 29 MB.

## Erased users

An object has only bytes of its own backup's archives, so it has nothing that was erased before that backup, as today. An increment keeps its full backup alive, though, and with it every user who was erased since. So
backups are deleted by chain, by the age of the full one, and a new chain starts at half of that age. That gives the same bound as deleting each directory at `--keep-days`, and costs restore points: between half and all of
that time is covered. `--keep-days` has no default, since only the operator knows the promise. A difference shows what changed since its full backup, but so do two directories, and it never outlives that backup.

A failed run deletes nothing, because the alternative loses the last backup exactly when the cluster is in trouble. `delete-backups` is for the operator who decides otherwise.

## No lock, and no staging directory

Each run writes below a new id, and only age deletes, so two runs need no lock, which S3 services without conditional writes could not give. The price is that a killed run's objects stay until its chain expires.
A piece is one PUT of at most 64 MiB: an unfinished multipart upload would keep records that no listing shows.

Staging a directory and uploading it would have needed a disk of the backup's size, and a killed command would have left records there that nothing expires. Archives pass through unnamed temporary files instead, and the final checks read the bucket itself.

## Measured

The same data through `expunge backup --bucket` and Garage on loopback, one run on six shared cores. The manual has the sizes. The days cost 20.8, 22.3, 23.6, 25.5, 26.4, 27.4 and 29.2 MB. The command took 5.7 s (3.0 CPU-seconds) for the full backup, 6.1 to 7.4 s (3.8 to 4.6)
for a day's increment, and 3.3 to 3.5 s (0.8 to 0.9) for a directory. The last increment restored all 1,173,438 records, with 8 of 8 shards voting.

## Limits

- A piece is compared only with the piece at the same offset of the full backup. In an archive of several pieces, bytes that move across a boundary are stored again. The profiles' shards have 30 to 40 MB, but a large ledger has many pieces.
- The cluster does the work of a full backup each time, and a restore reads each shard from the bucket twice: once to verify it before anything changes.
