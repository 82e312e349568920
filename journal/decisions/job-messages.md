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

The jobs of [the model](../experiments/leader_model.py) at the shape of `large`, with 50 batches a second, were encoded both ways for each node and iteration. A job had 44 batches on the ordinary day, and 24 in the wave.

| Before; after | Sent, MB | The leader's encoding, ms | All 48 agents, ms |
|---|---|---|---|
| 5 s with 2,896 jobs | 13.5; **2.8** | 93; 103 | 13; 275 |
| A wave with 5,586 jobs | 15.4; **4.0** | 65; 100 | 14; 248 |

**Wrong guess:** that it would save the leader 5% of its CPU time. msgspec encodes a reference faster than Python takes its number, so the encoding costs a little more. The gain is the bytes: 11 MB are 0.25 s of a link of 45 MB/s, with their TLS.
That was not measured on separate machines. The first cache was copied for each reply, which cost the agents 590 ms in the wave, and slowed the fleet, whose stand-ins share two CPUs.
