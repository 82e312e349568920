# What the fault harness found

[The promise check](promise-check.md) explains the method. All local runs shared a 32-core machine with other work, at
load averages of 50 to 300, so their timings say little and their schedules were unusually hostile.

## Bug 1: a model file that changed while it was mapped poisoned the ensemble (fixed)

`python -m faults --seed 4 --fault-count 12 --kinds damage_disk` reported 1,257 replies with weights of erased users,
245 versions with two scores for one input, and records missing from the vote. Every digest in the status was right.

A predictor verified a model once, when it mapped the file. To drop the shard, it later subtracted whatever the mapping
showed by then. After corruption in place, the difference stayed in the fused sums through every later version, with the
erased users' weights in it, until the process restarted. A failing disk does the same when a page is evicted and read
again.

| Option | Result |
|---|---|
| Copy every model into private memory | 512 MiB for each predictor at 1,024 shards, over the target of 300 MB. Used only for ensembles that evaluate each voter, which read the weights on every request. |
| Verify before the subtraction | Leaves a window between the check and the read. |
| Verify after the swap, and exit on a mismatch | Correct, but acknowledgments then wait for that predictor's lease. |
| Verify after the swap, and rebuild from no voters | Chosen. A swap hashes the one or two models that it has just read. |

The same command then passed. A file that is truncated under its mapping still ends the predictor with SIGBUS. It restarts,
and gives no wrong answer. The regression test is `test_model_that_is_corrupted_while_mapped_changes_no_score`.

## Bug 2: a rolled-back disk and a lagging node form a quorum (fixed)

Random rounds did not find this; reading the start-up rules suggested it, and
`journal/experiments/rollback_during_outage.py` showed it in its first run:

1. Node C is cut off. A's disk is copied. A and B acknowledge erasures and records for 8 s.
2. A and B die. A returns with the copy, C is reachable again, and B stays down for 18 s.

A and C served the old state. Versions fell from 119 to 55, durable erasures became 404, 672 replies and ingests broke P2,
and records were lost. B's return changed nothing, and no error appeared. Only one disk was lost and two ledgers were
intact, so the documented assumptions held.

A restarted etcd member accepted one peer after 2 s, and a restarted ledger after 0.5 s. That peer can be as old as the
disk. [The rejoin entry](managed-etcd-rejoin.md) had named the case, but expected the ledger to catch it; the ledger is on
the same disk and asked the same peer. A and C cannot tell this history from "B is dead and A has rebooted".

| Option | Result |
|---|---|
| Exclude the case in the assumptions | Keeps the cluster available, and fails silently when an operator restores a snapshot during an outage. |
| Every process waits for both peers | One crashed store would stop a cluster that has one machine down. |
| A node waits for both peers after its supervisor starts, unless given `--trust-disk` | Chosen. A disk is rolled back only while the supervisor is down, so a lone process still restarts with one peer. |

The cost: with one of the first three machines down, a reboot of a second stops the cluster until the first returns or
the operator vouches for the disk. The scenario now keeps every promise, and etcd and the ledger each have a test,
`test_old_*_does_not_believe_a_peer_that_is_as_old`.

## Bug 3: an etcd member with a truncated database restarted for ever (fixed)

`--seed 31 --fault-count 30 --kinds damage_database --max-overlap 1` stopped at its 23rd fault. etcd maps its database, so
it died of SIGBUS with "fatal error: fault", and the supervisor recognized only panics as a refusal of the data. The cluster
stayed on two members without repairing the third. The pattern now includes it, and the same command passes.

## Bugs in the harness

- Its search crashed on a delta checkpoint that it had itself corrupted. It now searches such a file as raw bytes.
- A full-disk fault overlapped a power loss, during which the node's file system is unmounted, and wrote 58 GB to the
  host's disk. That ended six runs, whose faults are not counted below. The two no longer overlap, and the ballast refuses
  any file system larger than a node's.
- Two runs reported a node that did not return from a power loss, with an empty `specification.json`. I first suspected a
  missing fsync in the product. The file had come from the harness's own rollback, minutes earlier, and this machine keeps
  dirty pages for 10 minutes. The harness now flushes what it writes.

## Smaller observations

- Trainers run at niceness 19. With the machine saturated and no fault active, acknowledgments that waited for a retrain
  took 30 s and more. No promise broke, but trainers need CPU that other tenants leave them.
- A clean stop of a store logged "Future exception was never retrieved" as an error.

## Runs on one machine

