# The independent check of gRPC, the feed, backups, volumes and the long lease under faults

A model that wrote none of the product checked the changes after 36e7e1b1 as they merged, against [the list of promises](promise-list.md#added-in-080). It began with what
[earlier](operations-and-pipelines-check.md#not-covered) checks had tried only in a script, or not at all. Each row names its commit, and says nothing of a later one.

## Findings

All three are one bug: [a replaced cluster kept serving](../bugs/identity-unreadable-claim.md), which breaks P2. The claim was written by hand, and no replacement ran. A replacement waits 10.5 s.

| The claim | The original | Last answer before the fix | After it | Fixed in |
|---|---|---|---|---|
| Damaged | Runs | 5.7 s | Not repeated | |
| Readable | Its controllers were just killed | 8.3 s | Not repeated | |
| Damaged | The same | **All 30 s that were watched** | 7.9 s | 9bb8d382 |
| Readable | The same, and its ledgers are frozen | **All 30 s** | 7.3 s, with a damaged claim | 9bb8d382 |
| Its read hangs | Runs | **All 22 s**, after the first fix | 8.7 s | 55053b06 |

Three new inputs after the fixes stopped it within 7.9 s: killed controllers with a frozen etcd, with a dangling link as the claim, and with a hanging read and frozen ledgers.
The first finding came from reading the earlier fix, which had changed only one of two branches. No history showed a loss or a wrong answer.

## What the replayed history gained

[Four options](../../faults/README.md#the-replayed-history) turn the earlier scripts into recorded clients and faults, so their replies meet the same checks as the others. For example, an item of the feed that says
`acknowledged` starts P2 for that erasure. The checker reported each of 15 corruptions of seed 11007, and 11 of seed 11006, among them one for each new rule. Nobody else has reviewed these additions.

**Can a returning volume lose or leak?** Its ledger and etcd lack what was committed with its successor's vote. So the fault freezes one peer, commits an erasure, freezes the other peer, and starts the old volume beside the first
for 20 s. A quorum of those two would lose the erasure. Meanwhile a client asks the returned gateway for purged users. In eight returns of seeds 11003 and 11109, five of them in that order, nothing was lost or exported, and each disk was clean once its node was ready.
Until its sweep, such a volume does hold purged records, as the manual says.

**Purges in place.** The harness had no crash point within one. A patch replaced its points with six steps of the overlays, and cut the power of that node or of all while the store is frozen there.
New points would change the faults that the tests' seeds draw, so it became [a group of its own](checks-missing-from-ci.md).

## Histories on five shared cores

| Commit | Seed | Cluster | Faults | Acknowledged erasures | Result |
|---|---|---|---|---|---|
| 36e7e1b1 | 11001 | Shipped defaults, padded records, corrections; kills and power losses | 36 | 875 | **P4:** one timeout. |
| 36e7e1b1 | 11002 | gRPC, the feed, backups | 12 | 460 | No violation, but the recorder crashed before its restores. |
| 36e7e1b1 | 11003 | Returning volumes | 6 | 805 | **P4:** two predictions. |
| 36e7e1b1 | 11004 | A long lease: five changes of the quorum, and three restarts of the grantors | 8 | 417 | **P4:** four predictions. A first attempt had ended in an error of the recorder. |
| 36e7e1b1 | 11005 | The patch above: 14 kills and 6 power losses within a purge | 20 | 805 | **P4:** three timeouts. |
| bff854d1 | 11006 | A long lease, twice past a deadline without a leader and within a change of the quorum | 5 | 288, 15 of them after the deadline | **P4:** nine predictions. P6 held at the worker. |
| 55053b06 | 11008 | Ensembles, a worker, operator faults | | | Stopped after its first fault, to free the machine. |
| 15474469 | 11108 | gRPC, the feed, backups and two restores; labels | 7 | 251 | No violation. |
| c8f045da | 11007 | The same, with partitions | 9 | 304 | No violation. See below. |
| c8f045da | 11104 | Five nodes in three zones, ensembles, a worker | 16 | 492 | Every promise held. |
| c8f045da | 11107 | Shipped defaults, ensembles; three restores from the disks | 7 | 453 | Every promise held. |
| c8f045da | 11111 | A tiny transformer, S3 | 5 | 64 | No violation. |
| c8f045da | 11109 | Returning volumes | 2 | 334 | No violation. |
| c8f045da | 11106, 11110 | S3 with operator faults; a long lease | | | Stopped within two minutes, to free the machine. |

Each run of `faults.replay` also restarts every node in turn, and lowers the retention.

**The five reports of P4** came at load averages of 100 to 650. In each, no other promise was broken. That starvation caused them is an inference from the following, and no seed was repeated.

- In 11001, all three predictors and the SDK took 3.2 s in the same instant, and the client's own timeout of 2.5 s fired after 3.8 s.
- Seeds 11003 and 11004 were separate clusters, and five of their six failures ended in the same 0.2 s. Both recorders had logged nothing for over 6 s, as that of 11004 also had during the sixth.
- During the timeouts of 11005, those two recorders stalled too.
- In 11006, the four failures that were examined fell in 9 s in which etcd, the grantors and the controllers all missed their probes, and the recorder stalled. They also fell in a change of the quorum.

The stalls also thinned these histories: in one fault of 40 s, the worker was asked only three times.

**Seed 11007 ran three times.** At 131fdefe, a restarted node's process ended without any output. The recorder had forked beside gRPC's threads, which is the probable cause, and it no longer does. The second run was stopped to free the machine.
Neither was checked.

## Eleven histories at once

These ran at f7a2de72 on 32 CPUs, in 401 s, at load averages of 75 to 120. **None showed a loss or a wrong answer. Two reported P4**, which is [an open bug](../bugs/serving-late-sums-refuse-requests.md). No seed was repeated.

| Seed | Cluster | Faults or steps | Acknowledged erasures | Result |
|---|---|---|---|---|
| 12001 | `faults.lifecycle`: seven nodes join, and seven are drained | 8 | 585 | **P4:** 12 predictions at one node. |
| 12002 | The same: a rotation of every secret, and an upgrade | 7 | 728 | Every promise held. |
| 12003 | Shipped defaults, padded records, corrections | 20 | 515 | Every promise held. |
| 12004 | Five nodes in three zones, ensembles, a worker | 16 | 486 | Every promise held. |
| 12005 | Damage, slow faults and agents | 12 | 246 | Every promise held. |
| 12006 | S3; the loss of the leader, of the metadata and of all disks | 7 | 335 | Every promise held. |
| 12007 | Ensembles; a backup and two rollbacks of every disk | 7 | 350 | Every promise held. |
| 12008 | gRPC, the feed, backups and two restores; labels | 7 | 252 | No violation. |
| 12009 | Returning volumes | 2 | 389 | No violation. |
| 12010 | A long lease | 3 | 257, 11 of them after the deadline | No violation. |
| 12011 | A tiny transformer, S3 | 5 | 73 | **P4:** one prediction. |

## A changed fault test

Since db715aa6, a stall of the harness's event loop counts as 0.25 s of a call's timeout at most. This check read that change and its tests, and planted no fault against it. The limit of 2.5 s is unchanged while the harness runs.
A predictor that is late during such a stall now gains the stall's length, less 0.25 s. Before, the harness reported every predictor then, late or not.

## Not covered

- The paths of large clusters and waves: only seed 12001 had over five nodes, and every run had few shards and short lists.
- A real replacement beside an unreadable claim, and a restore with `--replace` from a bucket. The feed across a recovery was left to the earlier scenario.
- Returning volumes with five members or with S3. The availability of a worker with a long lease.
- The weights of neural models or of several labels in checkpoints and buffers after a purge. Identity, but for the claims above and the restores.
