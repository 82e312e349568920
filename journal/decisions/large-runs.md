# The large profile

## The question, written before the first run

[`wide`](wide-runs.md) passes every check at 63 nodes, and `fleet` has a leader for 4,096 shards, but no data. Neither shows **whether 48 machines can import a billion records within their disks, answer 250,000 predictions
a second, and where a wave of 500,000 accounts then spends its time**. That depends on 384 cores and 48 disks and links, and no smaller cluster has 4,096 full shards.

**Roofline.** 4,096 jobs of about 0.10 CPU-seconds are 410 CPU-seconds. With 5 of a node's 8 cores free, that is 1.7 s. Admitting 500,000 ids takes about 0.5 s, and the last sum and the acknowledgment 0.5 s. The bound is about 2.7 s, and the target is 5 s.

## The first run: the import did not finish

95de31f0, twelve drivers, 56 core-hours. I stopped it after four minutes of import.

- **Sending is fast.** About 137 GB, nearly all of the records, were durable after three minutes. They became 3,500 batches, 10.5 GB on each node.
- **Compaction did not keep up, so the import needs twice the space.** From 512 batches on, shards get rewrite jobs, but those are paced background work, and had compacted a tenth of the records. A batch is deleted only once all 4,096 shards
  have compacted it, so none was. Each job reads one small range from every batch, which is 14 million reads. A store used 1.4 cores on them, while half of the CPUs and the disk were idle. 339 jobs failed when connections to three stores were closed.
- **The nodes then refused new records with 13 GB free.** That is by design: a store keeps as much free as its batches take, plus 2 GB, so that an erasure's job can always compact them. These machines have 24 GB.

The product needs an import that is bounded by itself. Refusing bulk requests from some number of batches on would do it for a fast model, but a slow one would then train for hours between the rounds. So the fix is to let
compaction take all slots while an import waits, and that is not built. Meanwhile the benchmark imports in rounds, as a user can.

The second run showed that I had missed the main cause of the slow compaction.

## The second run

**The question, written before it:** with the import in five rounds, the rest of the first question, which is the load and the wave.

0910fc5a, 152 core-hours. **It is no valid result:** I changed the code during the import, one driver's predictions were late, and I stopped the run in its second purge, without a uniform wave, a comparison of scores or an audit.

**The import.** The first round took over three minutes, and one store had sent 35 GB by then, for 0.6 GB of records. A batch's index has an entry for each shard, which is 229 kB at 4,096. The trainers' cache of 64 MB held a quarter of a
round's indexes, so every job fetched nearly all of them, twice, to read 6 kB from each batch. The cache now keeps all indexes of its last job (677bf299). I applied that change on the nodes, and restarted them zone by zone. The later rounds took about 100 s each,
and the billion records were trained after 645 s. A node then held 9 GB. Whether an import in one round now fits is not known.

| New accounts, 500,000 | |
|---|---|
| **Recovery** | **22.5 s**, with 3,358 of 4,096 shards voting at the lowest |
| Mean ms: ledger; enforcement; commit; load; leases; report | 2,662; 4,860; 124; 1,019; 1,640; 403 |
| The same: slot; job; publication; serving | 6,882; 1,691; 2,235; 1,153 |
| Jobs a shard; purged | 1.08; 56 s |
| One erasure acknowledged, p50: before the wave; in it | 0.83 s; 5.8 s |
| Prediction p99 of the first driver: before the wave; in it | 77 ms; 205 ms |
| Ingest to vote, p99, on the ordinary day | 40 s |

Eleven drivers had every prediction answered within 1 s in that period. The twelfth had a million late ones, from long before the wave on. Its machine lost 53% of its CPU time to its host when I looked, so I blame the driver, but the check failed.

The adjacent wave [overloaded the ledger](../bugs/ledger-large-wave-overloads-reads.md), and the leader stepped down. That is probably also most of the 22.5 s, and is the first thing to fix. Next are the leader, at 74% of a core on an ordinary day, of which
the benchmark's four status requests a second are a sixth, and the store on its node, at 76%.

