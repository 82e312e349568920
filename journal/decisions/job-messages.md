# A batch's reference once for each node

## Problem

A job lists every uncompacted batch that has records of its shard. At [`large`](large-time-breakdown.md) that is 50 to 100 references of 110 bytes, and the jobs of one node repeat the same 900. The first three iterations of a
wave send 3,000 jobs, so these bytes leave the leader in a burst, ahead of the later first jobs. A job took 120 to 180 ms from its dispatch to its trainer.

**Limit.** A node needs each reference once, which is 48 nodes times 50 batches times 110 bytes, or 0.26 MB a second. A job then needs three bytes for each batch.

## Options

| Option | Why |
|---|---|
| One table of batches in each message | Not built. After the first fill a message has one or two jobs, which share little. |
| Each trainer keeps the references | Not built. It sends eight times as many, and changes the offers, the workers and the direct polls. |
| The agent sends a bitmap of the batches that it has | Not built. It needs no invariant of the leader, but costs 110 bytes in each poll and a test for each batch. |
| **The agent sends the last number that it has, gets the later batches, and restores the jobs** | Chosen. Only the batch of trainers' polls changes, by a last field that 0.8.0 ignores. |

The cursor has a random id of the term, since a rollback repeats the numbers of batches and of terms. An agent's polls overlap, so each reply is applied to the cache whose cursor its own poll stated.

## Gain

RESULTS
