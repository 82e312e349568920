# The independent check of operations, pipelines and the faster purge

A model that wrote none of the product checked the changes after 64742d8f as they merged, against [the list of promises](promise-list.md#added-in-080). It had four cores, on which 10 to 50 threads were
usually runnable, so no time here is a measurement. Each row names its commit, and says nothing of a later one.

## Findings

| Finding | How it was found | Outcome |
|---|---|---|
| **P1.** With a bucket, empty disks and an unmounted archive, `restore --from-disks --allow-lost-ledger` succeeded, and a purged user could be ingested again. | [A port of a test](fault-test-review.md#release-080-twenty-files-again) had dropped that step. | Fixed in a5195793, with the restored test. |
| **P2.** A cut-off worker with a long lease served an erased user after the acknowledgment, if the nodes came back without `long_lease_seconds` from a rollback or from `restore --from-disks`. | A lease of 70 s, and an acknowledgment after 19 s. The recovery had forgotten the setting, which only the archive's claim still had. | Fixed in 739a5bba. Both now acknowledge after 78 s or more, and the worker's last answer is at 70 s. |
| **A missed erasure.** `expunge consume` accepted a rounded id of 19 digits if another message of its batch had an exact one. Alone, it was dead-lettered. | The check of rounded ids assumed one writer for each request. | Fixed in d74d4a6c, and repeated at the gateway. |
| A worker exited during a rolling upgrade. | Its token depended on the digest of a struct to which a release may append a field. | Fixed, with two more such digests. At 8dbc9131 the worker ran on, and blocked the finalization. |
| A cluster got no leader after a `restore --replace` that had started before its empty nodes had founded a quorum. A second restart healed it, and nothing was lost. | It first looked like starvation. The third occurrence was inspected while it hung: two ledgers kept a record of generation 0 that the restore had sent. | Fixed in fe195620, and repeated. |
| The harness's last search could precede the last model's delayed write, and then failed its control. | Seed 2 of the workers' campaign | A second search follows. The first is unchanged, and the product's author confirmed that this is as strict. |
| A flood's result was cut at 128 KiB, which crashed the harness. | Seed 9315, with `PYTHONUNBUFFERED` | It is written through a buffer. |

## Histories

"Small entries" means that `MAX_SMALL_ENTRY_BYTES` was edited to 64, so that a job reads only its shard's tombstones after any list of three ids. Padded records make the purge clear segments in place.

| Commit | Seed | Cluster | Faults | Acknowledged erasures | Result |
|---|---|---|---|---|---|
| 64742d8f | 9207 | The harness: 5 nodes in 3 zones; default and slow faults | 28 | 785 | Every promise held. See below. |
| a81243d5 | 9301 | **7 nodes**, 24 shards, corrections | 24 | 739 | Every promise held. |
| b1d8f75a | 9302 | Ensembles, a worker, padded records; damage, a copy and a rollback | 23 | 1,491 | Every promise held. |
| f1ca6af5 | 9306 | Small entries, a worker, corrections | 24 | 614 | Every promise held. |
| 8177a1b1 | 9308 | Padded records, corrections; power losses, crash points, damage, old and full disks | 30 | 758 | Every promise held. |
| 784a1464 | 9310 | S3, 4 nodes, padded records; operator faults | 12 of 15 | 755 | **P7:** a rollback took over 180 s. See below. |
| 1730f690, 77b661a1 | 9310 | The same, to time that rollback | 15 each | 838, 837 | Every promise held. |
| 5f314beb | 9311 | Small entries, ensembles, padded records | 20 | 923 | Every promise held. |
| 46f898f7 | 9313 | As 9308, with 4 nodes and slow disks | 26 | 551 | Every promise held. |
| 8bf72f01 | 9314 | The harness's own settings, 5 nodes, a worker; the loss of most disks, and a missed deadline | 11 | 420 | Every promise held. |
| 3962e1ed | 9315 | The harness's own settings, 5 nodes; a flood, a rotation, and a restore across one | 3 | 917 | Every promise held, after the fix of the flood. |
| 6cbcf12e | 9316 | Padded records, corrections, a worker | 20 | 457 | Every promise held. |
| a81243d5 | 9303 | `faults.replay`: **partitions under TLS** | 6 | 276 | 162 voters and 1,526 predictions recomputed. No violation. |
| a3ef34ef | 9305 | Lists of 6,000 ids, labels; partitions, ledgers and reducers | 14 | 628 | 1,171 and 3,257. No violation. |
| d74d4a6c | 9304 | **A `TorchModel`** with dropout and two labels, S3; partitions | 10 | 449 | 286 and 3,032. No violation. |
| 9a58d9b1 | 9307 | **Two releases** in turn, S3, labels | 16 | 697 | 611 and 5,129. No violation. |
| 43c3969b | 9309 | 10,000 initial records, and an ensemble of two shards with labels; stores and trainers | 12 | 474 | 185 and 948, of 60 versions of each ensemble. No violation. |
| 2230bd9e | 9312 | A tiny transformer with its subword branch, lists of 6,000 ids | 8 | 84 | 87 and 359, of 25 versions. No violation. |
| 3ea757fa | 9317 | S3, labels, lists of 6,000 ids; partitions | 8 | 468 | 402 and 2,842. No violation. |

The harness ran with `--shipped-defaults`, except where a row says otherwise.

- **Seed 9207** had [46 failed predictions](scale-and-models-check.md#histories) at 69aec101, at a load average of 150. At a load of 22 to 32, and with the fix of short pauses, none of 29,026 failed. The earlier
  command was not recorded, so this one is rebuilt from its description. That the timeouts came from the load remains an inference.
- **Seed 9310** failed while two to four other clusters shared its four cores. The cluster was healthy and advancing, but a job on 170 records took 4 to 16 s, and trainers run at a low priority. The step
  includes two purges under steady erasures, and three starts. Without those clusters it took 86 and 87 s, of which the purges had about 70. So starvation explains it, and the limit has a margin of only two.

## Scenarios without a finding

- **Results for each item**, at b1d8f75a: 265 generated records, most of them invalid, each got the result that it gets alone, and the stored records were the same.
- **Seeds**, at 5c433abe: a second machine with the name of a running member or non-member under `replaced_volumes_are_destroyed`, a member at a new address, and a restore that listed three of six nodes. No purge was reported early.
- **The consumer**, at f1ca6af5: terminated, killed and frozen, beside a killed cluster and a frozen node. The 14,168 records were exact, all 32 bad messages were dead-lettered, and the log had no id.
- **The feed**, at 8177a1b1: ten cursors across two failovers, a rollback and a replacement. Each of 125 erasures appeared in four states, in order, and kept its caller and reference.
- **Rotation and gRPC**, at 7442ead9: three rotations of five secrets, one with a member down and one without waits. 6,070 gRPC calls saw no older version and one score for each, and none failed on a running cluster's node. A revoked token was refused on an open channel.
- **Backups in a bucket**, at bd4f1b5b and 43c3969b: killed and overlapping runs with `--keep-days` of 20 s. No erased user stayed longer. Another cluster and a copy could not use the prefix. The first two searches read the wrong prefix, which their control showed.
- **Overload**, at 8dbc9131: 2,500 single erasures at one gateway, with the controllers frozen for 4 s. None of the 1,484 that got 429 was applied, and each of the others was.
- **Upgrades**, at 523872a7: a backup from before the finalization keeps the cluster version, also on empty disks. The old release can neither start, back up nor restore afterwards.

## The reproductions of 0.3.0

The 154 scripts that had shown the bugs of 0.3.0 ran at a81243d5. A few that set their own `PYTHONPATH` ran on a later commit. 109 passed unchanged, and 35 more after these ports, at e4dd0afc and 2230bd9e.

| Port | Reason |
|---|---|
| Base ports 15 apart, in 18 scripts | A node has 12 ports, and had 10. |
| `--replace` with each restore onto empty disks | [The identity is declared](../../docs/concepts/identity.md). |
| A real archive in place of `"none"`; `"undated"` in a correction; `--count` for a list of short numbers | These are required now. |
| A module's path, and the titles of forked processes | They changed. |
| No wait for a purge or for health beside a lost disk, and none for a predictor's closed port | The first two need `remove-node`. The last did not see the port closed, probably because the restart is faster. |
| None, for two scripts | One met a reinstallation of the packages. The other, with 15,000 concurrent erasures, timed out on starved cores, and later took 90 s. |

`old_backup_ignores_absent_archive` passed with the program of 0.2.0 and `--replace`, at 8bf72f01. That leaves nine.

| Script | Result | Explanation |
|---|---|---|
| `restarted_grantors_stop_predictions` | **Shows its bug** | It is [a known issue](../bugs/serving-restarted-grantors.md). |
| `http_erasure_misses_damaged_id` | Reports its bug | It stores `2201.0` with `verbatim_ids`, which now declares another user. `erase` exits with 3, because nothing matched. |
| `crashing_jobs_are_not_reported` | No longer applies | It counts crashes of the trainer, and a plug-in now crashes only its own process. The health had `jobs_failing` throughout. |
| `rollback_across_directory_move`, `snapshot_elsewhere_ignores_absent_archive` | No longer apply | The start at another path is refused without `--moved`. `tests/system/test_cluster_identity.py` has both with the flag. |
| The two `rehearsal_on_removed_nodes_...` | No longer apply | A test restore needs `--copy` and its own id. `test_copy_on_two_replaced_machines_gets_its_own_prefix_and_archive` is the port. |
| `large_ensembles_crash_leader`, `voter_pages_exceed_transaction_limit` | **Not decided** | Their 16,384 shards did not train in time on shared cores. A second attempt of the latter was stopped after 240 s. `tests/storage/metadata/test_largest_version.py` commits that version. |

## Not covered

- A real Kafka broker. The image and the chart. A GPU.
- More than seven nodes. A change of the quorum, or P6, beside a long lease.
- The weights of neural models or of several labels in checkpoints and buffers after a purge. Disk faults under TLS.
- One failure of `tests/faults/test_worker_campaign.py` in CI, at a load of 300: a worker had no lease 12 s after its freeze. Its history was deleted before it was read. Four runs here did not repeat it.
