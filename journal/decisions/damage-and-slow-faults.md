# Damage and slow faults in the harness

## The problem

Random faults no longer broke a promise, but directed ones did. The harness damaged objects and databases, but never the tombstone
files or the archive, and it had no fault that left a process running slowly. It judged availability only through the SDK, which
retries for long enough to hide an outage of every predictor. Two of its checks had also been loosened to get past failing seeds.

## How each fault is made

| Fault | Option | Outcome |
|---|---|---|
| Slow disk | Throttle the loop device in a cgroup | Not built: a cgroup is not private to the run, as its namespaces are. |
| | Freeze the node's file system, in a duty cycle | Chosen. It delays every write and fsync, of logs too, but no read. A helper thaws it when its input ends, so a killed harness leaves nothing frozen. |
| Slow link | `netem` | This kernel lacks it, so there is no fault that only adds latency. |
| | `tbf` in both directions | Chosen. |
| Failing peer | A wrapper of the RPC server's dispatch | It still answers pings, which is the harder case for its callers. |
| Tombstone files | Damage whatever file exists | A run has none until 16,384 tombstones have been flushed, and a damaged filter shows only when an erased user's records arrive. The fault arranges both. On 0.2.0, four such faults (seed 2001) gave 206 violations of P2 and 28 of P8. |

## Availability as a promise

Each round records the predictors and grantors that its faults may have stopped. Any other predictor with a majority of the grantors
must answer every request. On the history of seed 2003, from before leases were granted from memory, the check reports 16 outages of
a predictor, under a stalled disk, a frozen etcd and a failing leader among others. It has reported none since. It was
[later extended](stricter-checks.md) to workers and to changes of the quorum.

## Findings

1. **The archive's scrub compared only ids** (seed 2004). A leader archived a purge and died before its commit, and the next one
   archived a later time. The fault truncated the later file, and the scrub took the earlier one as enough. After the loss of the ledgers, the
   erasure's `purged_at` changed. The scrub now compares the times.
2. **The checker lacked a new status** (seed 2004): 409 for an unpromoted ensemble without a voter. It is accepted for such requests only.
3. **A restore that had lost nothing took counts away** (seeds 2008 and 2020). The restored check of null counts found this. The erasures
   of the first second after such a restore had none, because copy jobs ran between two complete ensembles. Our first guess, from reading, was
   that an interrupted restore made intact metadata look old. That was a real bug, and was fixed, but the seed failed again at the same
   fault. Our second, the deletion of an ensemble that followed, did not fit the times. A log of the plan's inputs showed the cause: the marker of unread data,
   which an earlier restore had left, stays for ever, and any marker meant "this ensemble may lack records". The first fix asked whether an older
   object still exists, which is also true when a restore is repeated before the next start. The second asks whether one is unread.
   Seeds 2020 and 2008 then passed.
4. **The harness's probe of the grantors was refused** after a change of their rules, so the first starts of seeds 2014 and 2015 injected no fault.

5. **Open: null counts after a restore without the ledger** (seed 2004, repeated on 1c6df94). 45 reports had none. Those printed are of erasures from the first seconds after the two
   restores with `--allow-lost-ledger`, with two ensembles. By reading, such a restore cannot tell that an ensemble which the backup lacks is complete, so
   copy jobs refill it, and an erasure that runs meanwhile gets no counts. The logs do not confirm that. No other check failed. The checker was not loosened.

## Runs

`python -m faults --seed SEED ARGUMENTS`, up to three at once, on 32 cores at a load average of 35 to 130. A plus sign marks uncommitted
changes. Seeds 2002 to 2005 ran without the check of each predictor. The commits differ, because the product changed throughout.

The clean runs had 324 damage faults, 113 operator faults, 168 slow ones and 165 others.

