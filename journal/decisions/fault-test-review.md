# Review of the changes to fault tests

A wrong fault test must be replaced by one as strict. A model that wrote none of these changes compared them with their originals.

## Release 0.8.0, the last changes

The review read what the earlier ones had left out, and each removed line in `tests/` and `faults/` after 36e7e1b1.

### Restored

| Test | What was lost | Now |
|---|---|---|
| `test_backup.py` | Its test of packed checkpoints on both sides of a durable one was deleted, because a backup has no checkpoints. A restore still copies them with the same code. | The same assertions run on that copy, in `test_checkpoint_durability.py`, and pass. The rest of the file is unchanged, and its fake only moved. |
| `test_rotation.py` | No node started after `retire`. | One does. The cluster must become healthy, and that node must refuse the old tokens. |
| The directed fault `fill_waiting_requests` | The first 429 of the admission window ended the flood. | Those refusals neither end it nor count toward its 22,000 requests. That was checked against a stub server with the window's real message; the fault itself was not run again. |

Nobody else has reviewed these three, which only add assertions or load.

### Weaker, and kept

| Test | What it no longer shows | Why that is accepted |
|---|---|---|
| The timeout of a recorded call (`faults/timeouts.py`) | A reply is late although the harness's own event loop has stalled. Such a stall counts as 0.25 s. | The harness can neither send nor read meanwhile, so [the old verdict could blame a predictor for it](../bugs/harness-stall-counted-as-timeout.md). Without a stall the limit is the same 2.5 s, and a call without a reply always fails. |
| The benchmarks' clients | A prediction is answered within 1 s with two attempts, and a wave is timed through a silent gateway. | They now fail over as the SDK does, and never sooner. A figure that improves by this is no gain of the product. |
| `test_quorum_synchronizer.py` | See `test_quorum_keeper.py` [below](#release-080-twenty-files-again). | The rule is gone: the cluster id and the incarnation decide. |

### As strict, or stricter

| Tests | Note |
|---|---|
| fe09909a, `machines.py` | Only a process that has ended is skipped. `suspend_role` requires a process, and the rotation's test exactly one. |
| 36e7e1b1, `disks.py` | The listing is repeated whole, so no file is skipped. |
| 36e7e1b1, `test_status_page.py` | One plain request replaces the SDK's, and its status is asserted. |
| The options of `faults/replay` | The mixed releases have their own generator, and the other options draw only when they are set. The excuse for a prediction is extended only to the node that the new fault cuts off. For an ingest that overlaps a change of the cutoff, the checker takes the reply's count of expired records as the evidence of which cutoff applied. |
| The later additions to `faults/replay` | Each exemption belongs to a new kind of event: a worker's availability, the version of a call that states its own token, and an old volume until its node has started. |
| The search of zstd frames; `faults/flood.py` | The first only adds tokens to those of the raw bytes. The second changes how the result is written. |
| The selection of a process in the harness | One listing in place of ten, with the same draws. |
| The order and the priority of tests in CI | No seed, limit or workload changes. The real-time tests get more CPU than the others, so CI starves them less often by accident. 0.7.0 ran 16 workers on 32 cores. |
| `test_commit_log.py`, `test_largest_version.py` | Large entries are now compressed, so their values are random bytes. Zeros would no longer have needed several parts. |
| `test_sum_distribution.py`, `test_starts.py`, `test_predictor_isolation.py` | One expected failure must now pass, a function is extracted, and a constant is renamed. |
| `test_replacements.py` | The search for the planted bugs of a pause has 300 seeds in place of 100, because a fix changed the schedules. The real code runs the same 300. |
| `test_activation.py`, `test_wave_end.py`, `test_leader.py`, `test_agent.py` | They follow deliberate changes of deltas, sweep rounds, entry sizes and reports, and keep a case on each side of each rule. |
| The simulation | Predictors get versions without the announced voters, and batches have routes for every ensemble. The seeds, faults and checks are unchanged. A merged constant lowers its job timeout from 300 s to 80 s, which is still above the 74 s of a run. |
| The tests of the scheduler's rules | Merged constants have the same values. Three tests use a retrain of 10 s in place of 30 s, so that the longer restart window is the same 10 s. |

## Release 0.8.0, after 64742d8f

The review read each hunk that changes or removes a line in `faults/`, `tests/{simulation,support,control,cluster,system}/` and the tests of the store, the ledger's reads and the agent, up to 3962e1ed. It ran no test against its earlier version.

| Tests | Verdict |
|---|---|
| The expected failure of an overload without 429 | It must now pass, but in `test_admission_window.py`, at the gateway, where the rule is. No test in CI overloads real gateways. |
| The directed fault `fill_waiting_requests` | Unchanged, but **its first 429 now comes from the admission window**, so the leader may fail before the queue of waiting requests is full. Not restored. |
| The expected failure of a wave that every trainer reads | It must now pass. Its successor compares a shard's matches and results with those of the whole index. |
| `test_overlays.py`, `test_segment_overlays.py`, `test_group_writes.py` | Stricter. The files must equal the new segment, crashes also precede each write and sync, and torn sectors are new. A file system without holes became one without hard links. Those crashes hit the Python calls; the native ones meet power losses only in the harness. |
| `test_rotation.py` | Stricter, with nine secrets, a worker and a damaged file. It no longer starts a node after `retire`; a scenario with a restart of every node then passed. |
| `test_workers.py`, `test_worker_secrets.py`, `test_certificate_renewal.py`, and `rotate_secrets` in the harness | As strict. A running node now reloads its file, so a test that needs a node to miss a step stops it or gives it a copy. |
| Tests that gained `--skip-archive-check` | As strict. Each has deleted its archive, which a restore, or a start beside a used bucket prefix, no longer accepts silently. In `test_old_archives.py`, a copy that chooses `"none"` now needs the flag too. |
| The simulation's P6 | The allowance after `queued` is the long lease, which is 0 in the old seeds. Those keep their draws. |
| The planted bugs `batches_never_released`, `purge_ignores_users_of_batches` and `erasure_without_routes_names_no_shard`, and the invariants of batches | The same bugs, properties and seeds on a new structure. `test_shard_state.py` lets the matrix assign two new fields, and no other. |
| `faults/checks/receipts.py`, and its test | A receipt's key is selected by its fingerprint, so an unknown one is still a violation. The false receipt now states its own format version. |

The reviewer's own changes to `faults/replay` add options, and change no draw of an existing seed. Nobody else has reviewed them, or the search of zstd frames.

## Release 0.8.0, twenty files again

The review up to d8972ce4 had matched the tests of deleted files mostly by their names. A second model compared the bodies with those at 251309f7, and ran the assertions that had no
successor against the new code. **One of them failed: a restore from a bucket ignored an unmounted archive, and lost an erasure.** Paths are below `tests/`.

| File at 251309f7 | Verdict |
|---|---|
| `cluster/test_quorum_keeper.py` | Renamed to `test_quorum_synchronizer.py`. Three tests of founding members and of `JoinRestoredCluster` became one over 60 combinations, and an expected failure must now pass. The assertions on the owner of an archive moved to `identity/test_starts.py`. **Weaker by design:** a command no longer refuses two majorities with one id, but selects the higher incarnation or its own. Before either has had a leader, a node adopts a disjoint record of a higher generation from a non-member; only the cluster id separates those two. |
| `cluster/test_bucket_binding.py` | Replaced by `test_bucket_prefix.py` and `identity/test_directories.py`. The tests of a prefix that depends on a path, and of `adopt-prefix`, went with those rules. A copy of a 0.1.0 *node* at other addresses had no successor. **Restored**, and it passes. |
| `cluster/test_directory_location.py` | Stricter in `identity/test_directories.py`: the clone's expected failure must pass, and a new host name needs `--moved`. |
| `cluster/test_restore_after_losses.py` | As strict. Where `"none"` disabled the archive, the test now deletes it or rolls it back. |
| `cluster/test_restore.py` | As strict, apart from the accepted changes below: no checkpoints in a backup, no `--allow-two-ledgers`, and a range of versions. It gains the refusal of an empty archive directory. |
| `cluster/test_archive_location.py` | Stricter: `"none"` is refused, and every node must set the location. |
| `system/test_copy_isolation.py` | A rehearsal beside a rollback, and a replacement at its path: `test_original_and_its_replacement_ignore_a_copy`, which needs no flag for the second rollback. Old disks of a replaced cluster: `test_replacement_fences_its_running_original` and `test_every_state_of_a_replaced_cluster_...`. The clone: `identity/test_directories.py`. |
| `system/test_unnamed_archives.py` | Only old releases have such archives. Both choices are in `identity/test_old_archives.py`, on real archives but without processes. |
| `system/test_upload_endpoint_check.py`, `test_bucket_confirmation_without_reports.py`, `test_unconfirmed_bucket.py` | Stricter in `test_bucket_move.py`: the same faults are three of the four cases of `..._while_no_peer_answers`, which requires the reason of the 503. The slow bucket delays each write by 3 s. |
| `system/test_undecided_bucket_probe.py`, `test_outdated_bucket_confirmation.py` | The two cases of `test_other_store_uploads_for_a_node_whose_probe_has_no_result`. Both now also require the node's exit. |
| `system/test_storage_identity_gaps.py` | The two deleted tests are `test_empty_volume_applies_no_erasure_of_a_copy_at_its_path` and `test_only_archive_is_continued_in_place[0.3.0]`, without processes. The link's test accepted two outcomes, and now one. |
| `system/test_cluster_identity.py` | **Weaker.** The port of `adopt-prefix` to `restore --replace` dropped the step with an unmounted archive. With that step the test fails: the restore succeeds, and a purged user can be ingested again. **Restored** with the fix. The other changes add declarations. |
| `system/test_unfinished_id_search.py` | Stricter: 503 in place of 200 with a flag. The two tests of the SDK's later search became one, because `erase` no longer returns before it. |
| `system/test_client_scopes_and_limits.py` | One test went with its route. The slow search now depends on a stored id with a `+`, and nothing showed that any search was still slow. The test **now asserts** that. |
| `system/test_record_histories.py` | As strict. A correction states its date, the seeds are unchanged, and a retry on `ensemble_busy` is gone. |
| `system/test_restore_with_late_survivor.py` | Only an upgraded cluster can still have two prefixes. That refusal is **restored** in `test_bucket_prefix.py`, and passes. |
| `system/test_ledger_archive_recovery.py` | As strict. A copy is declared, and still must not get the first copy's erasure. |

| Other change | Verdict |
|---|---|
| d8972ce4 to 8225ec9d | As strict. The first seed that finds `no_lease_check` may report P6, and a new case requires P2 of a later seed. |
| 5f91a0f4, the base in a bucket | **Weaker:** no test restored the base of an *unpromoted* ensemble. The test now demotes it before the loss, and promotes it after the restore to compare the scores. The 409 that failed the test is deliberate and outside P4, but only the upgrade notes mentioned it. [The guide](../../docs/guides/ensembles.md#compare) now does. |
| The group `agent`, `--padding-bytes`, and overlays in `faults/` | They excuse nothing and change no draw. But a base with holes was searched only as raw bytes, and a segment's ids are compressed, so ids that a purge left there were invisible. The search now decompresses each zstd frame of a file that it cannot parse. |
| The three corrections of `faults/replay/checking.py` | Right. The first decides from each ingest's own reply whether the new cutoff applied, and the second from the order of the requests. Neither adds a candidate model. The checker still accepts any of the last 400 prefixes for a voter that is not settled, so it shows P7 only by exports and at the end. |
| a81243d5, replaced volumes | As strict. The three deleted tests were of the rule that is gone, and a node with a new name is now a case that must replace nothing. The seat still changes hands only by the timeout. |

## Release 0.8.0, from 8225ec9d to 0910fc5a

The review read each hunk that changes or removes a line in `faults/` and `tests/`, except in `tests/{models,cli,data,benchmarks,fuzzing}/` and most of `tests/files/`. It ran no test against its earlier version.

### Weaker, because a deliberate change contradicts the old assertion

| Test | What it no longer shows | Why that is accepted |
|---|---|---|
| The simulation's check of I6 | A predictor with a grant has *applied* the enforced version. | It may now have promised that version. The check reads the promise from the product's `Lease`, so it trusts that. The check of what a predictor can answer is unchanged, and the planted bug `promise_ignored` covers the difference. |
| `test_job_waits_for_an_owner_only_for_a_bounded_time` | A job waits at most 10 s for an owner of its shard. | The product's bound is now 15 s, and the test uses that constant. |
| `test_slow_node_is_named_and_runs_one_job_at_a_time_until_it_recovers` | A slow node is named, and recovers, during a wave. | It now runs on an import. A slow node gets no job of a wave, which a new test requires. |
| `test_wave_gives_a_trainer_several_jobs_at_once_only_if_they_are_tiny` | A trainer holds one short job. | It holds three. A new test requires that none is idle before the last round. |
| `test_invalid_prediction_input_is_refused` | The SDK refuses texts beside features. | That is now a valid request. |
| `alert_cases.yml` | A certificate with 31 days left raises no alert. | The alert follows the health, which decides that. |

### As strict, or stricter

| Tests | Note |
|---|---|
| The planted bugs `tombstones_selected_by_another_layout` and `grantor_initializes_from_deposed_leader` | The first detecting seed may name a consequence. A new case requires P2 or P6 of a later seed. |
| `faults/disk_search.py`, `test_group_writes.py` | They assemble an overlay without the product's code. Each base is still searched as a file: whole before it is trimmed, and as raw bytes after. |
| `test_reducer.py`, `test_sum_compression.py`, `fake_serving.py`, `test_grantor.py`, `test_starts.py` and the tests of the predictor | New interfaces, with the same faults and assertions. One expected failure must now pass, and wrong pieces and an unreadable claim are new cases. |
| The simulation of replacements | The old seeds keep their scenarios. Paused originals and four planted bugs are added. |
| The balance of owners | The tests moved to `test_placement.py`. First owners must be within 1 of the mean, where 4 was allowed. |
| `test_zones.py` | The expected owners still come from the product, now from the table's history. The three zones are asserted independently. |
| `test_job_locality.py`, `ControlDriver.list_jobs` | A trainer computes its pipelined jobs in turn. The bounds of a wave are unchanged. |
| The tests of ports, the supervisor, upgrades and the OpenAPI document | The agent's process and port, a shared released build, and 404 for the new route of a base. |

The reviewer's own changes, which nobody else has reviewed, are the group `agent`, `--padding-bytes`, and the assembly of overlays in `faults/replication.py` and `faults/restore.py`. None changes the draws of an existing seed.

## Release 0.8.0, up to d8972ce4

The baseline is release 0.7.0. The review read each hunk that changes or removes a line in `faults/`, `tests/support/`, `tests/conftest.py` and
`tests/{faults,simulation,system,cluster,deploy,control}/`. For a deleted file it looked for each scenario among the new tests, mostly by their names. Commits
are named by their subjects.

### Weaker, because a deliberate change contradicts the old assertion

| Commit | What the tests no longer show | Why that is accepted |
|---|---|---|
| Require a ledger archive, and read the ledger of every disk in a restore | A restore with one lost ledger of three is refused without a flag. Versions rise across two restores without any archive. | The archive has every acknowledged erasure, and a test refuses that restore while it is absent. The second needed `"none"`; the manual states that versions can fall after a loss of ledger and archive. |
| Declare the identity of disks, backups and ledger archives | A renamed directory, a new host name and a snapshot from before a move start without a flag. | Each is now refused, and the tests then give the flag and make the old assertions. |
| Declare the identity on connections, in the quorum record and in the bucket | A node ignores a second cluster on its listed addresses that has the same id. A restore refuses objects under two prefixes. | The second cluster now declares an id, and a prefix follows from the id. A second cluster with the same id and bucket, tried on real processes, could neither write nor delete. |
| Scan the stored ids once, report a number's other sign, and never acknowledge after a failed search | In a new cluster, `erase 7` reports a `7.0` that was stored with `verbatim_ids`. | That flag declares another user, and the changelog says so. Under `user_id_type = "string"`, 0.7.0 gave 409 and refused the receipt. The same assertions run on an upgraded cluster, and a failed search now gives 503 in place of 200. |
| Read an erasure list by one grammar, and ask for its count if a line has two readings | Many refusals are matched by their line number alone, and some ordinary lists need `--count`. | See below. |
| Acknowledge an ingest once the ledger archive knows of it | The expected failure that demanded an acknowledgment during an outage of the archive is deleted. | P6 now promises enforcement. The simulation still checks that by the deadline. |
| Leave the checkpoints out of a backup; Expect a full first retrain after a restore | A restored shard resumes from a checkpoint. | A backup has none. The second job still must. |
| Keep a test's free port from other sockets, and allow any reserved range of versions after a start | A refused restore leaves exactly the same version. | That held only without an archive. The test requires the same epoch and the same scores. |
| Delete what only served programs of the first release | The gateway refuses the backup request of 0.1.0. | That guard is deleted. |
| Excuse a predictor's refusal during the founding whichever version it first knows | A logged refusal that names version 1 fails the test. | It is excused only in the first process, before its first answer. |

A diff cannot show that the new grammar refuses what the old code did. So the list tests of 0.7.0 ran on 0.7.0 with a wrapper that recorded each refused
call, with its stored users and options: 4,683 calls. A replay on the new code without `--count` refused 4,681. The other two are arguments with a typographic
dash, which the new code refuses before it calls the replayed function. New lists found
[four regressions](promise-check.md#release-080), which are fixed.

### As strict, or stricter

| Commit | Note |
|---|---|
| Fork the roles from one preloaded process | Faults reach all descendants of a supervisor. The move into subpackages had left the hooks and planted bugs with old module names, which this commit corrects. |
| Run every planted bug in CI, and start the tests of a new file early | Three more planted bugs run. |
| Schedule all jobs from one table of classes and one fair queue | The renamed constants keep their values (1 s, 1 s, 15 s). One bound falls from 460 s to 16 s. The simulation's seeds, faults and checks are unchanged, and its scaled constants are mapped. The tests of blocked trainers went with that mechanism. |
| Train each plug-in in its own process, and pin what it has loaded | Two expected failures now must pass. `test_trainer_plug_ins.py` has each scenario of the watchdog's tests on real child processes, but for three that tested the trainer's restart and its reports of a held GIL, which are gone. |
| Confirm a node's bucket before each upload, and check a bucket's features | All six scenarios of five deleted files are in `test_bucket_move.py`, which also requires the reason of each refusal. |
| Require a date in each correction, and refuse ambiguous numeric dates and repeated JSON keys | The harness stores the same records. Two tests went with their route. |
| Acknowledge an ingest once the ledger archive knows of it (the simulation) | Every seed has an archive, and a lost ingest has no excuse of 1.5 s. One random draw fewer gives each seed another scenario; the seeds are a range, not chosen cases. |
| Let no later archive excuse a lost ledger; Report no lost object while a draining store may have it; Take no unrelated quorum for a descendant before the first leader | More cases. |
| Found no default cluster at the location of one with another id | The simulation of replacements gains a stall, with the same assertions. |
| Remove two races from the tests of an open ingest and of the shard grid; Expect the explicit refusal of a rolled-back cluster instead of the SDK's timeout | One plain request replaces the SDK's repeats, and its status is asserted. |
| Start a test when its cluster serves, and run one worker for each core | Tests that do not opt out no longer meet a cluster's first seconds by chance. |
| Record a marker on each node of the majority before an upload | In one test the new bucket refuses batches, since a store may rightly write there. An upload to the old bucket, which is the fault, still fails it. |
| Always store and send the catalog, and never change a status that the ledger has | The simulation's checker now requires the catalog in each version. |
| Repeat an ingest whose last try through nginx gets no reply | One expected failure now must pass, with a forced order. The other becomes strict. |
| Adapt a test to EncodedCheckpoint, and let a plug-in's first start time out before its job waits | The first timeout may pass unseen, and every later one must double. The test is new in this release. |
| Do not wait for a retrain that the pin forbids in the test of a restored pin | One erasure leaves the set-up of a test that is new in this release. Its assertions are unchanged. |
| Report a first import as a notice, and show untrained batches and queued ids; Keep a restored cluster without voters down, and shorten the page's count of queued ids | More cases, and new texts. |
| Make a gateway ready only once its node has its copies; List the bucket again after a replacement has fenced its original; Finish a backup although an ensemble is deleted while it runs; Give the ledger archive to the remaining tests of a node; Expect the exit status of an erasure without a match after a restore; Upgrade clusters of earlier releases whose records are in a bucket; Remove a fixed issue that a merge had restored, and declare a test's replacement; Raise the version to 0.8.0, and the formats that 0.7.0 would misread; Declare the move behind a symbolic link in its test | New flags, settings, statuses and format numbers only. |

### Not reviewed

- The changes in `tests/{services,storage,recovery,files,data}/`, except for the deleted tests of archives, buckets and the trainer.
- Added tests, commits that only move helpers or change imports and comments, and commits after d8972ce4.

## Releases 0.4.0 to 0.7.0

### Weaker, and restored or reported

| Commit | What was lost | Now |
|---|---|---|
| fb7d193f | The GIL test got a second slot. | The original showed a bug: a build's protected job kept the only slot from every retrain. The review reported it, and changed no test. |
| b8a15690 | The test of silent peers waits for a recorded probe. | An upgraded node has none: [a bug](../bugs/s3-upgraded-node-skips-the-probe.md) with its own test. |
| ab27a707 | The late member no longer started during the recovery. | A second test does that, but ends early if the cluster asks for a restore. In one trial, that restore kept every erasure. |
| 3921bc74 | The upgrade test trained on one node. | It also runs with three, where only a logged unanswered read excuses a longer retrain. |
| 8fc0202a | Four tests kept the id of the objects directory. | They delete the whole directory. One then declares the disks destroyed. |
| 946466ce | A limit rose from 40 to 120 s. Both tests still failed on the parent's source, in one run. | 40 s, and a test in simulated time that fails on that source too. |
| 522718d0 | The recall check missed a loss of the recall that ingest had added. | The reference rises with earlier windows. |
| d5394dbc | The simulation accepted "being built" for any audit. | Not restored. A stricter check passed the seeds with several ensembles, but the recovery seeds did not finish in the time available. |

### Weaker, and kept

The original assertion contradicts a deliberate fix in each case.

| Check | Now accepts |
|---|---|
| The harness's floor (0b6f7d75, cd6aba02) | [A small vote that does not shrink](../bugs/harness-demands-floor-after-lost-models.md), only with `--shipped-defaults`, which 0.3.0 lacked |
| The harness's counts (the same) | [Null counts until lost disks are declared](../bugs/harness-rejects-counts-of-lost-disks.md) |
| Purges after a wiped disk (452a7cf5) | [A wait for `remove-node`](../bugs/disks-unmounted-disk-counted-as-destroyed.md) |
| The simulation's P6 (a1fe2270) | [A late acknowledgment during a fault of the archive](../bugs/archive-acknowledgment-without-archive.md), if the erasure is enforced in time |
| The simulation's floor (4626a5ee) | [An empty vote after failed audits](../bugs/audit-failed-last-voter.md) |
| The first prediction after all models are lost | [Three voters of four](../bugs/tests-first-prediction-lacks-a-voter.md), with exact scores |
| `test_bucket_binding.py` | `adopt-prefix` before `up` opens a bucket of 0.1.0 |

### As strict, or stricter

- The other test changes in 7df6f447, cd6aba02, 1767c1d7, 240bb319 to 59ef4061, 0afa44a3, 623555be, 452a7cf5 and 351ca55e.
- f0e98d5f. One equality became a range of versions, of which only the last can have been served.
- The other changes to existing files of `faults/`, `benchmarks/`, `tests/cluster/` and `tests/simulation/` from 92ff6b74 to 7a5864e9.
  More simulation seeds start with an upgrade (5% instead of 2%).

### Not reviewed

- Added files, later commits, and changes that other commits made in other test directories, such as `tests/system/` and `tests/deploy/`.
- The two sections above rest on reading alone. No fault campaign was run, and the `many-shards` benchmark has not run with the new recall reference.

## The reviewer's own changes

Another model read the diffs of 1d0aaccc, and of `tests/support/machines.py` in 3f6a8db0. `test_rotation.py` and `test_checkpoint_durability.py` only gain assertions. `fill_waiting_requests` now continues past one kind of 429, so it sends more; that fault was not run.
`setpriv` gives a node the same group as before. The new modes of `faults/replay` are opt-in, and have had no second reader.
