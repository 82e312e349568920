# Tombstones in mapped runs, and a ledger that is ten years old

## The problem

Every gateway and trainer read the whole ledger into a private hash table, inside its first request. At 5 million tombstones
that took 5.5 to 10.7 s and 1.1 GB in each process. An empty ledger node took 72 s to merge 229,000 erasures. Jobs also selected
tombstones by the shard indexes in the ledger, so under a second shard layout they would have erased nothing.

## The index

| Option | Outcome |
|---|---|
| One shared, mutable hash table | Needs a single writer and crash recovery, and cannot be verified by a digest. Not built. |
| Ask the ledger for each lookup | 290,000 lookups for each job. Not built. |
| Immutable sorted runs with Bloom filters | Chosen. Any process may write one, so the lock only saves repeated work. |

Runs are chained by the digests of their entries, so the files of another history are never used. Each array is verified on its
first use, since a flipped bit in a filter would let an erased user back in. A merge stops at 2 million tombstones, which bounds
its memory and leaves ten years in six runs.

## The cost of a lookup

I expected 7 ms for a job's 290,000 records. All figures are from a machine at a load average of 35 to 50.

| Lookup | ms |
|---|---|
| 82,000 tombstones in one run | 1.7-3.3 |
| 10 million in six runs | 79-92 |
| Eight synthetic runs of 10 million keys, the same kernel | 56-76 |
| The same, with the filter words gathered in a loop of their own | 28-32 |
| Only the newest two of them, with 100,000 keys | 3.6-4.1 |

Every probe of a large filter misses the cache, and the first loop was too long for many misses to overlap. That still left too
much for a wave, so a train job skips the runs that its manifest has already applied. It cannot skip them for new records, or for
a slice that still holds erased records, as in a second wave before the first one's rewrites. Rewrites, copies and exports always
match every run.

A job now reads its segments' user filters after any erasure, where it used to do so only after one of its own shard.

## The ledger

An empty node now copies a peer's SQLite file while that peer's checkpoints are suspended. The copy keeps the peer's sessions, so
the cursors of all three nodes stay valid for it, and nobody lists the old items again. A single damaged row still makes its node
list every item of both peers. `report` already read only its period, and is unchanged.

## Measurements

`python benchmarks/old_cluster.py`, three restarts each, on the same busy machine. It has no ledger archive, and only the last
year has records of finished erasures.

| | `--days 30` | Ten years |
|---|---|---|
| Entries | 82,140 | 10,001,914 |
| Start until a prediction, s | 11.3-13.7 | 8.3-9.5 |
| First ingest, ms | 47-54 | 34-40 |
| First erasure until `retrained`, ms | 103-108 | 69-77 |
| A month's report, s | 1.5-2.0 | 1.1-1.4 |
| Private memory of a gateway; a trainer, MB | 110; 109 | 110; 109-112 |
| Rebuild of an empty ledger, s | | 24.7 |
| Start without tombstone files, s | | 211 |

The old cluster is faster only because the machine's load differed. The last row is paid once by a new node, and by each node
at the upgrade. Its predictors serve meanwhile, and its trainers take no job.

No single step dominates those 21 µs for each entry. Timed alone on 100,000 entries, the ledger node's checksum takes 3.1 µs,
verifying the chain 4.7 µs, decoding 1.8 µs and building the run 2.2 µs. SQLite, the calls and the merges were not timed. A reused
decoder saves 0.4 µs. Copying a peer's files would help a new node, but not an upgrade, and a run cannot be verified against the
chain without its entries. Neither was built.