For the next run: start more drivers than the load needs, since one machine in twelve was starved.

## The third run

**The question, written before it:** a job now reads only its shard's tombstones. Does that end the overload of the ledger, and which stage of a wave is then the longest? The overload needs 384 real trainers
and 48 links, which neither `fleet` nor one machine has. To save the import's time, this run has a fifth of the records, so its jobs are shorter and it is no result for the target.

151cf3e7, 90 core-hours. **No valid result:** the hosts took 30 to 40% of the CPU time, six of fourteen drivers had late predictions, and I stopped after the first wave. Whether only the drivers caused those is not known.

The ledger was no longer overloaded, and there was no election. But 500,000 new accounts still took **17.0 s**, with hardly any training.

| Mean ms | |
|---|---|
| Gateway; ledger; enforcement; commit; load; leases; report | 537; 3,477; 6,174; 382; 1,692; 690; 914 |
| Slot; job; publication; serving | 2,132; 1,003; 3,118; 2,194 |
| One erasure on the ordinary day: ledger; commit; load; leases; report | 31; 89; 79; 475; 54 |

- **The fix had moved a cost.** In the wave's first 8 s, the leader's ledger spent 46% of its samples in TLS handshakes, presumably as 384 trainers dialled it for the first time. The wave's own appends share that thread.
- The slow admission spread the wave, so a shard trained 1.5 times.
- The leader's thread was saturated: a quarter for encoding and sending, and a tenth for the status.
- The import of 200 million records took 100 s.

## The fourth run

**The question, written before it:** a node now reads tombstones over warm connections, the admission moves half the bytes, the leader needs about half the CPU time for a job, a wave ends with one sum, and an
import paces itself. Does a billion records now import in one round, and does the whole profile pass its checks? With 22 drivers, each has 11,000 predictions a second to send, where it had 18,000.

68f70ed6, 180 core-hours with the second part below. The hosts took 2 to 25% of the CPU time, less than in the third run, so the gain over that one is not the changes' alone. **The run was complete, and failed one check:** 106 of
110 million predictions took over 1 s, at most 1.3 s, and none failed. A hundred were one driver's, within nine seconds. The other six came in groups at the same instants on several drivers, as if a
request and its one hedge had both met a stalled machine; that is not traced. Recall stayed above 99%, the scores equalled independent training, and all 4,096 audits matched.

The billion records were imported and trained in one round, in 231 s. For about 40 s of it, half of the nodes reported `disk_full`.

| 500,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 4.6 | **7.3** | **7.3** |
| Purged, s | 14 | 64 | 136 |
| Fewest voters | 4,092 | 4,087 | 4,084 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.35; 1.18 | 0.71; 1.30 | 0.74; 1.53 |
| Mean ms of the wave: ledger; enforcement; commit; load; leases; report | 382; 2,968; 153; 513; 125; 231 | 763; 4,670; 372; 602; 352; 255 | 320; 4,431; 440; 1,231; 366; 240 |
| The same, for the last job: slot; job; publication; serving | 1,591; 509; 868; 716 | 4,136; 140; 395; 1,042 | 3,690; 711; 30; 1,756 |
| Prediction p99 in the wave, ms | 111 | 207 | 210 |

Ingest to vote took 26 to 29 s at p99.

**Against the roofline of 2.7 s** there are two gaps. The jobs run for 4.4 s, during which one sampled node was 56% busy and its eight trainers used 12 CPU-seconds, so the slots wait for about half of the time. The leader's process
used 78% of a core over those 6 s. And 2.2 to 2.9 s pass between the last job and the report. The uniform wave's purge made several disks slow, and etcd changed its leader during it.

