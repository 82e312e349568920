# Checkpoints and models in memory first

## Problem

A wave that erases 15 MB of text wrote 12 GB on each of 16 nodes. Most of it was checkpoints, which trainers appended to new
files. That cost twice: the kernel flushed them at once, which stalled every fsync ([the I/O scheduler](io-scheduler.md)), and each
page of the page cache was new. On the test machines, copying 1 MiB takes 5.0 ms into new pages, 4.4 ms into new huge pages, and
0.04 ms into used ones. On an ordinary day, every job also wrote a model and a checkpoint that the next job replaced within seconds.

## Where a checkpoint waits

| Option | Copies | Why not |
|---|---|---|
| In the trainer's own memory | 0 | The shard's next job usually runs in another trainer, and trainers do not sweep. |
| Overwriting the cached pages of old files | 1 | They become dirty, and the kernel chooses when to flush them. |
| Files in `/dev/shm` | 1 | A container has 64 MB there, and a killed node would leave them behind. |
| One arena that trainers write directly | 1 | A frozen trainer of a closed attempt can write into blocks that were given to another job. That needs a protocol of ownership and reclamation. |
| Sent to the store like any object | 4, and TLS | 1 GB a wave through the store's one event loop. It remains the path of workers, of small packs and of other systems than Linux. |
| **The trainer fills a reused memory file, and the store copies it into its own reused blocks** | 2 | Chosen |

None of the others was built. The second copy takes 0.13 ms for each MiB, in a thread of the store, and buys simple ownership: the store
alone keeps objects, so the sweep, the refusal of late writes and the index work as they do for files. The manifest's format is unchanged.

**The job still hashes its blocks.** That takes 0.19 ms for each MiB, or about 3 ms of a job. Hashing later would need a
self-verifying file format, and would leave the bytes unverified between the trainer and the flush. With the digest in the manifest, a
reader needs no lock against the reuse of a block.

## Rules

- The pool is an eighth of the node's memory. A store touches 1.5 times the size of its checkpoints in advance, so that the first
  wave after an import or a restart finds used pages too.
- An object is written after 20 s, at once if the pool is three quarters full, and when the store stops. New records replace a
  shard's model and last checkpoint within 10 s, so those are never written on an ordinary day.
- A sweep cancels a flush at its next step, and clears the blocks. A trainer clears its buffer once the store has answered, and
  discards it if the store has not, because a late copy could put the next job's bytes under the old key.
- With a full pool, an erasure's job drops its packs, and any other job waits for the disk.
