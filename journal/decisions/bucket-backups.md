# Incremental backups in a bucket

Backups were full, and went to a directory: two that were taken seconds apart had 456 and 450 MB. Nothing deleted them, although erased users stay in a backup until it is deleted.

## What an increment can be

The first idea was the usual one: store each segment under its digest, and collect the unreferenced ones. A measurement ended it. With 1.2 million generated records of 360,000 users in 8 shards, two directory
backups were compared part by part. Segments were still Parquet files then. One "day" erases 0.33% of the users at random, which is 300,000 of 90 million, and adds 0.2% of the records.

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
| Each backup as a difference from the previous one | Somewhat smaller, but a restore would need every link, and one damaged object would cost all later backups. |
| **Each backup as a difference from the last full one** | Chosen. It knows nothing of the archives' content, and restores from two objects. |

The first version reused the kernel that patched purged Parquet segments, and a day cost 21 MB of 103. Then segments [became rows](purge-in-place.md), and the same day cost **75 MB of 125**, with every test passing. A row
holds the number of its user within the segment, so one removed user changes a byte in most rows, and the kernel, made for runs of 96 bytes or more with an anchor every 128, lost its place at each. It now first tries the
previous run's distance, accepts 16 bytes, and has an anchor every 32. The list of runs, now about one for each row, is stored as differences in byte planes, and takes 1.7 MB of the seventh day's 11. A test bounds the size of an increment
after erasures in every segment. Storing the XOR with the base, as bsdiff does, would be as small, but would put information about erased records into a later backup.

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

The same data through `expunge backup --bucket` and Garage on loopback, one run on six shared cores. The manual has the sizes. The days cost 5.3, 5.9, 6.7, 8.3, 8.7, 9.0 and 10.9 MB, with the models. The command took 4.6 CPU-seconds for the full backup, 4.4 to 5.9
for a day's increment, and 1.0 to 1.3 for a directory. The machine was too loaded for wall times. The last increment restored all 1,173,438 records, with 8 of 8 shards voting.

## Limits

- A piece is compared only with the piece at the same offset of the full backup. In an archive of several pieces, bytes that move across a boundary are stored again. The profiles' shards have 30 to 40 MB, but a large ledger has many pieces.
- The cluster does the work of a full backup each time, and a restore reads each shard from the bucket twice: once to verify it before anything changes.
