# After a crash of 48 nodes, predictions return only after 52 s

Status: fixed.

## Found by

[A run at full size](../decisions/large-runs.md#a-crash-of-all-nodes-under-load), which checked the [fix of cold sums](serving-saturated-reducers-never-finish.md) on separate machines.

## How it showed

All nodes were killed and started under load. A leader ran after 17 s, and 4,024 of the 4,096 shards voted. The first predictors answered 35 s later. The runbook promises 503 for 10 s, or until the first shard is retrained.

**The question, written before the runs:** which step takes the 35 s: the reads of the models, the search for those that the crash lost, repeated sums, or the leader's pacing? A search asks every store, and only 32 or more nodes form several rows,
so 12 local nodes on shared CPUs cannot show it. 48 small machines with 4,096 shards and few records have the same models and the same calls.

The runs had 5 machines of 4 cores and 43 of 2, TLS, 1.5 million records, 3,000 new ones a second in ten requests, and 3.5 erasures a second. All but the first also had 20,000 predictions a second. Every process logged its loads, sums and reads.

**The limit.** The models are 4,096 times 262 kB, or 1.07 GB. Each node has its 22 MB on its own disk, which is 0.2 s at 125 MiB/s, and sends under 1 MB of stripes. Every node opens about 100 TLS connections. The leader activates its first version after 2 s.
So predictions could return about 3 s after the leader.

## Cause

**The crash had lost nine models in ten.** A store wrote a model after 20 s, and steady ingest replaces each every 26 s. The status counted their shards as voting, because the leader did not know.

| The first run, f66e6679 | s from the start |
|---|---|
| The roles' processes run; a leader | 2 to 5; 6.2 |
| One traced reducer ends its first partial sum, with 77 of 84 models lost | 29 |
| Most predictors report lost models | 47 |
| **Half of the predictors answer** | **50.1** |

1. The search for a lost model calls all 48 stores in turn. Reducers and repair made about 800,000 such calls. The median machine was 70 to 86% busy until the end.
2. A predictor learns of a loss only from a whole sum, and each activation cancelled those in progress. So the leader dropped nothing. Predictions returned once ingest had replaced every model.
3. That took one ingest interval, because the job for a lost model counted as an ingest job if the shard had live records, and waited for their rate.
4. On three local nodes, the reports did arrive, and predictions still took 22 s after the leader. Each load that failed for another reason restarted the 10 s after which the floor ends. Each retrained model also ended the pacing.
5. Reducers began on the configuration's owners, before their stores had the stored placement. A third of each first sum was then another node's models.
6. Every store read all 4,096 manifests, 16 at a time, before it would delete an old record. Those 200,000 calls took 16 s and half of each store's core.

**Wrong guesses.** The slow peers and the ten versions a second were effects. I also took the reads of 6 for trainers' reads of batches, until a run counted them by kind.

## Fix

The rule: **the leader, and not a sum, finds out which models a crash has lost, and a crash loses few.**

- While no predictor serves, the leader asks each store once a second which voters' models it has. Those that none has are dropped and retrained like reported ones.
- A store writes a model after 2 s, except in a wave. That is 8% of the interval, and the floor allows the loss of 25%.
- Causes 3 to 6 each got a small change. A lost model is retrained as an import. The 10 s run until the predictor serves. Only a version without any lost model ends the pacing. A reducer's first sum waits for the placement, and a store verifies 100 manifests a second.

| The same shape, on other machines for each row | Lost models | Leader, s | Half answer, s | After the leader, s |
|---|---|---|---|---|
| Before | About 3,700 | 6.2 | 50.1 | 44 |
| 2 s, causes 3 and 4, and the rejected search below | 280 | 6.2 | The first at 26.8, when the run ended | 21 or more |
| 2 s, the leader's inspection, causes 3 to 5; two crashes | 7; not counted | 11.2; 10.8 | 22.9; 21.2 | 12; 10 |
| All, with a wait of 1 s for the placement | 7; 268 | 6.6; 10.5 | 11.3; 21.6 | 4.7; 11 |
| **All; two crashes** | 6; 7 | 6.4; 7.6 | **13.2; 15.0** | 6.8; 7.4 |
| All, but with 20 s for models, like a crash in a wave | 4,033 | 7.9 | 22.7 | 15 |

The hosts took up to 13% of the CPU time, and the changes were not measured singly. In the second crash of the fourth row the stores got the placement after 1.3 s, so the wait is now 3 s.
In the last row, 2,564 shards voted at first, and all after 31 s. The run at full size has not been repeated. Its leader came after 17 s, so the target of 20 s needs a faster start there too.

**Rejected: a cheaper search in the reducers.** After its first lost model, a sum asked every store about all its others at once, and so did repair. With nearly all models lost, nothing was served in 42 s.
The first eight searches of each sum still ran, substitutes repeated them, and no report reached the leader.

**Rejected: dropping below the floor at once** when every store has answered. A small cluster retrains everything in 2 s, and would answer from one shard meanwhile.

**What remains** is the time before the leader, which was 6 to 16 s. In the one slow start that was traced, the supervisors spent 4 s in their checks of the archive's bucket, a single Garage process. etcd's start takes another 3 to 7 s.

## Cost

- Nearly every model is now written twice. By count, that is 1.5 MB/s and six files a second on each of 48 nodes, and 4 MB/s on each of six. On the medium profile, [a uniform wave's purge takes 18 s instead of 16](../decisions/cost-of-fixes-0.9.0.md).
- After a store's start, purges wait 1 s for each 100 shards: 41 s at 4,096.
- A reducer that starts without a leader delays its first sum by 3 s.

## Tests

- `tests/services/test_model_inventory.py`, with 48 nodes
- `tests/services/store/test_buffered_objects.py::test_fast_model_is_written_long_before_a_checkpoint`
- The last two tests of `tests/control/versions/test_unreadable_models.py`
- `tests/control/versions/test_activation_pacing.py::test_activation_is_paced_while_the_committed_version_has_another_lost_model`
- `tests/services/test_cold_sums.py::test_first_sum_waits_for_the_stored_placement`
- `tests/services/store/test_sweep_guard.py::test_started_store_verifies_the_manifests_of_other_nodes_at_a_limited_rate`

The simulation has no inspection. With random results injected into it, 150 seeds kept every promise.
