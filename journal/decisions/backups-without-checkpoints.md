# A backup has no checkpoints

## Problem

A backup is read without the secrets, so nothing in it may show which shards a purged user's erasure has retrained. The checkpoints showed it
twice: [by their encoding](../bugs/backup-checkpoints-identify-purged-user.md), and [by which of them existed](../bugs/backup-lost-checkpoints-identify-purged-user.md).
The first fix decoded and encoded every one again, for which the gateway had to import the plug-in.

## Options

| Option | Result |
|---|---|
| Train the missing checkpoints during the backup | Tried earlier. A plug-in's error failed the backup, and the training outlasts the pin. |
| Keep only the durable checkpoints of slow slices | Whether a slice is slow is measured in each job, so it depends on the shard's history too. |
| An option that includes them | It keeps the code and the leak. |
| Leave them out | Chosen. |

A restore still uses the checkpoints of the disks and of earlier backups. The format is unchanged: the manifests list none.

## Cost

The model `network` with `min_slice_seconds = 1`, four shards of 12 slices, one node with four slots on busy CPUs. The backup was restored onto
empty disks, and each erasure was timed until `retrained`. Three runs alternately, in seconds:

| | With checkpoints | Without |
|---|---|---|
| First erasure after the start, in the last slice | 4.9, 5.0, 4.9 | 14.7, 12.9, 13.4 |
| The next one in that shard and slice | 1.4, 1.6, 1.2 | 1.1, 1.1, 1.2 |
| Another shard's first, in slice 7 of 12 | 6.8, 6.5, 6.6 | 12.1, 12.4, 12.6 |
| Another shard's first, in the oldest slice | 14.3, 12.5, 12.2 | 13.9, 12.3, 12.1 |
| Size of the backup | 10.9 MB | 8.8 MB |

So each shard pays one full retrain, which the guarantees already assume to fit into the deadline (A7). A first job for new records pays it too, while
the backup's model votes. A shard that an erasure since the backup has dropped returns that much later. Rebuilding the checkpoints in the
background after a restore would hide most of this, and was not built: the flag `lacks_checkpoints` is not stored.