**The leader's machine lost in a uniform wave: 11.9 s.** I reused the cluster for this, with another seed for new accounts to erase. The machine was cut off between 1.8 and 3.7 s into the wave and then killed, and the next
leader began at 4.0 s. No prediction failed or was late, and the scores and all audits matched. It is no valid result, because the seed also changes the generated data. The expected record count was therefore wrong, by the 700,766 records that the first part had added
and by 35,000 more. Recall was reported at 45% of its reference. The messages were of spam campaigns that the model had never seen, so I expect that, but I did not confirm it.

## The fifth run

**The question, written before it:** the fourth run failed one check, filled the disks during the import, and purged slowly. With an earlier compaction, fewer writes for a purge and the last changes to the leader, does the profile pass every
check? Only these disks and this many machines showed those three.

3ea757fa, 150 core-hours, 24 drivers. The hosts took 1 to 32% of the CPU time. **It too was complete, and failed the same check:** two drivers had 4,580 and 34,546 predictions over 1 s, within 0.7 s and 4.3 s, and none failed. The p99
of those two drivers' own delay before sending was 0.27 and 1.3 s, and no other driver had a late prediction, so I blame their machines. Recall stayed above 99%, the scores equalled independent training, and all audits matched.

The import took 250 s. One node reported `disk_full`, in four samples 5 s or more apart, where 25 had.

| 500,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 6.6 | 6.4 | **6.8** |
| Purged, s | 37 | 72 | 96 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.92; 1.57 | 0.53; 1.40 | 0.59; 1.76 |
| Mean ms of the wave: ledger; enforcement; commit; load; leases; report | 851; 3,593; 343; 788; 245; 419 | 362; 4,619; 333; 420; 182; 241 | 373; 4,498; 270; 887; 235; 308 |
| The same, for the last job: slot; job; publication; serving | 2,525; 574; 495; 1,185 | 3,428; 1,130; 60; 806 | 2,804; 1,167; 528; 1,291 |

New accounts took 2 s longer than in the fourth run, and the other shapes 0.5 to 1 s less. The machines differ, so these two runs do not show what the last changes gained.

**What is left.** The last job still ends about 4.5 s into the wave, and 1.7 to 2.3 s follow. For the check, one driver in about ten stalls in a run. A run could choose its drivers among spare machines by their steal time,
or a driver could hand its schedule to another when it falls behind. The limit itself must stay.

## The sixth run

**The question, written before it:** what do the slots wait for during half of a wave, and which machines are last in the 2 s after it? Every node records its jobs, its sums and its CPU, disk and network use. On loopback the slots
do not wait, and `production` has a quarter of the jobs and a third of the machines that a version must reach. The drivers are those with the least steal time among some spare machines.

9bb8d382, 200 core-hours, 22 drivers. Of those hours, 35 were idle, because I gave the other drivers a flag that only the first has. The hosts took 10 to 16% of the nodes' CPU time in the waves, and up to half on some.
**The run was complete, and failed the same check once:** one driver had 8,746 predictions over 1 s in the first 1.1 s of its load, two minutes before the first wave. Its host took 3.5 CPU-seconds from it in that period. No other request took over 0.5 s.
Recall stayed above 99%, the scores equalled independent training, and all audits matched. The import took 248 s. A profiler sampled the leader and its ledger throughout.

| 500,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 5.3 | 7.6 | **7.7** |
| Purged, s | 20 | 66 | 99 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.42; 1.05 | 0.93; 1.63 | 0.71; 1.72 |

## The seventh run

**The question, written before it:** what do [the deeper queues](wave-slots.md) and [the shorter end of a wave](wave-tail.md) gain on real machines, and does the profile pass every check once the load waits for its connections?
The queues deepen only from 256 slots, and the models of both changes lack real links and hosts.

3a853fcb, 210 core-hours with the lost zone below. The 22 drivers were those of 28 with the least steal time. **It passed every check.** The slowest prediction took 0.77 s. Recall stayed above 99%, the scores equalled independent training, and all audits matched.
The load generator now makes three attempts, as the SDK does, and starts after its handshakes, so passing the check of 1 s is no gain of the product. The import took 300 s.

