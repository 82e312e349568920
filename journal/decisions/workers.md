# Workers

A uniform wave on the slow profile (1,024 shards of 253 s, 64 slots) took 4,195 s, and left 18% of the shards voting. No schedule
helps, because the work is one whole retrain. Adding nodes for it would move replicas, and every purge would wait for their disks.

## Decisions

**A relay in each store.** A worker sends a fixed list of requests to the store port, under a token that reaches only those
handlers. Two other designs were rejected without being built. Direct calls would need a scoped credential in the controller, the
ledger, etcd and the bucket. A relay in the gateway would add a hop to every object, on the event loop that takes erasures. A
worker asks a shard's owner first, so a read has no extra hop.

**Slots are forked** after the kernels and the tombstones are loaded. A separately started trainer had 179 MB of private memory
after compiling its kernels. A forked one has 10 to 17 MB during a job, and 160 slots took 3.0 GB on one machine. A plug-in is
loaded after the fork, because threads and GPU contexts do not survive one.

**No audits on workers.** An audit hashes user ids again, and with that key a worker could test whether a person was erased. A train
job reads the hashes from its segments, and needs only the key for record ids.

**A worker outlives restores**, which no node does. Its relay token is derived from the cluster's identity, and it verifies that each
job's ledger head is on the chain that it has loaded.

**The metric aims at half of the fence age**, 420 s. By arithmetic, the fewest slots that hold a floor of 75% at 840 s are about 384:
two rounds. That wave would take about 820 s, and any lost worker would break the floor. The busy slot-seconds are the same.

## Measurements

`wave_recovery.py --profile slow --shapes uniform --model logistic`, with `examples/autoscale_workers.py --start-delay-seconds 60`.
A third of the workers get SIGKILL 180 s into the wave, and are not replaced. Each row is one run. The work is shards × job time.

| Run | Recovery | `plan` | Lowest vote | Busy slot-seconds over the work |
|---|---|---|---|---|
| One overloaded machine, 128 shards, five times faster | 77.5 s (387 s scaled) | | 81.3% | 1.13 |
| The same, a third killed | 102.7 s (514 s scaled) | | 81.3% | 1.09 |
| Real time, 1,024 shards, separate machines | 354 s | 326 s | 81.2% | 1.057 |
| The same, a third killed | 520 s | 501 s | 81.0% | 1.071 |

The real-time runs each had four nodes of 8 cores, six worker machines of 2 cores with 160 paced slots each, and one load machine:
AMD EPYC virtual machines on a tunneled network, without TLS or a ledger archive. None of 14 and 21 million predictions failed
(p99 14 and 13 ms), recall stayed above 97%, and the recomputed scores and the audit of all shards matched. The workers' home and
temporary directories had no file in any sample. The predictions of `plan` were made before the runs.

The metric reached 1,024 within 10 s. Losing 320 slots cost 3,700 more slot-seconds, or 12 s each: the 3 s timeout, part of a 7 s
slice, and the individual erasures of a longer run.

`plan` is 8% and 4% early. Its workers join exactly 60 s after the request, whereas the example first polls and then starts a process:
only 145 slots had joined at 75 s. And a slot waits for the commit of each checkpoint, through stores that used 0.65 to 1.07 cores.
The leader used 0.65 to 0.8 cores. Four nodes are therefore near their limit at 1,024 slots; committing in the background and
one poll for each worker would be the next steps.

The last purge came at 551 s and 631 s, and 99% at 357 s and 516 s after their requests. The tail was not traced; a shard
that starts a retrain for a later erasure before its rewrite would explain it.

## Faults

One campaign on `s3` with two workers had 14 worker faults, 10 node faults, a restore and a rollback of every disk. Every promise held.
A unit test found that a frozen relay was marked only after the next call had chosen it again. That fix followed the measurements.
