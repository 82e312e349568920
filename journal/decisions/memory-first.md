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
alone keeps objects, so the sweep, the refusal of late writes and the index work as they do for files.

**The job still hashes its blocks.** With XXH3 that takes 0.02 ms for each MiB, or 1 ms of a job. Hashing later would need a
self-verifying file format, and would leave the bytes unverified between the trainer and the flush. With the digest in the manifest, a
reader needs no lock against the reuse of a block.

## Rules

- The pool is an eighth of the node's memory. A store touches 1.5 times the size of its checkpoints in advance, so that the first
  wave after an import or a restart finds used pages too.
- An object is written after 20 s, at once if the pool is three quarters full, and when the store stops. New records replace a
  shard's model and last checkpoint within 10 s, so those are never written on an ordinary day. A crash then lost every model, so
  [a model now waits only 2 s](../bugs/serving-cold-start-takes-a-minute.md).
- A sweep cancels a flush at its next step, and clears the blocks. A trainer clears its buffer once the store has answered, and
  discards it if the store has not, because a late copy could put the next job's bytes under the old key.
- The trainer first left an unanswered or refused buffer to the garbage collector. The traceback of the refusal was in a reference cycle,
  so a dropped pack stayed in the trainer's memory, also past a purge, exactly when memory was short. A job now closes its buffers when
  it ends or is cancelled, even if its thread is still in a slice.
- With a full pool, a job drops its packs. Once no wave or purge is running, the leader retrains such shards from nothing, one at a
  time, and only that job waits for the disk. I first let every job without an erasure wait. That was withdrawn unmeasured: after a wave,
  each job on new records would have held its shard while it queued behind the purge.
- Version 1 of `subword` has 4 GB of checkpoints on a node with 32 GB, and some nodes dropped packs. Version 2 has 2.4 GB.

## Models

A fused model whose last checkpoint is not worth replicating goes to two memories: the trainer's node, and the first other owner. The
reducer that sums a shard is on its first owner, so it always finds a copy on its own node. Repair adds the third copy only after the
write delay. If both copies are lost, the shard is retrained (`tests/system/test_buffered_models.py`).

## The ordinary day: differences, or less often

5,000 new records a second change every shard between any two jobs, so the cost is the number of jobs times their fixed cost.

| For one node of six, capped, with TLS | Jobs a second | Written, MB/s | Sent, MB/s |
|---|---|---|---|
| f3ac7f7, on 16 machines without TLS | 20 | 125 | 100 |
| Models and checkpoints in memory, version 2, a job every 8 s, the rule below | 8 | 4.9 | 9.5 |

Publishing less often met both targets, so sparse differences of models were not built. They would save about 2 MB/s of the link, and
would need bases, a rule for tainted ones, and a rewrite before each purge. The changes in the second row were not measured one by one.

What remains on the disk is the delta segment, which each job writes whole. With a base of B rows and a new rows in each job, merging
after n jobs costs B/n + an/2 rows for each, which is least when the delta has sqrt(2aB) rows. That is about 850 rows for a slice of 9,000,
where the old rule waited for 2,250.

## Testing that a purge covers the buffers

A search of the disks no longer sees most checkpoints and models, so it would pass with a sweep that forgot the buffers. The tests read
a store's pool through `/proc/PID/mem`, and a trainer's memory files through `/proc/PID/fd` (`faults/memory_search.py`). The kernel merges an
anonymous mapping with its neighbors, so the pool has `MADV_DONTDUMP`, which keeps it apart. The rest of a process's memory is not
searched: nothing clears the copies that a read or a message leaves in the heap.

| Clearing removed | Found by |
|---|---|
| In the store | The model's bytes. The checkpoint's bytes were gone in that run, presumably because a later job had reused the block. The fault harness found it in one run of two. |
| In the trainer | The check that an idle trainer's buffers hold only zeros. The user's own bytes were gone here too. |

So a search can miss a block that was freed without being cleared, because the next object overwrites it. The harness's planted bug,
`unswept_buffers`, therefore neither clears nor frees its blocks, and the stores' own tests check that every free block is zero.

The write delay also exposed a false alarm. Repair reported a model's third copy as missing in the pass before it pulled it, so a quiet
cluster had missing copies 20 s after a job. A model now counts as missing only after twice the delay.
