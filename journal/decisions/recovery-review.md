# Reading the one recovery against the paths that it replaced

The new recovery, the archive's checks, the tombstone caches and the readers were read beside the code of 0.2.0, rule by rule. Then the
known faults were replayed on real processes, with variations, and the manual's commands were typed as written. Each fault below was
reproduced first, and has a test.

## Recovery

| Steps | Result | Cause | Fix |
|---|---|---|---|
| Lose every disk, and restore while the archive is not mounted | An erased user was served, and the cluster was `healthy` | `--allow-lost-ledger` had become the consent to skip an archive, and this restore always needs that flag. 0.2.0 let no flag skip an unreadable one, but took an absent one for empty. | Only `--skip-archive-check` skips it. |
| Restore into a new directory without `--config`, as the manual shows | The erased user returned, with no warning | The backup names its archive, but only the configured location was searched for another owner's. So it was in 0.2.0. | The recorded location is read, and a restore requires it. |
| Lose every disk, kill the restore before its commit, and repeat it | No lost ingests were reported | The first attempt's objects looked like disks that are newer than the metadata. | Objects count only in an epoch that an archive knows. |
| Start with `--skip-archive-check` on rolled-back disks | The log said "Nothing is lost" | The unread archive was a field of the report, and not a finding. | It needs an acceptance. |
| Without an archive: roll back, restore from the disks, and restore a later backup | The backup's proof of the rollback was ignored | Any later epoch counted as having dealt with it. | Only if the backup's cluster had an archive. |
| Move the archive, delete the old one, and restore an earlier backup | Refused | The backup's archive was required beside its successor. | The ledger's later record supersedes it. |
| Start on empty disks with an omitted setting whose default has changed, erase a user, and restore | Refused, for another specification | An empty manifest and the erasures counted as data of the new model. | Erasures are compared by their id rules and placement. |
| `restore --discard-newer-records`, from a deleted ensemble's backup | "Restored 0 records" | It counted the promoted ensemble before the copies. | It counts the largest. |

The first four are one kind: a consent or a report that was right for the case in its test, and was not tried in the disaster that it is for.

Requiring the original's archive breaks one documented use: a rehearsal without `--config` has no keys for an archive in a bucket, and now needs
the flag. A warning was the alternative, but the same command replaces a lost cluster, and nothing can tell the two apart.

## Erasure lists

The check for a second field made `erase --file` start with a preview, so an erasure now depended on reading records.

| Steps | Result | Fix |
|---|---|---|
| Erase a list of ids such as `@ann:example.org` while a restore's records are copied, as the runbook says to | 409, and nothing was erased. The preview had taken the stricter pin of an export when the two were merged. | A preview has its earlier pin. It may count too few records meanwhile, as in 0.2.0. |
| The same while a manifest is lost | 503, and nothing was erased | The list is erased, and the command then exits with 1 and says what it could not check. |

## Deleted rows

Files without a deleted row were refused for a decimal zero (`0E-10`), a `BIT` of zero, `infinity`, `2999-12-31`, and columns such as `can_delete`
and `num_deleted`. One truncation (`t`) in a change log hid its deletions. I first added `-1` to the unset values too, and took it out: in Access
it means true. A moderator's `action` that holds only `remove` is still refused, and `removed_at` is not recognized.

## Tests

- The random histories had stopped sending undated corrections under retention, because their model could not give them a date. It now
  computes the date, and each round sends ten, across restores, promotions and rollbacks.
- The harness's check of null counts is byte for byte that from before it was loosened, and it interrupts every kind of restore again.

A second pass ran the tests that had never been seen to fail on 0.2.0. Each fails there, and passes now.

| Test | On 0.2.0 |
|---|---|
| `test_node_that_joins_beside_a_lost_member_is_stored_as_a_voter` | A learner stays stored with Debian's etcd 3.5.16. With 3.4.23 the test passes, so it guards nothing there. |
| `test_pytorch_model_conforms_and_learns` | `BufferError` with torch 2.8.0. `scripts/check-examples` installs a later torch. |
| `test_rewrite_gives_a_model_of_the_first_release_its_checksum`, and the stored cluster of format 1 | The rewrite returns no model, and the objects are never migrated. |
| `test_alert_rules_pass_promtool` | An unreachable archive is only a warning, and an old backup raises nothing. |
| `test_time_of_the_last_backup_is_a_metric_that_survives_a_restart` | There is no such metric. |
| `test_unreadable_file_is_reported_until_it_is_removed_and_repaired` (new) | No `archive_damaged`. |
| `tests/system/test_stalled_disk.py` (new) | A prediction hangs while the leader's ext4 is frozen. |

On one machine, a slow disk did not reproduce the outage of every predictor that 0.2.0 had on 16. With one node of three frozen, for 9 s
or in periods of 0.8 or 2.5 s, that node's predictor failed in all nine trials, and the two others in none. The new code failed no
prediction in the same nine. With one node's objects behind `bindfs` at 10 to 100 kB/s, on three and on five nodes, 0.2.0 failed none in six
waves. So the test of a committed version that nobody can load still deletes the models.

## Reading the fixes

| Fault | Fix |
|---|---|
| When the check of a list failed, `erase --file --results` erased the users, but discarded the results file and did not name the erasure. | The error is raised after the file is complete, and has the id. |
| A trainer's buffer was returned to the free list before it left the set of open ones. A job that took it in between kept it after a cancellation. | It leaves the set first. |

## What held

- Zeroing or truncating a running node's tombstone file during a wave.
- A fourth node that was frozen through a rollback and a restore of the others.
- A cluster of 0.1.0 that was upgraded, given an archive, and then lost every disk.
- A snapshot from before a move of the archive, started without `--config`.
- The loss of the archive's only entry file, followed by a rollback, which was refused.
- A rollback to before a retention cutoff.
- A cluster of 0.2.0 with etcd and two ensembles: upgraded, rolled back to a snapshot from before the upgrade, restored from its old
  backup, and restored again after the loss of every disk. The weights and the erasures' counts were right after the rollback, and no erased user returned.

## Open

- If every disk is rolled back and the metadata is lost too, `restore --from-disks` reports no lost ingests. The change counter is only in the
  metadata, so nothing dates the disks. Storing it with the ledger's watermark would.
- A valid table is refused, with no flag to accept it, if a later line of a quoted comment starts like an id: `12, High Street`.
- Under retention, an undated record with a revision above 0 needs its original. An export that has one does not import into a new cluster.
