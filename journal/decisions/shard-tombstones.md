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

## On one machine

`experiments/wave_reads.py 5 4 256 500000`, alternately, three runs each. The figures are sums over a role's processes until the wave is retrained. The CPUs were shared, so wall times say nothing.

| | Before | After |
|---|---|---|
| 20 trainers: MB read; MB of private memory added; CPU-s | 998, 559, 493; 2,117, 2,011, 2,006; 9.6, 7.5, 7.8 | 27, 28, 25; 80, 96, 88; 3.4, 4.3, 3.8 |
| 5 ledgers: MB sent and written | 825, 360, 367 | 128, 129, 126 |
| 5 reducers: MB sent | 516, 522, 423 | 1.5, 1.1, 0.5 |

The first old run had the storm. Two new runs had twice the jobs, because the first jobs no longer wait, and ran before the last list had arrived. With 4,096 shards there was one job each, and every audit matched.

## On 48 machines

With only the reads changed, on hosts that took 30 to 40% of the CPU time, the wave took 17 s and caused no election. **The stage `ledger` still took 3.5 s**, so my guess above was wrong.

| Cause | Change |
|---|---|
| A ledger process spent 46% of its time in TLS handshakes, since 384 trainers dialed it at once and hedged to the other four. Session tickets are not the cost: 2.3 ms with and without. | Trainers ask through their agents, which keep a connection to each ledger. |
| The leader's node sent 68 MB for the ledgers, over a link of 45 to 110 MB/s. | A large entry is compressed once, in a thread, to 53%, and sent without a copy. A stored format without the zeros would also have halved the archive's upload, but an old release would misread it. |
| A write that takes over a second is repeated, whole. | The second round asks whether the node has the entry. |
| A ledger copied an entry from up to three peers while the leader was still sending it. | It waits 0.5 to 1 s, and looks again. |
| The leader read each entry back to verify the chain. | A ledger node verifies it, and returns the parent. |
| Three or four entries followed each other, each with a commit. | An entry takes 400,000 ids, which are as many bytes on the link as 200,000 were. |
| Each gateway that ingested pulled the whole wave down the tree at once: 68 MB out of each of twelve nodes, the leader's among them. | A gateway sends 4-byte prefixes of its batch's users, and gets their tombstones. Whole entries move 20 s later. |
| The ledger's scrub read a large entry twice a second for ever. | It reads 0.5 MB a second. |

On one machine the controllers then wrote 64 MB in place of 107. Having a ledger node forward the entry was not built: it shares the leader's link, and its disk would delay the other four.

## What still grows with the wave

- Each node receives it once, and writes a file of 50 MB.
- A trainer that audits reads it from its reducer, and keeps 32 MB. A job of another ensemble, and a worker's trainer after 20 s, index all of it, at 100 MB and 0.2 CPU-seconds.

## Under faults

The harness's waves are too small to reach these paths. So two campaigns ran on a copy with `MAX_SMALL_ENTRY_BYTES = 0`, in which every entry is large. Every promise held in both:
`--seed 11 --fault-count 30 --operator-fault-count 4 --worker-count 1`, and `--seed 13 --fault-count 14 --operator-fault-count 5 --node-count 5 --ensembles --kinds default agent recovery`.
`tests/system/test_large_entries.py` has the real threshold.