| 500,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 7.1 | **8.6** | 8.4 |
| Purged, s | 30 | 138 | 184 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.65; 1.91 | 0.75; 1.61 | 0.62; 1.63 |

**Every wave was slower than in the sixth run.** So were the machines: the unchanged kernel needed 44% more CPU time. The two runs show no gain of the changes between them, and do not rule out a loss, above all with new accounts.
The purges took up to twice as long, which the machines do not fully explain; rarer sweep rounds are one untested candidate. [The breakdown](large-time-breakdown.md) has the rest. Alternating the two commits on the same machines would have
settled it, and the budget did not allow that.

**The leader's zone cut off: 13.1 s.** On the same cluster, `repeat_waves.py` sent another uniform wave, and 16 of the 48 nodes were cut off between 0.4 and 1.8 s into it. No prediction failed or took over 0.5 s at the other 21 drivers, and the first one's history passed its checks.
It is no valid result: there was no purge, comparison of scores or audit, and the load was only 31,000 predictions a second, because `prediction_load.py` divided my rate by the profile's number of drivers.

## The eighth run

**The question, written before it:** how long does the full profile take with one append, balanced pipelines, one last version and early sums, where does its time go now, and does it pass every check in two attempts?
[The alternating runs](alternating-waves.md) had a fifth of the records and a quarter of the predictions, on smaller machines, and neither compared scores nor audited.

005614ab, 163 core-hours with the next section, and the 22 drivers of 28 with the least steal time. The hosts took 15 to 21% of the nodes' CPU time in the waves, and up to 59% on some. The import took 316 s.

**It was complete, and failed one check, so it is no valid result for the target.** Four of the drivers had 19,084 predictions over 1 s, of about 135 million, and the slowest took 1.6 s. None failed, and none of those periods needed a third attempt.
In each, the driver's host took 2.5 to 4.8 CPU-seconds a second from it, and it sent its requests up to 0.7 to 1.35 s late. No period was within a wave's recovery, and the other 18 drivers had no late prediction, so I blame the drivers.
Choosing them by eight seconds of steal time does not prevent that. Recall stayed above 99%, the record count and the scores were right, and all 4,096 audits matched.

| 500,000 accounts | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 6.2 | **8.6** | 7.5 |
| Purged, s | 36 | 107 | 151 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.77; 1.16 | 1.39; 2.20 | 0.89; 1.69 |
| The other drivers' first attempts: failed; the slowest, s | 875; 5.5 | 0; 4.3 | 0; 4.8 |

**The worst wave took as long as in the seventh run**, on machines with about the same kernel time and more steal time. Only [the alternating runs](alternating-waves.md) compare the releases. [The breakdown](large-time-breakdown.md#the-third-traced-run) has the phases.
I did not trace the failed and slow first attempts. No budget was left for another run, or for a lost zone.

### A crash of all nodes under load

**The question, written before it, with the same cluster still running:** 0.8.0 [served nothing after a restart](../bugs/serving-saturated-reducers-never-finish.md) on 45 machines for as long as records and erasures arrived. The fixes have run only on 12 local nodes.
How soon do the predictors of 48 cold reducers answer?

SIGKILL hit every node at once, and all were started again 2 s later. The load went on: 15,000 records, 3.5 erasures and about 250,000 predictions a second. The page caches survived. It is one run.

| From the start of the nodes | s |
|---|---|
| The roles' processes run | 9 to 10 |
| A leader; it acknowledges the erasures that had waited | 17; 20 |
| **Half of the predictors answer; all** | **52; 53** |

So the cluster now returns by itself, but **misses the target of 20 s**. The first sum took 35 s after the leader, where 12 local nodes needed 13 to 18 s. Meanwhile reducers logged that they avoided many others as slow, and the leader committed about
ten versions a second. I did not find which of those costs the time. The load generator had all its answers again within 2 s.
