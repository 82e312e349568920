# Tombstones that are verified when they are used

## The problems

Both left erased users in a served model while the cluster said `purged` and `healthy`.

- **A damaged cache.** A process verified each array of a mapped run once, on first use. The kernel may evict those pages and
  read them again, so 4 KiB of zeros in the Bloom filter later turned into "this user is not erased".
- **Another chain of the same length.** A follower compared only sequences. A node that stayed up through a restore kept its old
  entries, took the new chain's entries 1 to 30 as already applied, and signed receipts from them. The audit used the same index, and passed.

`tests/services/test_tombstone_follower.py` reproduces both: it overwrites each 512 bytes of a file that a follower has
already used, and it forks the chain under a running follower.

## Verifying a mapping

| Option | Outcome |
|---|---|
| Hash the lookup arrays again after each result | Cheap for a wave's 1 MB. But every ingest matches all runs: 33 ms of BLAKE3 for the 227 MB of ten years. Each of the eight callers would also have to remember the call. Not built. |
| Record the blocks that a job touched, and hash those | 290,000 random probes touch every block of a filter. Not built. |
| A private copy in each process | That is the 1.1 GB for each process that the files removed. |
| A checksum at the end of each row, verified by the read itself | Chosen. No caller changes, nothing can come between the check and the use, and runs in private memory are covered too. |

A binary search need not verify its probes. The table was sorted when it was written, so the two intact rows around the result
prove it. The checksum includes the row's index and a random salt; otherwise a block of zeros, or a block of another file,
would be valid. It is two multiplications for each word, and is no defence against an attacker who can write the file.

CPU time in ms, medians of three alternating runs on a machine at a load average of 17, with the range:

| | Verified once | Verified by each read |
|---|---|---|
| 290,000 lookups in a wave's 50,000 tombstones | 1.9 (1.8-2.8) | 2.6 (2.2-3.0) |
| A job's results | 0.1 (0.1-0.2) | 0.5 (0.4-0.6) |
| Building the wave's run, once in each process | 1.4 (1.3-2.4) | 3.3 (2.4-3.6) |
| 290,000 lookups in 10 million tombstones | 19 (17-24) | 30 (26-33) |

So a wave's job of 100 ms pays about 1 ms. A tombstone takes 101 bytes instead of 69. In exchange, a starting process
hashes nothing.

## A position is a digest

`load_index(head)` now returns an index that ends exactly at `head`. It used to return the newest one, "possibly with later
entries", which is what made a sequence look sufficient. The worker's follower did compare digests, and stopped its process at
a fork. The two are now one class, which walks back from `head` until it meets an entry that it has. The relay's page cache went
too: it asks its node's reducer, like every other process. Whatever comes out of that cache is hashed again by its reader.

A job's report names the head of the index that it used, and the leader fails the job unless it is the snapshot's.

## The audit's own path

An audit reads the entries from the ledger nodes, and matches with a plain sorted array: 151 ms for 290,000 records.

| Option | Outcome |
|---|---|
| Stream the whole ledger for each audit | No memory, but about 10 s for each million entries, for each of 1,024 shards a day. Not built. |
| Keep only the tombstones that the ledger lists for the shard | Wrong for every layout but the founding one. |
| Keep 20 bytes for each tombstone in a trainer that has audited, and read only the new entries | Chosen. It costs such a trainer 20 MB for each year of 3,000 erasures a day. |

## Version histories

The ledger kept, for each version, the shards that changed, by their index. With three layouts, the three indexes of one erasure
identified one user among 5,000 without any key. The ledger's database now seals every history that it is given, with
deterministic AES-SIV, so that the copies still agree. Sealing in the leader would have missed the histories that a restore copies
from an old backup. A database of format 1 is sealed when it is opened, and then rewritten with `VACUUM`, because its free pages
hold the histories that it had already dropped.
