# The replicated object store: sweeping and repair

## Problem

A store that confirms a sweep round promises that the round's garbage is off its disk and cannot come back (P8), while
writes, cache fills and repairs run concurrently. It must never delete a referenced object (P7). A round comes twice a
second, over as many as 1,024 shards and 80,000 files.

## Decisions

These follow from the invariants; the alternatives were not built.

- **One admission check for every write.** Client writes, cache fills and repairs all pass `ObjectDirectory.write`, which
  checks the current view and registers the operation without an `await` in between. A sweep applies the view first, then
  waits only for the operations in progress whose key is not known to be live. A lock around the whole sweep would stall
  writes twice a second; waiting for all writes would make a purge wait for a 100 MB batch.
- **A key enters the index before its write starts.** Otherwise a write that fails after its rename leaves a file that no
  sweep knows about.
- **A failed read never deletes a copy.** The reader's digest may be the wrong one. The copy is only marked invalid, and
  repair verifies it against the view's reference and renames a good copy over it.
- **A manifest is read only when needed**: by the sweep if the group has a file of a closed attempt that the view does not
  name, and by repair if the node owns the group or holds files of it. A cached model alone never delays a sweep.
- **An incomplete first sweep opens the store, though it confirms nothing.** If all nodes restart and each lacks a manifest
  that another has, waiting for a complete sweep is a deadlock; one lost manifest would also stop every other shard.
- **Surplus copies are dropped only on the word of nodes that rank higher**, after they have verified and fsynced. The rank
  order does not depend on membership, so two nodes that disagree about it cannot each rely on the other.
- **A key is reported lost only if a view requested after the loss still references it.** A peer that has applied a newer
  view answers "no copy" for an object that it has rightly swept.
- **Checkpoints pass through the store process** although they stay on the node, because a file that a trainer created could
  appear after the sweep that confirmed its purge. The table shows that this costs little. That was wrong for a wave: the
  store now reserves empty files, which the trainer fills (`wave-recovery-speed.md`).

## Measurements

`python journal/experiments/store_load.py wave` and `files`: three store processes and 16 clients on one shared 32-core
virtual machine with one ext4 disk, at a load average of 9 to 62 from other work. Durable writes make three copies on
that one disk.

| Work | Last run | Range over all runs and versions |
|---|---|---|
| Read 5,000 x 600 KB from the page cache, verified | 0.27 s | 0.23 to 0.63 s |
| Write 4,600 x 500 KB, recomputable | 1.96 s | 1.96 to 4.93 s |
| Write 1,250 x 600 KB, durable | 2.68 s | 2.52 to 4.25 s |
| Write 12 x 100 MB, durable | 3.13 s | 2.98 to 6.28 s |
| Sweep those 8,350 small files, until all three confirm | 0.55 s | 0.47 to 0.83 s |

The stores spent 8 to 13 s of CPU on the 4,600 checkpoints, which looked like the cost of the socket and of Python. It is
the kernel's: one process that writes the same files with 24 threads and no socket took 4.8 s, with 10.9 s of system time.

With 1,024 shards and 81,920 files on each node (one run, 32 threads with fsync), the first sweep, which reads every
manifest, took 0.92 s. A later round with one changed shard took 47 to 82 ms, and a store's resident memory was 70 MiB.
Writing those 1 KB files took 104 s, or 790 a second on each node: each needs an fsync of the file and of its directory.
Sharing the directory's fsync among concurrent writes is untried.

A small call between two coroutines of one process takes 43 us on uvloop and 61 us on asyncio's own loop.
