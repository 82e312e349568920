# A wave of 500,000 accounts on 48 machines overloads the ledger, and the leader steps down

Status: open. The run was stopped before the checks of the second wave, so it shows neither a failed prediction nor a loss, and excludes neither.

## Found by

The [second run of the large profile](../decisions/large-runs.md).

## How it showed

In the first wave, shards waited 6.9 s for a slot on average, although their jobs were short, and a single erasure's ledger stage took a second. Two seconds into the second wave, all five ledgers stopped answering within
their timeouts. The leader stepped down, and the cluster had no working leader for 29 s.

## Cause

Inferred from the code and from one counter, not from a profile of that moment. Each trainer and gateway reads recent entries from the ledger by itself, because `TombstoneFollower` shares them through the node's files only beyond
16,384 *entries*, or 10 to 20 s later. A wave of 500,000 ids is a few entries of 16 MB in all. So 432 processes ask five ledgers for 7 GB at once, and repeat what times out. The busiest node sent 5.8 GB between the first wave's start and its purge.
`fleet` did not show it, since its stand-ins train nothing and read no tombstones.

## Fix

None yet. Reading once for each node would leave 0.8 GB, or about a second. A job needs only its own shard's tombstones, which are 4 kB here, so sending those would remove the cost.

## Tests

- `tests/services/test_tombstone_follower.py::test_processes_of_a_node_read_a_large_wave_once`