| Seed | Commit | Damage | Operator | Slow | Other | Result | Arguments |
|---|---|---|---|---|---|---|---|
| 2002 | 70a0ccb+ | 16 | 0 | 0 | 0 | Clean | `--fault-count 14 --operator-fault-count 2 --max-overlap 1 --kinds damage` |
| 2003 | 70a0ccb+ | 0 | 0 | 20 | 0 | Clean | `--fault-count 20 --kinds slow --max-overlap 1` |
| 2004 | a638650 | 17 | 9 | 0 | 11 | Findings 1 and 2 | `--fault-count 25 --operator-fault-count 12 --ensembles --kinds damage operator replace_ensemble` |
| 2005 | a638650 | 7 | 4 | 12 | 41 | Clean | `--fault-count 60 --operator-fault-count 4 --kinds default damage slow` |
| 2006 | f6bea37+ | 0 | 0 | 30 | 0 | Clean | `--fault-count 30 --kinds slow --max-overlap 1` |
| 2007 | f6bea37+ | 3 | 0 | 11 | 16 | Clean | `--fault-count 30 --node-count 6 --zone-count 3 --kinds slow kill_process freeze_process partition_one_way cut_off_zone kill_at_crash_point freeze_at_crash_point damage_new_objects` |
| 2008 | 049b993 | 12 | 15 | 0 | 14 | Finding 3 | `--fault-count 24 --operator-fault-count 17 --ensembles --kinds damage operator replace_ensemble` |
| 2009 | 049b993 | 10 | 12 | 12 | 8 | Clean | `--fault-count 30 --operator-fault-count 12 --backend s3 --worker-count 1 --kinds damage operator slow kill_worker freeze_worker` |
| 2010 | 049b993 | 7 | 3 | 19 | 44 | Clean | `--fault-count 70 --operator-fault-count 3 --node-count 5 --aggregation count_weighted --revisions --kinds default damage slow` |
| 2011 | 686d9da | 63 | 0 | 0 | 0 | Clean | `--fault-count 60 --operator-fault-count 3 --aggregation count_weighted --kinds damage` |
| 2012 | fef52d8 | 28 | 14 | 0 | 0 | Clean | `--fault-count 25 --operator-fault-count 17 --backend existing_etcd --kinds damage operator` |
| 2013 | e0a23b1 | 21 | 4 | 3 | 10 | Clean | `--fault-count 30 --operator-fault-count 8 --ensembles --node-count 6 --zone-count 3 --kinds damage cut_off_zone lose_most_disks lose_all_disks roll_back_cluster replace_ensemble` |
| 2008 | cecdb05 | 12 | 15 | 0 | 14 | Finding 3 | `--fault-count 24 --operator-fault-count 17 --ensembles --kinds damage operator replace_ensemble` |
| 2014 | f78d134 | 32 | 15 | 0 | 0 | Clean | `--fault-count 30 --operator-fault-count 17 --worker-count 1 --revisions --kinds damage operator` |
| 2015 | f78d134 | 10 | 10 | 0 | 0 | Clean | `--fault-count 10 --operator-fault-count 10 --ensembles --node-count 5 --kinds damage_new_objects damage_tombstones restore_running_cluster restore_twice_at_once unmount_archive misuse_quorum recover_during_quorum_change recover_across_quorum_change misuse_ensembles recover_across_promotion rotate_secrets recover_across_rotation` |
| 2016 | 5878d57 | 34 | 0 | 40 | 0 | Clean | `--fault-count 70 --operator-fault-count 4 --node-count 6 --zone-count 3 --aggregation count_weighted --kinds damage cut_off_zone stall_disk answer_with_errors refuse_connections` |
| 2017 | 506c878 | 0 | 9 | 0 | 5 | Clean (forced interruptions) | `--fault-count 5 --operator-fault-count 9 --ensembles --kinds restore_cluster replace_ensemble` |
| 2008 | 63efbeb | 12 | 15 | 0 | 14 | Finding 3 | `--fault-count 24 --operator-fault-count 17 --ensembles --kinds damage operator replace_ensemble` |
| 2018 | 63efbeb | 3 | 9 | 0 | 5 | Clean (forced interruptions) | `--fault-count 8 --operator-fault-count 9 --ensembles --kinds restore_cluster replace_ensemble damage_new_objects` |
| 2019 | 63efbeb | 14 | 4 | 21 | 11 | Clean | `--fault-count 45 --operator-fault-count 5 --aggregation count_weighted --kinds damage slow operator kill_at_crash_point cut_node_power` |
| 2020 | 9a161e8+ | 0 | 6 | 0 | 4 | Finding 3, after its first fix | `--fault-count 4 --operator-fault-count 6 --ensembles --kinds restore_cluster lose_metadata replace_ensemble` |
| 2021 | 7f06cdd | 0 | 5 | 0 | 4 | Clean | `--fault-count 4 --operator-fault-count 5 --ensembles --kinds restore_cluster lose_most_disks replace_ensemble` |
| 2022 | 10312ab | 0 | 3 | 0 | 3 | Clean (forced interruptions) | `--fault-count 3 --operator-fault-count 3 --ensembles --kinds restore_cluster lose_metadata replace_ensemble` |
| 2020 | 10312ab | 0 | 6 | 0 | 4 | Clean | `--fault-count 4 --operator-fault-count 6 --ensembles --kinds restore_cluster lose_metadata replace_ensemble` |
| 2023 | 1c6df94 | 32 | 0 | 0 | 0 | Clean | `--fault-count 30 --operator-fault-count 2 --kinds damage` |
| 2024 | 1c6df94 | 32 | 0 | 0 | 0 | Clean | `--fault-count 30 --operator-fault-count 2 --node-count 6 --zone-count 3 --kinds damage` |
| 2008 | 1c6df94 | 12 | 15 | 0 | 14 | Clean | `--fault-count 24 --operator-fault-count 17 --ensembles --kinds damage operator replace_ensemble` |
| 2004 | 1c6df94 | 17 | 9 | 0 | 11 | Finding 5 | `--fault-count 25 --operator-fault-count 12 --ensembles --kinds damage operator replace_ensemble` |
