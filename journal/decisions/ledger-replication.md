# The ledger: replication, and keeping it out of the way of object I/O

## Problem

An erasure is acknowledged only after its entry and its mark are on two of three nodes (I4), so two ledger writes lie on
the path of every lone erasure. The ledger belongs to the store, which also takes gigabytes of checkpoints during
a wave. A node may return with an old, empty or corrupt database.

## Replication without consensus

Every record is an item `(key, rank, checksum, value)`, and the higher `(rank, checksum)` wins. Entries are keyed by
sequence and digest, so they never conflict; the mark's rank is its commit number; a finished erasure's rank is its
state. One merge rule therefore serves writes, majority reads and anti-entropy.

Anti-entropy pulls the headers of the rows that a peer inserted after a cursor, then the values that are missing. These
options were reasoned about, not measured:

| Cursor | Verdict |
|---|---|
| Row id and a database id | Wrong. An old copy of the file has the same id and reuses row ids, so peers skip its new rows. |
| Row id and a process id | Right, but every restart lists the whole ledger again, and the ledger only grows. |
| Row id and a session id, with a table of sessions | Chosen. A cursor is valid up to the first row of any later session, and an unknown session starts from 0. |

A row that fails its checksum is deleted alone, and a file that SQLite finds corrupt is moved aside. Either way the node
then counts as empty, and answers only after it has merged both peers. Discarding the whole file for one bad row could
lose everything if each node had a different bad row. A single node has no peer, so it stops and keeps its file.

At first an initialized node needed only one peer, so that a restart during an outage would not stop the cluster. But an
old disk, with the second node down and the third lagging, then [hid acknowledged erasures](fault-harness-findings.md).
Now one peer is enough only for a process that restarts under a supervisor with which the ledger has already caught up
(a file holds that supervisor's random id), or with `--trust-disk`.

## Latency under object load

`python journal/experiments/store_load.py wave`: three store processes and 16 clients on one shared 32-core virtual
machine with one ext4 disk. Other work kept the load average between 9 and 62, and each cell is one run, so compare
each figure with the one in parentheses: a plain 12 KB write and fdatasync at the same time. Median append, in ms:

| Where the ledger runs | Idle | 1,250 x 600 KB durable | 4,600 x 500 KB recomputable |
|---|---|---|---|
| The object loop, SQLite in a thread; first run | 3.2 | 67.9 | 20.7 |
| The same, second run | 7.4 (3.6) | 110.6 (4.3) | 45.2 (3.7) |
| Own thread, loop and port, SQLite inline; first run | 2.9 (1.6) | 21.1 (4.1) | 6.7 (1.8) |
| The same, second run | 3.2 (2.7) | 25.5 (5.3) | 10.1 (3.0) |
| Own process | 3.3 (2.9) | 6.5 (5.5) | 2.8 (2.5) |
| **Own thread, and 4 threads in each object pool** | 2.6 (1.6) | 5.3 (3.0) | 4.6 (1.7) |

Two guesses were wrong.

- That a separate connection and a separate SQLite thread would be enough. A call that touches no disk took 13 to 18 ms
  on the object loop: the wait was for the loop and the GIL.
- That the delay was ext4's journal, and that a preallocated write-ahead log would cure it. Appending and overwriting in
  place cost nearly the same (4.3 and 2.8 ms) while the ledger took 110 ms.

The thread count by itself, with the ledger in its own thread, two alternating runs each (400 x 600 KB durable):

| Threads with fsync, without | Median append, ms | Duration, s |
|---|---|---|
| 32, 8 | 19.4, 15.3 | 0.74, 0.79 |
| 8, 4 | 7.7, 11.7 | 0.78, 2.28 |
| 4, 2 | 4.4, 5.2 | 0.76, 1.62 |

The disk stalled for up to 300 ms during the 2.28 s run, and the 1.62 s run is unexplained. The full-size run showed no loss:
2.7 s against 2.5 to 4.2 s before. A disk with a much slower fsync may need more threads.

## Decision

At first the ledger got its own thread, event loop and port in the store process. An own process looked only 1 to 3 ms
better, for one more process to supervise on three nodes, with about 30 MB each.

**That was wrong for a stream of single requests.** The table measures one append at a time. In a wave, the ledger also
answers lookups and trainers' reads of many small entries, and SQLite releases the GIL for every row. An append then
took 145 ms, and 1 to 3 ms of fsync were beside the point. [Admission](erasure-admission.md#the-cause) has the comparison.
The ledger is now the node's second store process.

| Design | Verdict |
|---|---|
| A child of the store process | It would live and die with the store, but `cluster.json` would not list it, and freezing the listed processes would miss it. |
| A new role | The roles are part of the public interface, and `--roles store` must keep starting everything that holds a disk. |
| **A second supervised process of the role `store`** | Chosen. |

One coupling had to be replaced. The store used to stop its ledger when its disk was removed from the cluster, so nothing
had the database open when an operator emptied the directory. The ledger now confirms no write to a file that was deleted
or replaced, and exits, so that its next process catches up from both peers. Until then, a removed node's ledger still
answers. That is safe: it holds keyed hashes only, and losing it later is the loss of one machine.

Still open: an append costs about 1 ms more than the fdatasync when idle. While 50,000 finished erasures are archived
(7 to 10 s), appends wait behind pages of 128 and take 16 ms. During an import the disk itself stalls for 300 to 500 ms.