Each row is a snapshot of one commit. The mixed runs use 3 to 5 nodes, 0 to 0.3 s a slice, and one to three faults at once.

| Commit | Runs | Faults | Result |
|---|---|---|---|
| ba10268 | Seeds 0 to 6, mixed or of a few kinds | 158 | Bug 1. |
| d2bdf40 | Seeds 11 to 15, mixed | 500 | Clean. No power losses, node removals or damaged databases yet. |
| 1837961 to b19083f | Mixed, or of a few kinds, or held for over 70 s | 276 | Bug 3. The scripted scenario showed bug 2. |
| 960c24f | Seed 31 again | 30 | Clean. |
| 8a15f85 | Seeds 61 to 65, mixed; six faults of over 70 s | 460 | Two runs ended on the harness's unsynced copy. The rest were clean. |
| 20114b8, after all fixes | Seeds 61 to 65, mixed; seed 66, disk losses and power losses | 540 | Clean. |

The last 540 faults were 129 crash points, 105 killed or frozen processes, 100 partitions, 80 killed, frozen or restarted
nodes or clusters, 49 wiped, removed or rolled-back disks, 33 damaged disks, 28 power losses and 16 full disks. The evidence:
8,014 erasures (the slowest acknowledged in 29 s), 15,182 ingests, 263,289 predictions with 6.2 million scores of erased
canaries, 6,562 of 15,792 versions recomputed in 11,131 training runs, and 3,152 disk searches for 37,184 purged records.

## Five machines

This run and the next came before the fixes of the three bugs, the leader's version check and the trainers' supplements.

Five nodes of 4 cores and one client machine, at commit 258c66e, with a 2 s lease, 8 shards and 0.1 s a slice. 52 faults
in 8 minutes, one at a time but often before the previous recovery had ended: 14 power losses (two of all five machines),
16 partitions (9 one way), 15 clock jumps (+1 hour or -2 days, and back after 4 s), 6 freezes, and one of the first three
machines destroyed and replaced by an empty one.

No promise was broken: 1,411 erasures, 3,017 ingests, 77,526 predictions with 1.7 million scores of erased canaries, and
1,622 of 3,886 versions recomputed. All 10,726 SDK predictions were answered, through both full outages too. The final
search of the five disks found none of the 6,955 purged records, and every control.

## One machine fails at peak load

The same machines and commit, with the defaults (5 s lease), the small profile and two predictors a node. The client sent
40,000 predictions a second from the load generator, 1,500 a second from three SDK processes, and 5 erasures a second.
Traffic between these machines goes through tunnels with a round trip of at least 2 ms, which use their cores; the median
machine was 74% busy. Each row is one fault, over the 10 s after it, timed from the scheduled send. "Killed" is a power loss.

| Fault | The machine held | Generator p99.9 | SDK p99.9 | SDK maximum | Longest acknowledgment |
|---|---|---|---|---|---|
| None | | 35 ms | 48 ms | 65 ms | 0.37 s |
| Frozen | no leader | 62 ms | 70 ms | 97 ms | 5.58 s |
| Killed | no leader | 55 ms | 57 ms | 68 ms | 5.49 s |
| Killed | no leader, no etcd member | 55 ms | 45 ms | 60 ms | 5.40 s |
| Frozen | etcd's leader | 62 ms | 70 ms | 94 ms | 6.43 s |
| Cut off | etcd's leader | 54 ms | 59 ms | 72 ms | 6.33 s |
| Cut off from its peers only | the controllers' leader | 56 ms | 58 ms | 75 ms | 9.01 s |
| Killed | the controllers' leader | 61 ms | 74 ms | 138 ms | 8.34 s |
| Killed | both leaders | 58 ms | 57 ms | 68 ms | 8.18 s |
| Cut off | both leaders | 54 ms | 58 ms | 98 ms | 9.66 s |
| Frozen | both leaders | 36 ms | 61 ms | 67 ms | 10.28 s |

None of the 393,000 SDK predictions, the 10.5 million generator requests or the 1,310 erasures failed. The target for
p99.9 is 250 ms; the figures are the 50 ms after which a client sends a duplicate, plus one round trip. Without a leader
on the machine, the target for acknowledgments is 6 s, and it holds. With the leaders it is 5 s more. That holds if it
means 11 s. If it means a lease plus 5 s, the last row misses it by 0.28 s. The controllers' logs of that fault were lost
in the later power losses, so its extra 2 s over the killed case are not explained.
