# A wave of 500,000 accounts on 48 machines overloads the ledger, and the leader steps down

Status: fixed. The run was stopped before the checks of the second wave, so it shows neither a failed prediction nor a loss, and excludes neither.

## Found by

The [second run of the large profile](../decisions/large-runs.md).

## How it showed

In the first wave, shards waited 6.9 s for a slot on average, although their jobs were short, and a single erasure's ledger stage took a second. Two seconds into the second wave, all five ledgers stopped answering within
their timeouts. The leader stepped down, and the cluster had no working leader for 29 s.

## Cause

Inferred from the code and from one counter, not from a profile of that moment. Each trainer and gateway reads recent entries from the ledger by itself, because `TombstoneFollower` shares them through the node's files only beyond
16,384 *entries*, or 10 to 20 s later. A wave of 500,000 ids is a few entries of 16 MB in all. So 432 processes ask five ledgers for 7 GB at once, and repeat what times out. The busiest node sent 5.8 GB between the first wave's start and its purge.
`fleet` did not show it, since its stand-ins train nothing and read no tombstones.

That explanation missed the tree of reducers, through which the entries did travel. Its timeout of 1 s sent all processes to the ledgers, where their hedges multiplied the reads by five.

## Fix

[A job reads only its shard's tombstones](../decisions/shard-tombstones.md), and a slow tree no longer sends large reads to the ledgers.

## Tests

- `tests/services/test_tombstone_follower.py::test_jobs_read_only_their_shards_of_a_wave_and_the_node_reads_it_once`
- `tests/services/test_node_ledger.py::test_slow_cache_sends_only_the_reads_of_small_entries_to_the_ledger`
- `tests/services/test_node_ledger.py::test_queued_reads_of_large_entries_delay_no_write_and_no_read_of_a_shard`
