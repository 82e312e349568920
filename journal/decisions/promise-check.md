# The independent check of the promises

[The latest check](#release-080) covers release 0.8.0. The rest of this entry describes five earlier ones, each by a model that wrote none of the product. The first built the harness;
[its findings](fault-harness-findings.md) have three bugs. The second listed the promises again from the finished
documents, reviewed the late changes, and ran new workloads. The third did the same after the last speed changes, and the
fourth after the last fixes. [Its runs](#the-runs-at-3d570fc) cover release 0.1.0, and
[the fifth](#the-fifth-check-release-020) covers release 0.2.0. `faults/README.md` has the commands.

## Release 0.8.0

A model that wrote none of the product checked [the list of promises](promise-list.md) on real processes, on four cores of a busy machine. Its recorder,
checker and scripts are not in the repository, and do not use the fault harness.

### Recorded histories

Unchanged `expunge node` processes ran with default settings, each in its own network namespace and on its own ext4 image, so that a power loss discards
unsynced writes. Concurrent clients sent predictions, records, corrections, erasures and reads, and every request and reply was recorded. The checker then
trained each voter of each version from the recorded requests, recomputed the served scores, and bounded every export, count and receipt. It shares the product's
kernels and placement. No recording was repeated.

| Source | Nodes, seed | Faults | Acknowledged erasures | Voters retrained | Predictions recomputed | Result |
|---|---|---|---|---|---|---|
| 4f5bb78e | 3, 8101 | 37, random | 603 | 3,321 | 43,831 | No violation, but **incomplete**: no final comparison. |
| a5b993f4 | 5, 8102 | 17, compound | 990 | 1,830 | 36,174 | **Six reports of P8**, an error of the checker. No other violation. One served version could not be looked up. |
| 840875ac | 3, 8103 | 34, random | 702 | 3,114 | 39,524 | No violation. |
| aa29c2b8 | 5, 8104 | 23, random | 633 | 2,239 | 42,099 | No violation. |

The faults were kills and freezes of each role, of the fork server and of whole nodes, power losses, old, empty, full, frozen and failed disks, partitions and packet
loss. Seed 8102 also rolled back every disk. After a power loss of all five nodes, the health briefly had `objects_lost`, and named a model each time; every shard returned.

To test the checker, 16 corruptions were applied to a recording in turn. It detected all 16 in that of seed 8103. In that of seed 8102 it missed four: a stale
prediction, a state that goes back, a match count and a receipt's digest. The probable cause is that it checks the periods before and after a rollback separately; this was not
investigated, so that run is weaker evidence for those four.

The checker and the recorder each had one error. The model that ran them corrected both, and no other has reviewed that:

- **Seed 8101.** A node's disk was emptied, and later replaced by a snapshot. The recorder did not declare the disk in between destroyed, so purges rightly
  waited with `unswept_directory`, and the last 12 faults had no purge to check. The recorder now takes that step of the runbook.
- **Seed 8102.** After a rollback of every disk, the checker allowed the returned records a fixed 3 s beyond readiness, and reported six searches. The cluster
  had those five erasures as `retrained`, as documented, and the `purged_at` of each is later than every search that found its records. The checker now
  requires exactly that. The same recording then has no violation.

Not covered: S3, TLS, retention, plug-ins and several ensembles in a history, and checkpoints or buffers in the disk searches.

### Attempts to break each fix

| Area | Tried | Found |
|---|---|---|
| The move into subpackages | The demo, the README, the documented imports, each module as the first import | `erase --file` crashed on a circular import, which the order of test collection hid. Fixed. |
| Identity | 11 sequences under `up` and 4 on three nodes: moved archives, copies of copies, raw copies, refused, killed and three racing replacements, a replacement under load, a second cluster on the same bucket | Empty disks founded a new cluster, and accepted erased users, after `[cluster] id` was dropped from the file. Fixed. A paused original served for 5.6 s after its replacement's acknowledgment, which is [a stated limit](../../docs/concepts/identity.md#limits). |
| Erasure lists | Over 100 lists and about 30 forms of arguments, with and without the true count | Four regressions missed a listed user with exit status 0: a joined heading, a second field, a year that is a user above the header, and a user's name in a Chinese title. The first two leave the count unchanged, so `--count` cannot decide them. Fixed. A footer with an id's form, and a stray character that leaves a valid address, are stated limits. |
| Ids and imports | Patterns at seven entry points, signs, repeated JSON keys, numeric dates, 34 files | A cluster of type `phone` or `email` could not start. Three second headers swapped ids, among them `id,user,X,y`, whose `y` is a valid label. Fixed. |
| Corrections | 39 corrections without a date | An edited Parquet export lost one. Fixed. |
| The required archive | One member emptied and one rolled back, with and without the archive | Nothing. A rollback of both the disks and the archive still returns a user, as stated. |
| Backups | Four histories with the same final records | Nothing: the files have the same sizes. |
| Rollbacks after an ingest | Directly after an erasure and after a correction | Nothing. A loss during an outage of the archive is unreported, as stated. |
| Readiness | Replacing each volume after `/health/ready`, on slow links under ingest; `remove-node` and then deleting the disk | The old rule lost 30,159 of 32,170 records on three nodes at 8 Mbit/s. The new one lost 0 of 33,230 on five at 40 Mbit/s. At 8 Mbit/s, one node was ready after 91 s with every copy, and the next was not ready after 150 s. |
| Plug-ins | Hangs, a held GIL, crashes, child processes and floods of output; six ways to load a file that then changes | A mapped file that was overwritten gave one version two scores for 0.9 s. Fixed for declared files, and a stated limit for others. |
| Buckets | 13 deviations of a mock, and old, empty and frozen nodes on Garage | A DELETE that was answered with status 200 and an error document counted as done, so `purged` was false. A frozen supervisor delayed its node's ingests by 5 s. Fixed. |
| The fork server | Killing and freezing it, killing every role 12 times, and four signals at 24 moments of a start | A frozen server blocked every restart. Fixed. |
| The scheduler | One slot under steady erasures with a hung job, an audit, an import, a build and a promotion; 25 s without stores; a wave with a failover | Nothing. With the slot saturated, the audit took 17 s, the import 40 s and the build 50 s, and no prediction failed. |

### Upgrades from 0.7.0

Release 0.7.0 wrote each cluster, with two ensembles, an undated correction, a backup and a later erasure. They were `up` with the default archive (stopped, and
killed), with `"none"` and with S3, and three nodes with a directory, with `"none"` and with S3. After the changelog's steps, the records, model digests, scores, erasure and receipt
were the same, and the audit passed. After one more erasure, a snapshot of 0.7.0 (not tried with S3) and the old backup brought no erased user back. With a test
restore of 0.7.0 in the archive's location, the restore was refused until `migrated_archive_id` named the original.

## The problem: a truth that does not come from the cluster

A cluster that serves a stale model also reports a clean erasure sequence for it, so its status proves nothing.

| Option | Result |
|---|---|
| Compare with `GET /v1/versions` and the audit | Not built. Both are the cluster's word, and neither sees what a predictor holds in memory. Bug 1 had correct digests everywhere and wrong scores. |
| Compare with a fresh training run once the cluster has settled | Sees nothing of the versions served during a fault. Kept only as the last step. |
| Search for the record set that explains a version's scores | Not built: each unanswered ingest and erasure doubles the candidates. |
| Canaries with a tolerance, in realistic text | Not built. Shared hashed weights make "almost zero" a judgment. |
| Canaries that own their weights, and a census of all of them in one request | Chosen. The reply lists the version's records exactly, so one training run for each changed shard reproduces every score bit for bit. |

The census limits the erasable records that are alive at once to about 600 (a request has 1,024 texts), beside 1,000
ordinary messages. So the harness tests races and recovery, not volume. In the first 500 faults, 4,687 of the 7,772
versions that a client saw were recomputed in full. The canary, order and retention checks cover all of them.

## The promises of Guarantees

| Promise | Checked by |
|---|---|
| P1: an acknowledged erasure survives the loss of one machine and its disk | After kills, power losses, wipes, rollbacks, `remove-node` and restores, every erasure is read again from random gateways, and its canaries stay out of every later score. |
| P1: queued or refused only before the acknowledgment | No state or field of an erasure ever goes back, and a 202 is as durable as a 200. Full queues are left to `tests/system/test_overload.py`. |
| P2: no prediction from the data after the acknowledgment | Each predictor gets about 25 probes a second, half with the token 0 that lets a stale one answer, and one more right after each acknowledgment. Clients still reach a node that is cut off, and a frozen one has fresh requests waiting. |
| P2: during a retrain or an ingest | Training is paced, and a quarter of the erasures take the user whose ingest was sent last. |
| P2: across restores | `restore_cluster` backs up under load, goes on erasing for up to 5 s, kills every node and restores. |
| P3: versions never go back; one version and one input give one score | Real-time order of all replies, across restores too: without a token, with one, and through the SDK. Scores are compared by bits across predictors. |
| P4: predictions continue; an unclean shard is dropped | No SDK call fails, `no_clean_model` never appears, the floor holds, and `voting_shards` equals the shards whose retained canary scores. After a restore, from the first version that is back at the floor. |
| P5: weights equal a fresh run | The checker's own training reproduces scores and `model_digest`. On several machines, the checker ran on yet another one. Other CPU architectures are not covered. |
| P6: acknowledged within the deadline | From the first send, retries included, against a deadline of 240 s. The 50,000-account wave is the benchmarks' job. |
| P7: records stay and reach the vote; shards return | A record that was seen in the vote, or was acknowledged before a settled status, is in every later version until its erasure is sent. The export equals the vote at the end. After a disk fault, a new erasure must reach `purged` while erasures continue. |
| P8: purged data is on no disk | Every 2 s, a search of each disk for texts, user ids and non-zero weights, which decodes Parquet, checkpoints, deltas and models by itself. Retained canaries must be found in each form. On several machines, once at the end. |

## The promises of the other pages

| Page | Statement | Checked by |
|---|---|---|
| Reference | No version from `first_clean_version` on was trained on the data | Every reply, whenever it was sent. |
| | 200 is the acknowledgment; `Expunge-Version` equals the body; labels follow the threshold; 429 and 503 carry `Retry-After` | Every reply. A 500 is a violation. |
| | A repeated request is the same erasure, readable from any gateway for ever | Retries and deliberate repeats; all are read again at the end. |
| | Late records are suppressed; an unknown user, or one record, can be erased | `suppressed` lies between the erasures acknowledged before the call and those sent before its reply. |
| | `matched_records` | Bounded by the ingests before and during the erasure. `unmatched_count` is checked only for staying the same. |
| | Every request is safe to repeat; identical records collapse | Replays must not change the recomputed scores or the export. |
| | `is_settled` covers everything committed before the call | Each settled status is compared with all later versions. |
| | The placements, the aggregations and SQLite | Campaigns of each, but for `majority_vote`, whose score one canary does not change. |
| Python | The SDK fails over, and never returns a lower version | Its calls are in the same history. `faults.peak_load` times it at 40,000 predictions a second. |
| | A new client's first prediction is no older than any earlier reply | `tests/client/test_requests.py` shows that it has no token, and P3 covers such requests. |
| Backup | A backup has every record acknowledged before it started | P7 requires exactly those after a restore. |
| | Erased data never reaches a disk; erasures keep their ids; tokens stay valid; an interrupted restore can be repeated | P1, P3 and P8 continue through each restore. In 40% of them, the first attempt is killed if it is still running after 3 to 9 s. |
| Runbooks | A dead process restarts; an empty or old node rejoins; a full disk recovers without a restart | Every gateway, predictor, ledger copy and etcd member must answer after each round. |
| | A node that starts waits for both peers, and for the longest etcd log | Rollbacks and damaged databases beside power losses and partitions lose no erasure or record. |
| | A full disk on two of the first three nodes recovers without a restart | On separate machines only, because `fill_disk` takes one disk to the last byte. |
| | A removed disk rejoins only when it is empty | A rollback to a copy from before `remove-node`, and then the runbook's action. `tests/cluster/test_disk_failures.py` asserts the refusal. |
| | After etcd majority loss, a restore keeps every erasure | Three [scripted restores](#three-restores-after-etcd-majority-loss) on separate machines, without load. |
| | A damaged object is never used, and is repaired | Scores stay exact, and the disks must again hold three identical copies. |
| Operations | Logs, the ledger and the metadata store hold no text or user id | The final search of all files. It does not look for tokens, or read the metrics. |
| | A node restarts without downtime | `restart_node` sends SIGTERM under load, and P4 applies. |
| Guarantees | Clock offsets do not matter | Jumps of up to +25 hours and -3 days, on separate machines. Clock rates are left to the simulation. |

These are tested, but not under random faults: TLS, `--trust-disk`,
added nodes, the `network` model, vectors and plug-ins, `idle_priority`, previews, reports, the Open
Inference routes, token scopes, file imports, and the SDK after a `fork` or with an invalid server certificate. Nothing here
measures resource use over days. Nothing checks P5's "on any CPU" beyond x86-64, as Guarantees says. Nothing checks that
the shards of a `retrained` erasure vote, because a later erasure may have fenced them again.

## The fifth check: release 0.2.0

Recovery, the quorum, the data path and serving had all changed since 37dd66a, and workers, ensembles and revisions were new.
The promises above still apply. [Operator faults](operator-faults.md) lists those of backups and receipts. These were added:

| Page | Statement | Checked by |
|---|---|---|
| Guarantees | A full queue refuses, and loses nothing that it accepted | Five `fill_*` faults, each with a failover at the limit. |
| Quorum | A change survives any crash; at least three members remain; five resume without one | `change_quorum`, `resume_without_member`, `misuse_quorum`, and recoveries during and across a change. |
| Workers | A worker stores nothing, and no purge waits for one | Worker faults, and a search of its directories. Clients ask its predictor too. |
| Ensembles | Erasures cover every ensemble; a promotion is one version; every restore recovers them | Shadow traffic under all checks, `replace_ensemble`, `misuse_ensembles` and `recover_across_promotion`. |
| Secrets | No request fails in a rotation; a step out of order is refused; older backups restore | `rotate_secrets` and `recover_across_rotation`, for `internal_token` only. |
| Records | Only the highest revision remains | `--revisions` keeps sending lower ones with the opposite label, and P5 would see any. |

Not checked under faults: retention, a correction that arrives after its record, TLS, and the rotation of the other secrets.
The campaigns' segments are too small to be replicated as patches. Only the peak load runs have larger ones, and end with an audit.

### What it found

Each bug has a regression test. "Reading" means that it was found in the code, while a schedule was written or a report explained.

| | Found by | Bug | Fix |
|---|---|---|---|
| 1 | Known | The API gave a lower bound as `matched_records` if a job's results were lost. | The counts stay null, as in a receipt. A flag beside the number would have left older clients with a wrong one. |
| 2 | Known | An erasure stayed `purged` after a restore of old disks. | The restore reopens it if a disk holds one of its records, or if both the ledger and the metadata predate its purge. Its second purge outranks the first in the ledger. |
| 3 | Seed 2107 | Fix 2 failed on `s3` after an interrupted restore, whose first attempt had repaired the ledger. | The reopened records are written in one transaction with the watermark. |
| 4 | Seeds 1002, 1007 | **One damaged checkpoint failed every restore**, after the new epoch had begun. A kill can leave one. | The error of a ranged read stays in its future, where the caller skips the checkpoint. |
| 5 | Seeds 1007, 1113 | A restore left out records that the surviving disk held only in a partial copy of a batch. | It merges the verified ranges. |
| 6 | Seed 1119 | **After a restore of a backup from before a promotion, the promoted ensemble served and exported 54 of 1,266 records** until its copy jobs had run. | That ensemble is built again, and the backup's is promoted. Exports are refused until the copies end. |
| 7 | Seeds 1006, 1012, 2008, 2163 | A receipt had no digest for a second ensemble's shard, which reads "no record remains". | The first job after a restore supplies the digest. Builds report nothing, and a retrained erasure gains no result. |
| 8 | Seed 2010 | **A node that had missed two rotation steps stopped the other nodes' stores and gateways.** | A peer that refuses the token counts as down. |
| 9 | Seed 2107 | Three empty nodes founded etcd before the fourth, with the only disk, told them the real members. | With `--restore`, founding waits for every configured node. |
| 10 | Reading, seed 2004 | Two concurrent restores could choose one epoch and the same object keys, and both report success. | A restore takes the leader's key. |
| 11 | Reading | The automatic recovery, and a restore under `up`, could acknowledge an erasure within the lease of a worker's predictor. | Both wait one lease. |
| 12 | Reading | An old disk kept start counters from before a restore had founded etcd anew, so a later power loss could stop every member. | Every rejoin forgets them. |
| 13 | Following the documents | Empty ledgers copied the survivor at any start, after which a restore no longer required `--allow-lost-ledger`. | They record the loss in the ledger. |
| 14 | Seed 1119 again | Fix 6 missed a restore without a backup, after which an incomplete ensemble answered shadow traffic. | Any ensemble with under 95% of the largest one's records is built again. |
| 15 | Seeds 1119, 1313 | An erasure that arrived while restored ensembles exchanged records got the count of the fullest, which was too low. | Its counts are null. |
| 16 | Seeds 2464, 2468 | Fix 7 missed an ensemble that was deleted before its first job after the restore. | The deletion drops those results. |
| 17 | Seeds 2472, 3006 | A snapshot during a ledger append looked like a fork, so a restore acknowledged purged erasures again, with other times and no counts. The cause was read from the code and the times, and reproduced in a unit test. | With an archive, the entry just after the watermark is no evidence of a fork within one epoch. |
| 18 | Seed 3013 | Newer records outweighed a lost shard in the totals of fix 14, and the shard voted without its older records for a few seconds. | An ensemble that the backup lacks is built again if any shard has no manifest. |

For 2, deleting the old objects inside the restore would cover every case. It was not built, because an operator could then no longer
undo a mistaken `--discard-newer-records` before the start.

**Wrong guesses.** A frozen worker seemed able to renew its lease from rolled-back metadata. A test on real processes passed without any
fix, because a lapsed registration id is never used again. And `misuse_ensembles` timed out five times, which I blamed on starved copy
jobs. Two scheduling changes followed: after a restore the copies keep one slot, and an erasure does not cancel an unpromoted shard's
copy. The starvation is real in a unit test, but the timeouts went on. The schedule drew 12 promotions for each deletion, and a refused
promotion waits 30 s. The deletions now have their own client, with the same limit.

### Changes to the checks

| Change | Why |
|---|---|
| A lost count may be null, and may no longer be too low. | It replaces an excuse with a check. |
| Rolled-back disks are searched from the first moment after any recovery. In exchange, `purged` may be repeated whenever the disks predate the purge. | Before, most such disks were searched only after a sweep. |
| After a rollback, a reply may be from the old epoch for one lease after the nodes stopped. | Only a worker is alive then. P2 and the order of versions still apply. |
| A repeated request may have the earlier `received_at`, and the lost counts, of the first. | Both are one erasure. A late `received_at` is still reported, and so is one before the first request. |
| `received_at` may be the time of a retry of another request for the same targets. | The rule was already that the first request to reach a leader sets it. |
| A purge must survive a rollback if it, or a later one, was reported before the snapshot. | The old rule used `purged_at`, which is set up to 1.7 s before the commit. It demanded what no snapshot holds. |
| Counts may be null for an erasure between a restore of several ensembles and the first export. | That is fix 15. A number must still be right. |
| Only the complete ranges of a partial copy count as surviving records. | In seed 3019 a copy held one of a user's two records, so its range was torn, and no digest could confirm it. |
| An export is repeated while it is refused. | The fault's timeout applies, and the export must still be complete. |
| `recover_across_quorum_change` no longer puts back the etcd directories of only the old members. | That is a loss of etcd's majority, which the cluster refused as documented. |
| `rotate_secrets` restarts a forgotten leader 20 s after another node has gone two steps ahead. | It is the documented action, and the other node must survive until then. |

The four earlier changes under [Wrong checks](operator-faults.md#wrong-checks) were reviewed, and hold. `lose_ledger` accepts
`ledger_rolled_back` only if the restore then names a lost erasure, and P1 still fails if that erasure had been acknowledged.

### Queues at their limits

Three nodes and the clients shared 4 cores. The last column runs from the end of the flood until the sampled erasures were purged.

| Queue | First 429 | Backlog drained after the failover |
|---|---|---|
| Unpurged erasures | At 500,000 | 53 s |
| A gateway's ids, in requests of 100,000 | Within 32 concurrent requests; 3.1 million ids were accepted | 14 to 18 s |
| Batches | At 4,096 | 1 to 2 s |
| Predictions | With 3,000 connections | 1 s |
| Waiting requests | Not reached: the limit of open files allowed 20,000 of 100,000 | 13 to 14 s |

### Runs

Each campaign had its own virtual machine of 4 cores, with network namespaces and loop devices. For a seed that ends in the number *i*,
the backend is `s3`, `managed_etcd`, `s3` or `existing_etcd` by *i* mod 4. It has a worker if *i* mod 3 is 0, five nodes if that is 1,
`count_weighted` if *i* mod 5 is below 2, and `--ensembles` if *i* mod 7 is above 3. From 1100 on, it has `--revisions` if *i* mod 6 is below 2.
A plus marks a commit with uncommitted fixes.

| Commit | Seeds | Runs | Passed | Operator or directed faults | Ordinary faults |
|---|---|---|---|---|---|
| 713fda7 | 1000 to 1021 | 22 | 10 | 358 | 335 |
| f3f7993+ | From 1103 to 1121 | 16 | 7 | 264 | 250 |
| d667103 | From 1203 to 1221 | 9 | 8 | 108 | 108 |
| 32daddf+ | From 1303 to 1321 | 17 | 15 | 119 | 130 |
| 3430b79+ to 32daddf+ | Chosen kinds, from 2000 to 2472, and 1119 again | 41 | 23 | 182 | 51 |
| **844dcb2** | 3003 to 3021, without 3008 and 3011 | 17 | 14 | 319 | 292 |
| **844dcb2** | Every directed kind, 4000 to 4011 | 12 | 11 | 53 | 0 |
| 2eaa791 (fix 17) | 5000 to 5021, without 5004 and 5013. Even seeds: only `roll_back_cluster` on s3 | 20 | 20 | 110 | 60 |
| 8fc3933 (fix 18) | 6013: `lose_most_disks` and `replace_ensemble` | 1 | 1 | 3 | 4 |
| **8fc3933** | 7000 to 7035 | 36 | 36 | 360 | 144 |

At 844dcb2, the random runs checked 24,884 erasures, 895,861 predictions with 20.9 million scores of erased canaries, 17,708 recomputed
versions, 29,895 receipts and 14,570 disk searches. Seeds 3006 and 3013 found bugs 17 and 18, and seed 3019 a wrong check. Seed 4000 ran out
of its 540 s: filling the queue took about 450 s, twice as long as with seed 2000, and the 500,000 erasures were purged about 70 s after that.
Whether the machine or the code was slower is not known. Fixes 17 and 18 change only the restore.
Seed 6013 drew its restores before its ensemble replacements, so only the regression test covers fix 18.

The last row is a whole random round after the last fix, with `--fault-count 4 --operator-fault-count 10`. By the seed's offset modulo 3,
the backend was `s3`, `managed_etcd` or `existing_etcd`. By the offset modulo 7, a run added nothing, `--aggregation count_weighted`,
`--worker-count 1`, `--ensembles`, `--node-count 5`, nothing or `--revisions`. The directed, five-machine and peak-load runs were not repeated.

**Five machines**, with 48 shards, a 2 s lease and no archive. No promise was broken.

| Commit | Seed | Faults | Erasures | Predictions | Recomputed versions |
|---|---|---|---|---|---|
| 24ad6af | 1501 | 5 power losses, 3 partitions, 3 pauses | 1,708 | 95,140 | 2,303 |
| 844dcb2 | 3501 | 9 power losses (five at once, after which one machine stayed off for 30 s), 5 partitions, 5 pauses | 751 | 37,432 | 830 |

**Peak load** at 844dcb2, on the same machines with the default model `subword`: 41,500 predictions and 5 erasures a second. None of the 9.6
million generator requests, 360,000 SDK predictions or 1,200 erasures failed, and the audit passed.

| Fault | The machine held | Generator p99.9 | SDK p99.9 | Longest acknowledgment |
|---|---|---|---|---|
| None | | 71 ms | 94 ms | 0.27 s |
| Power loss | both leaders | 258 ms | 219 ms | 8.19 s |
| Cut off | no leader | 147 ms | 183 ms | 5.51 s |
| Frozen | both leaders | 223 ms | 165 ms | 8.34 s |
| Frozen | etcd's leader | 136 ms | 131 ms | 5.83 s |
| Power loss | no leader | 228 ms | 149 ms | 5.46 s |

These tails are two to four times those of 0.1.0 with `logistic`, and one misses the target of 250 ms. An earlier run at d667103 also failed
no request, but reached 327 and 614 ms when the leader lost power. A first run, whose client machine had 4 cores and not 8, was overloaded
before any fault (SDK median 550 ms). After the second fault its generator failed 3.9 million requests and never recovered; the SDK failed none.

### Open

- Seed 1312 could not promote an ensemble within 180 s. Its three slots were saturated, so the unpromoted ensemble never reached the vote's
  floor. The refusal is documented, and only more slots end it.
- Seed 1110 got `ledger_rolled_back`, and the restore then named no lost erasure. An interrupted attempt may have committed first, or the
  archive held a deposed leader's entry for the same erasure. Neither is proven. The harness no longer interrupts that restore, and it has not recurred.
- Without a backup, an ensemble that has lost under 5% of its records still answers until the copies arrive.
- Fix 17 assumes that a cluster whose ledger names an archive still uses one.

## Does the checker find bugs?

`tests/faults/` plants ten bugs in real processes, and doctors a recorded history in twenty ways. Each must be reported
under the expected promise. Removing the stores' fsync was caught by the first whole-cluster power loss (15 objects
without a valid copy); it is not in the tests, because the run ends only at the 180 s recovery timeout.

Four planted bugs escaped at first:

- Acknowledging without waiting, and serving without a lease. The seed cut off two of three nodes at once, so nothing was
  acknowledged meanwhile. Overlapping faults can mask each other; these tests now use one fault at a time.
  Two of them escaped again in a later run, whose faults mostly hit the leader, so that no version advanced before the
  cut-off predictor's lease ran out. They now cut off a fourth node, which can hold no leader.
- Checkpoints named by position. I expected P2, but the bug stops new records from ever being trained, so the checker
  rightly reported P7. Another bug now stands for P2.
- Dropping a row from batches of three. The gateway groups requests, and the export showed that no record had been lost.

One escaped later, in CI: a fence that keeps its voter. The run had five erasures, all random, and the bug shows only if
a prediction falls between the acknowledgment and the retrain of a canary that was already trained. Detection was
therefore a matter of chance. Every run now starts with the erasure of a user who is known to be in the vote of an idle
cluster, and this bug's test paces a slice at 1 s, so that the predictions after the acknowledgment meet the old model.

For restores, a copy of the code that kept the backup's models despite later erasures was run once (seed 131, two
restores). The checker reported P2, P5 and P8.

## Review of the late changes

Each was read for a way to break P1 to P8. None of this first group needed a change.

| Change | What was tried against it |
|---|---|
| Mapped models are verified after a swap (d2bdf40) | Corruption before, during and after a swap is seen by the hash that follows the read. Repair renames a new file, so a mapping cannot turn valid again in between. The path that copies its voters had never run under faults; `mean_probability` now does. |
| A started node waits for both peers (0f8decf) | `--restore` implies a trusted disk, but the restore reads all three ledgers itself. One gap remains, see below. |
| etcd's SIGBUS counts as a refusal (960c24f) | A false match only causes a rejoin, which the two other members must commit, so it loses nothing. |
| Version checks with the leader (a7fde81) | Every takeover waits longer than the lease, or follows a resignation, before which the leader stops answering. A check never extends a predictor's lease, so P2 does not depend on it. |
| The sweep by groups | A blocked group holds the confirmed round at its own last complete one. Only models are deleted without reading the manifests, and no manifest lists a model. |
| Reserved checkpoint files | A key is indexed before its file exists, and the writer opens without `O_CREAT`. After a sweep it fails, or writes to an inode without a name. |
| Early release of a slot | The attempt stays open, so it still blocks the shard's next job and the purge, and a silent trainer's ending jobs are closed with it. |
| Supplements | Both user filters are searched, `has_erased_records` covers both segments, and a rewrite reads and replaces both. |

The gap was [known](managed-etcd-rejoin.md), and was not reproduced: a disk copy from less than a second before a power
loss has the current start counter. If that member then forms a quorum with one that had missed the same second, the
ledger reveals the loss of an erasure. An ingest does not wait for the ledger, so records of that second could be lost.

A second review, by a model that had written none of the code, covered the changes after c1e8a33:

| Change | What was tried against it | Result |
|---|---|---|
| Stepwise truncation (917ab2d) | Only batches are truncated, and only models are mapped. Every read of a batch is a `pread` checked against a digest, so a short one counts as a missing copy. The file is unlinked first, so a crash leaves no named remainder, and a second hard link is spared. | By reading: no defect. |
| Attempt ids in blocks (7279e61) | A deposed leader issues ids without a commit. All are at most the reserved id, from which its successor counts, so stores refuse or sweep their objects and their results are rejected. Pins still commit, so no export reads a stale snapshot. | By reading: no defect. |
| Overlapping groups, and the lookup on arrival (b19757e, 4f13159, c907639) | A repeat whose original is queued, admitted or archived between its lookup and its admission. It is then in `unfinished`, or `forgotten_count` has changed and the lookup is repeated. No await lies between the two checks. | By reading: no defect. |
| Start order of etcd (0449e39) | All orders of three logs: two members that are both behind the third never start without a leader. A torn last record is skipped. It closes the gap above. | By reading: no defect. |
| Prefetch reports, and no sync for a known version (7cd713b, 044768a) | Both decide only when a model is published or a request is answered, not at which version. | By reading: no defect. |
| JSON Lines through Arrow (f1c0086) | 30,000 seeded files through both parsers: odd numbers, escapes, encodings, keys and line structures. `tests/data/test_json_lines_parsers.py` keeps 1,500. | The same records and errors. The rejects file spelled a boolean differently: fixed. |
| The same reader | A flag that names a column by position. It meant the key order of each block's first row, so ids could silently come from another key. | Older defect, fixed: JSON keys have no positions. |
| All text readers | 225 variants of five small files, as spreadsheets and editors save them. | One silent misread, left: a spreadsheet's total row is imported as a record of the user `Total` if its label cell sums to 0 or 1. |
| The slow wave's replacement (8ca5093) | Five mutations of the scheduler: a floor lower by one, a fence 1 s late, a fence 2 s early, a shard that never retrains, and unlimited restarts of a job. | The first four fail the test. The fifth passed both it and the original, and only `tests/control/test_waves.py` caught it. The stream now has a shard that is erased faster than it retrains, and the fifth fails too. |
| That stream, on unchanged code | The test restarts its cluster after lowering `min_slice_seconds` from 3,600 to 0.5. | **P7 broken, fixed.** A fence had stored the paced estimate of 14,400 s, which bounds the restarts of a job, so the busy shard stayed out. The estimate is now held in memory only. |

A third review covered the changes from there to 8d56211. It found no defect.

| Change | What was tried against it |
|---|---|
| Models in groups (c588faa) | A model that waits for its announcement keeps its attempt open, so it blocks the purge, and I3 is still checked in the commit. Cancelling it is bounded like any restart, and a predictor that never loads delays it by 1 s at most. |
| The sorted job queue (1d679c9) | A stale entry is removed before its shard is queued again. Locality chooses only among shards with the same oldest erasure, so it cannot starve one. |
| The rate of fresh jobs (4c385e3) | It does not apply to erasure or rewrite jobs, and it is above the rate at which shards become due, so the queue drains. |
| Repair without manifests (e74d595) | Only a node that is no owner and holds only models skips them. Any other file changes the group's count, and the group is inspected again. |
| Fewer transfers between threads (4186714) | The existence check only skips a read. Every byte that is used is still verified. |
| Tombstones in arrays (7657b70) | A reader in another thread takes the count before the array, and the writer stores them in the other order. |
| The ledger's own process (8d56211) | A removed node's ledger now keeps answering. It holds no records, and has merged both peers. A database that is deleted during the catch-up is noticed before the first answer, and its successor is not trusted. |

A fourth review covered the changes from there to 3d570fc. It found no defect.

| Change | What was tried against it |
|---|---|
| Exemption from etcd's start order (3d570fc) | A member now claims it exactly when it runs or would start without the order. A waiting, untrusted member that is behind both others still never starts without a leader. A model of `can_start_election` with 3 log positions, every set of trusted members and every polling order (1,296 cases) had no deadlock, and never started a second member that was behind. It has no concurrent polls. |
| The counter is remembered after its write (3d570fc) | A failed write leaves file and memory equal, so the disk stays trusted. If only the directory's fsync fails they differ, and the member follows the start order. |
| Shared state keys and `create_erasure_record` (5d617d0) | The keys and the fields are the same in admission and in a restore. |
| `check_write`, and the digest of an S3 upload (9f3c5a2) | The new await precedes the liveness check, so none lies between that check and the registration for which a sweep waits. |
| Failover after a certificate error | The request was not sent. The call ends early only when every endpoint has failed verification. |
| The version token after a `fork` | The child keeps the highest version, and sends a token only if its parent did. |
| Backup threads (672df94) | A client that stops reading can delay only other backups. Pins still expire. |
| Both `record` commands refuse a cluster with records | One status call before the history starts. No check, limit or draw changed. |

### The planted bugs' margins

Violations of the expected promise in three runs of each bug, on two cores of a busy machine:

| Bug | Before | Now | Certain because |
|---|---|---|---|
| `lost_archive` | 8, 4, 6 | 9, 3, 5 | `archived_erasure` waits until the leader has dropped the erasure. |
| `fence_keeps_voter` | 4, 458, 4 | 166, 101, 93 | `frozen_trainers` ends no retrain before every predictor has answered. |
| `reversed_slice` | 31, 38, 49 | 34, 40, 26 | The final version is always recomputed. |
| `checkpoint_by_position` | 3, 3, 3 | 21, 11, 7 | The first census follows a settled ingest into existing slices. |
| `lost_record` | 2, 2, 2 | 20, 22, 4 | The first ingest now always has at least two records. |
| `unswept_checkpoints` | 8, 16, 9 | 14, 11, 8 | The first erased user was trained, and the last search follows the purge. |
| `early_acknowledgment`, `no_lease_check`, `no_sync_without_token`, `ignored_token` | Not measured | 1 to 5 each | `isolated_predictor` makes the one call that shows each, and repeats it until it is answered. Three of them need it within a lease of 30 s, not 2 s. |

Every run detected its bug, before and after, but a count of two is not a margin. d045cd9 kept the assertion and made the
fence's window 1 s long, which a stalled harness could still miss. Each scenario also runs without a bug, so the script
itself cannot be the violation.

Two other tests depended on timing. One slept 0.1 s for an fsync, and now waits for the store's confirmation. The test of
the Raft log's position failed once under load: it allowed one entry between etcd's status and the member's stop, and a
cluster that was still forming appended two. It now waits for exact equality on the running member.

The third check confirmed that these replacements are as strict, at load averages of about 40 to 140:

| Test | Mutations, each of which fails it | On unchanged code |
|---|---|---|
| The planted bugs (16d8aae) | All ten bugs, under the same assertion as before. | The three scenarios pass. |
| A corrupt copy is replaced (a4bb796) | A reader that does not report the copy. | 280 of 280 pass, with each fsync delayed by up to 0.15 s. |
| The Raft log's position (49152d3) | A term and an index that are both 1 too high, which the original's assertion allowed; an index 1 too low; no skipping of a torn record. | 8 of 8 pass. |
| The slow wave's busy shard (63c73f0) | Unlimited restarts; the stored paced estimate. | Both tests pass. |

## What the third check found

No defect of the product, and one of the harness (e1445dc). Seeds 505 and 509 reported P8, 2 and 22 times, in 17 checkpoint
deltas on disks whose objects `damage_disk` had just truncated. Each weight belonged to a record of another shard, and lay in
the last decoded block beside indexes that no record had. A delta's bitmap of blocks follows its masks in the file, and
the search clipped the masks of lost blocks to the last remaining one. It now drops those masks. Intact files decode as
before, and truncated ones are still searched. `tests/faults/test_disk_search.py` truncates a delta at every byte. The
short campaign in `tests/faults/` could have failed in the same way.

## What the fourth check found

No defect of the product, and one of the harness. Seed 708 reported P7 after 69 faults: one predictor did not answer for
180 s, and 149 erasures stayed unpurged. Fault 40 had copied that node's disk, fault 60 had declared the disk destroyed with
`remove-node`, and fault 69 rolled back to the copy. The store refused it and waited for an operator, as
[Runbooks](../../docs/runbooks.md#removed-node-does-not-rejoin) says. Seed 712, with only those two kinds, failed in the same
way at its seventh fault.

| Option | Result |
|---|---|
| Delete the copy in `remove_node` | Not built. It takes the fault out of the workload. |
| Keep the fault, and empty the disk once the store has logged its refusal | Built first. A review showed that it was less strict: it excused a refusal of any older copy, ignored a missing refusal, and added 20 s to the timeout. |
| The same, by disk id | Chosen. A disk whose removal was confirmed must be refused, and one that was never removed must not, within the usual 180 s. |

Both seeds then drew the same fault at the same position, had the disk refused, and passed. In seed 713 the removal had
found no quorum, so the store accepted the copy, and the node recovered without that action.

The seeds 708, 712 and 713 were repeated with the rule by disk id, and passed. With the product's refusal disabled, seed 712
reports P7. One start of seed 708 crashed in the harness at fault 40: an overlapping freeze ended while a disk was being copied,
and `cp` missed a temporary file. The copy is now made again in that case; no later run needed that. A second review found the
result at least as strict as before.

`kill_process` and `freeze_process` always hit the first process of a role. They now draw one, which changes no other draw.

## The runs at 3d570fc

This is the last change to the behavior of `src/`. No promise was broken.

### One machine: 768 faults

Up to eight runs shared 32 cores with other work. The seeds 708, 712 and 713 ran with the corrected `roll_back_node`; the two
failed runs above are not counted. A kind that is listed twice has twice its weight.

| `--seed` | `--fault-count` | `--node-count` | `--shard-count` | `--min-slice-seconds` | Other flags |
|---|---|---|---|---|---|
| 701 | 66 | 3 | 10 | 0.03 | `--kinds fill_disk kill_process cut_cluster_power roll_back_node damage_database` |
| 702 | 70 | 3 | 14 | 0.15 | `--predictor-count 3 --kinds kill_process freeze_process` |
| 703 | 45 | 3 | 18 | 0.04 | `--kinds restore_cluster fill_disk kill_process cut_cluster_power roll_back_node damage_database` |
| 704 | 68 | 5 | 40 | 0.12 | `--predictor-count 2` |
| 705 | 62 | 4 | 72 | 0.01 | `--placement id_block --aggregation confidence_weighted --restores` |
| 706 | 70 | 1 (SQLite) | 28 | 0.02 | `--predictor-count 2 --restores` |
| 707 | 66 | 3 | 5 | 0.27 | `--aggregation mean_probability --kinds fill_disk fill_disk fill_disk kill_process kill_node cut_node_power cut_cluster_power roll_back_node damage_database isolate_node` |
| 708 | 75 | 3 | 96 | 0 | |
| 709 | 45 | 3 | 7 | 0.08 | `--max-overlap 2 --kinds restore_cluster restore_cluster fill_disk fill_disk damage_database roll_back_node wipe_node cut_cluster_power kill_node` |
| 710 | 70 | 5 | 22 | 0.26 | `--predictor-count 2 --kinds kill_process freeze_process fill_disk remove_node damage_disk partition_one_way` |
| 711 | 70 | 3 | 9 | 0.01 | `--kinds fill_disk fill_disk fill_disk fill_disk kill_process restart_node cut_cluster_power roll_back_node damage_database` |
| 712 | 16 | 3 | 8 | 0.05 | `--max-overlap 1 --kinds remove_node roll_back_node` |
| 713 | 45 | 4 | 11 | 0.06 | `--kinds remove_node remove_node roll_back_node roll_back_node roll_back_node isolate_node kill_node` |

The faults were 244 killed or frozen processes (15 of them not the first of their role), 92 crash points, 86 killed, frozen or
restarted nodes or clusters, 80 partitions, 78 wiped, removed or rolled-back disks, 63 full disks, 47 damaged disks, 45 power
losses and 33 restores. The evidence: 12,589 erasures (the slowest acknowledged in 35 s), 22,715 ingests, 377,147
predictions with 8.8 million scores of erased canaries, 10,168 of 23,469 versions recomputed, and 3,681 disk searches for
58,946 purged records.

### Five machines: 54 faults

Five nodes of 4 cores and one client machine, with a 2 s lease, 48 shards, 0.05 s a slice, two predictors a node and seed
751. In 14 minutes: 14 power losses (two of all five machines), 17 partitions (4 one way), 11 clock jumps (+7 hours,
-3 days), 6 freezes, 5 full disks on two of the first three machines at once, and one of those three destroyed and replaced
by an empty one. The other two then failed in turn, so that the new one had to vote.

The first three full disks left up to 96 KiB free, and no counter write failed. The other two left nothing, and all three
etcd members were killed meanwhile. Both full nodes then failed to start their members with ENOSPC, which is the condition
of the deadlock that 3d570fc fixed. The cluster recovered without a restart once there was space.

The evidence: 2,495 erasures (the slowest in 26 s), 5,170 ingests, 135,495 predictions with 3.1 million scores of erased
canaries, and 3,203 of 8,106 versions recomputed. All 18,446 SDK predictions were answered. The final search of the five
disks found none of the 12,757 purged records, and every control. The peak load run was not repeated.

### Three restores after etcd majority loss

On the same cluster, idle: a backup, 12 erasures of canary users, all nodes stopped, the three `etcd` directories deleted, all
nodes started together with `--restore`, the restore, and a restart. Each restore command took 5 to 6 s at its first
attempt. After each one:

- The first prediction had a higher version, and no weight for an erased canary (60 in the end).
- Every erasure kept its id and reached `purged`. Those known to be purged before kept `purged_at` and `first_clean_version`.
- Replayed records were suppressed, the export equaled the backup less the erased users, and the audit passed.
- No disk held an erased text, user id or weight. The same search had found them on every disk before the erasures.

## The runs at 8d56211

No promise was broken.

### One machine: 739 faults

Up to nine runs shared 28 cores with other work, at load averages of up to 220.

| `--seed` | `--fault-count` | `--node-count` | `--shard-count` | `--min-slice-seconds` | Other flags |
|---|---|---|---|---|---|
| 601 | 65 | 3 | 160 | 0 | `--predictor-count 2` |
| 602 | 65 | 5 | 128 | 0.01 | |
| 603 | 55 | 6 | 24 | 0.3 | `--kinds wipe_node remove_node damage_disk roll_back_node kill_process kill_at_crash_point` |
| 604 | 65 | 3 | 12 | 0.02 | `--kinds roll_back_node cut_node_power cut_cluster_power kill_cluster damage_database isolate_node restart_node` |
| 605 | 55 | 4 | 200 | 0.005 | `--placement id_block --aggregation confidence_weighted --restores` |
| 606 | 70 | 1 (SQLite) | 144 | 0.01 | `--restores --predictor-count 3` |
| 607 | 90 | 3 | 20 | 0 | `--aggregation mean_probability --kinds freeze_process kill_process freeze_at_crash_point kill_at_crash_point partition_one_way` |
| 608 | 60 | 5 | 6 | 0.15 | `--restores` |
| 609 | 50 | 3 | 8 | 0.05 | `--max-overlap 2 --kinds restore_cluster damage_database wipe_node remove_node roll_back_node fill_disk kill_process freeze_process` |
| 610 | 100 | 3 | 8 | 0.05 | `--kinds kill_process freeze_process` |
| 611 | 4 | 5 | 32 | 0.05 | `--max-overlap 1 --extra-seconds 70 --kinds kill_node isolate_node wipe_node freeze_node` |
| 509 | 60 | 5 | 120 | 0.26 | `--kinds wipe_node remove_node damage_disk roll_back_node cut_node_power kill_at_crash_point` |

The faults were 209 crash points, 222 killed or frozen processes (27 of them the ledger), 56 killed, frozen or restarted
nodes or clusters, 86 partitions, 59 wiped, removed or rolled-back disks, 48 damaged disks, 38 power losses, 13 restores
and 8 full disks. The evidence: 15,290 erasures (the slowest acknowledged in 39 s), 28,540 ingests, 514,310 predictions
with 12.0 million scores of erased canaries, 15,538 of 34,795 versions recomputed, and 2,727 disk searches for 71,932
purged records.

From 120 shards on, fresh jobs have phases. How often their rate limit applied was not measured: the workload sends about
eight ingests a second.

### Five machines: 53 faults

Five nodes of 4 cores and one client machine, with a 2 s lease, 128 shards, 0.02 s a slice, two predictors a node and
seed 651. In 8 minutes: 14 power losses (two of all five machines), 21 partitions (10 one way), 11 freezes, 4 clock jumps
(+25 hours, -30 minutes), one lossy link, one slow disk, and one of the first three machines destroyed and replaced by an
empty one. The other two then failed in turn, so that the new one had to vote.

The evidence: 1,304 erasures (the slowest in 26 s), 2,610 ingests, 70,392 predictions with 1.6 million scores of erased
canaries, and 1,451 of 3,878 versions recomputed. All 10,356 SDK predictions were answered. The final search of the five
disks found none of the 5,556 purged records, and every control.

### A machine fails at peak load

One run of `python -m faults.peak_load` on the same machines, with the defaults (5 s lease) and two predictors a node:
40,000 predictions a second from the load generator, 1,500 from the SDK, and 5 erasures. The round trip is at least 2 ms,
and the median machine was 68% busy. Each row is one fault, over the 10 s after it. "Killed" is a power loss.

| Fault | The machine held | Generator p99.9 | SDK p99.9 | SDK maximum | Longest acknowledgment |
|---|---|---|---|---|---|
| None | | 28 ms | 101 ms | 120 ms | 0.06 s |
| Frozen | no leader | 53 ms | 57 ms | 64 ms | 5.51 s |
| Cut off | no leader | 53 ms | 55 ms | 64 ms | 5.55 s |
| Killed | no leader, no etcd member | 53 ms | 56 ms | 68 ms | 5.34 s |
| Killed | etcd's leader | 58 ms | 57 ms | 67 ms | 6.57 s |
| Killed | the controllers' leader | 60 ms | 60 ms | 69 ms | 7.90 s |
| Frozen | both leaders | 53 ms | 56 ms | 62 ms | 8.56 s |
| Frozen again | both leaders | 58 ms | 72 ms | 100 ms | 9.62 s |
| Cut off | both leaders | 53 ms | 56 ms | 62 ms | 9.29 s |
| Cut off again | both leaders | 56 ms | 57 ms | 64 ms | 8.79 s |
| Killed | both leaders | 53 ms | 54 ms | 64 ms | 8.36 s |

None of the 412,500 SDK predictions, the 11.0 million generator requests or the 1,375 erasures failed. The slowest SDK
prediction of the whole run took 291 ms, outside these windows. The target of a lease plus 5 s holds by 0.4 s.

## The runs at e0b6c57

These came before the ledger had its own process. On one machine, the seeds 501 to 513 injected 759 faults in similar
configurations. Only 505 and 509 reported anything, as described above. With the corrected search, 505 passed on this
commit, and 509 is in the table above. On five machines, with seed 551, 52 faults broke no promise in 3,907 erasures and
214,032 predictions.

## What the second check found

**The documents promised too much after a restore.** The first campaign with restores reported P4: `no_clean_model`, and
versions below the floor. The restore is right to drop those shards, and Backup and Runbooks said so, but Guarantees
had no exception and Reference said that only the deadline overrides the floor. Both are corrected.

**Clients noticed a takeover up to 1.2 s late** (262ed1a). They waited 0.5 s for the frozen leader's probe, and then 0.7 s
before the next search. They now keep asking the standbys meanwhile. With five nodes on one loaded machine, 5 erasures a
second, and the node of both leaders frozen:

| | Runs | Takeover | Longest acknowledgment |
|---|---|---|---|
| Before | 6 | 2.5 to 2.9 s | 8.5 to 9.9 s |
| After | 8 | 2.5 to 2.9 s | 8.0 to 8.7 s |

The rest is the takeover and the lease plus 5%, and a retrain for each erasure that the vote's floor keeps from being
fenced. A shorter takeover timeout was not tried, because it would depose leaders that are only busy.

**Two reports of P8 were the harness's own.** Seed 111 found purged user ids, and 143 times an id without any record, in
segments: the compressed bytes of consecutive numbers spell their neighbors. Its ids now end in six random digits. Seed
121 found 16 weights in three checkpoints that the harness had just corrupted; every one belonged to a record of another
shard. Such copies are no longer searched. Both seeds then passed.

## The run at 30aea57

After 925da44, the lead author repeated the one-machine campaign with the unchanged harness:
510 faults with the seeds 301 to 308, on one to five nodes, with restores, `id_block` and SQLite among them. No promise was
broken. The five-machine campaign has not been repeated on this commit.

## The runs at c30595d

All three ran on the `src/` of commit c30595d, and no promise was broken. They do not cover 925da44, which then changed
two waits of the supervisor and a log level. Before them, 438 faults with the seeds 101 to 124 had led to the findings above.

### One machine: 615 faults

The harness is that of 5af9a6e. The eight runs shared 32 cores with other work, at load averages of up to 400.

| `--seed` | `--fault-count` | `--node-count` | `--min-slice-seconds` | Other flags |
|---|---|---|---|---|
| 201 | 90 | 3 | 0 | `--predictor-count 2` |
| 202 | 85 | 4 | 0.3 | |
| 203 | 90 | 5 | 0.05 | `--shard-count 16` |
| 204 | 85 | 3 | 0.05 | `--shard-count 32 --placement id_block --aggregation confidence_weighted --restores` |
| 121 | 60 | 5 | 0.02 | The same with 64 shards |
| 205 | 85 | 4 | 0.1 | `--aggregation mean_probability --restores` |
| 206 | 40 | 3 | 0.3 | `--max-overlap 2 --kinds restore_cluster roll_back_node wipe_node damage_database remove_node damage_disk cut_node_power cut_cluster_power` |
| 207 | 80 | 1 (SQLite) | 0.05 | `--restores` |

The faults were 190 crash points, 97 killed or frozen processes, 79 killed, frozen or restarted nodes or clusters, 77
partitions, 52 wiped, removed or rolled-back disks, 45 damaged disks, 41 power losses, 22 restores and 12 full disks. The
evidence: 12,759 erasures (the slowest acknowledged in 37 s), 22,631 ingests, 334,652 predictions with 8.0 million scores
of erased canaries, 8,695 of 16,439 versions recomputed, and 2,722 disk searches for 62,126 purged records.

### Five machines: 52 faults

Five nodes of 4 cores and one client machine, with a 2 s lease, 8 shards, 0.1 s a slice and seed 171. In 8 minutes: 13
power losses (two of all five machines), 17 partitions (8 one way), 14 clock jumps, 7 freezes, and one of the first three
machines destroyed and replaced by an empty one.

The evidence: 1,333 erasures (the slowest in 24 s), 2,831 ingests, 69,360 predictions with 1.6 million scores of erased
canaries, and 1,262 of 2,597 versions recomputed. All 9,807 SDK predictions were answered. The final search of the five
disks found none of the 6,418 purged records, and every control.

### One machine fails at peak load

`python -m faults.peak_load` on the same machines, with the defaults (5 s lease) and two predictors a node: 40,000
predictions a second from the load generator, 1,500 from the SDK, and 5 erasures. The round trip is at least 3 ms, and
the median machine was 71% busy. Each row is one fault, over the 10 s after it. "Killed" is a power loss.

| Fault | The machine held | Generator p99.9 | SDK p99.9 | SDK maximum | Longest acknowledgment |
|---|---|---|---|---|---|
| None | | 43 ms | 51 ms | 66 ms | 0.06 s |
| Frozen | no leader | 22 ms | 55 ms | 68 ms | 5.51 s |
| Cut off | no leader | 47 ms | 59 ms | 75 ms | 5.53 s |
| Killed | no leader | 38 ms | 86 ms | 104 ms | 5.44 s |
| Killed | no leader, no etcd member | 90 ms | 108 ms | 167 ms | 5.50 s |
| Frozen | both leaders | 50 ms | 59 ms | 92 ms | 9.85 s |
| Frozen again | both leaders | 58 ms | 66 ms | 78 ms | 8.54 s |
| Cut off | both leaders | 62 ms | 83 ms | 142 ms | 8.17 s |
| Killed | both leaders | 76 ms | 109 ms | 169 ms | 8.15 s |

None of the 375,000 SDK predictions, the 10.0 million generator requests or the 1,250 erasures failed. The longest
acknowledgment of the whole run took 9.92 s, so the target of a lease plus 5 s holds, with little margin.

An earlier run, with the same takeover code (c01b223), lost both leaders four times and also failed no request. Its longest
acknowledgments were 8.32, 8.55, 9.26 and 9.99 s. In the slowest, the takeover took 2.9 s and most erasures returned
after 8.3 to 8.7 s; probably the others waited for a retrain. **That run missed the target of 250 ms for p99.9:** the
generator had 281 ms without any fault, and up to 422 ms with one. The host took 17% of one machine's busy time, so the
two machines with the most steal time were replaced before the run above. That cause is likely, and not proven.
