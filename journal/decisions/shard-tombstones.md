# A job reads only its shard's tombstones

## Problem

At the [large profile](large-runs.md), a wave of 500,000 ids took 22.5 s, and the next one [stopped all five ledgers](../bugs/ledger-large-wave-overloads-reads.md).

The first explanation was that nothing shares a wave's entries. That was wrong: they came down a tree of the reducers. But each call in that tree had a timeout of 1 s, for 17 MB, three hops, and a caller at
nice 19. After it, each of 432 processes asked a ledger node, then another one every 0.25 s, and no abandoned read was cancelled. That is up to 36 GB from five event loops, on which the commits' watermarks waited too.
Audits never used the tree.

**Roofline.** A job needs 122 tombstones, or 4 kB. All 4,096 jobs need 17 MB together, and a call of 0.2 ms each. A gateway needs the whole wave to suppress records, so each node receives it once, but no job has to wait for that.

## Options

| Option | Verdict |
|---|---|
| One process of each node builds the index, and the trainers map it | It works for every layout. But the first job waits for three hops of 68 MB, the index and a file of 50 MB, on a disk that the ledger shares. It stays as the background task. |
| The leader sends the tombstones with the job | Its thread is the bottleneck, and a new leader would have to read them first. |
| The node's reducer selects a shard's part | The first job still waits for the tree. |
| **A ledger node selects it** | Chosen. One call, and nothing that grows with the number of nodes or slots. |

A job's snapshot names the last large entry. A trainer that has it works as before, so an ordinary day adds no call to the ledger.

[The index](tombstone-runs.md) had stopped selecting by shard index, because those are the default ensemble's. So only that ensemble's train and rewrite jobs do it. The leader already fences and retrains by the same indexes, so nothing new is trusted.
A part cannot be verified by the chain's digests. The ledger node verifies the entries, and returns the head at which the trainer's own runs must end. An audit still matches all tombstones, and would find a wrong index.

## Whole entries

- A slow cache sends only the reads of small entries to the ledger. For a large one the caller waits, unless the reducer answers no ping.
- A ledger node sends large entries one at a time, at 200 MB/s, and cancels abandoned reads. The hedge for those is 2 s.
- Audits read through the tree. They verify each entry by its digest, so the cache cannot change their result.
- The processes of a starting node leave the missing entries to one of them, whatever their number.

## The append

The stage `ledger` took 2.7 s at `large`, mostly, I assume, behind those reads: the gateways and the ingest jobs asked for the first entry while the second was written. The write itself had waste too. One entry of 200,000 ids, 6.8 MB, three times each:

| | Written, MB | CPU, ms |
|---|---|---|
| Before | 18.7 | 92, 75, 81 |
| An upsert in place of `INSERT ... SELECT ... ORDER BY`, which went through a temporary file, and the checkpoint 10 s later | 6.9 | 28, 25, 19 |

With the leader's encoding and five TLS writes, 70 ms, and 55 ms on a disk of 125 MiB/s, an entry should take about 0.2 s, and a wave's mean wait 0.35 s. Half of an entry is the zeros of whole-user tombstones.
Leaving them out would halve the rest, and needs a new entry format. Not built.
