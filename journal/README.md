# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
time; [the manual](../docs/README.md) describes today's. [Goals](goals.md) lists every target with its latest figure.
`decisions/` has the designs and measurements, `bugs/` one entry for each bug, and `experiments/` the scripts that entries name.

Older entries say fold, supplement, mark, turn, lone erasure and fresh job for compact, delta segment, commit watermark,
iteration, individual erasure and ingest job. They say founding ensemble and rehearsal for default ensemble and copy, and name modules by their paths
before the split into subpackages.

## Ids, imports and receipts

- [One check for every id](decisions/id-spellings.md)
- [Totals and files of records in erasure lists](decisions/erasure-list-checks.md)
- [One grammar for erasure lists, and a count for the rest](decisions/list-grammar.md)
- [Reading users' files](decisions/file-import.md)
- [The schema is declared](decisions/declared-schema.md)
- [Stored ids are scanned once](decisions/damaged-id-scan.md)
- [Exports that import as what they were](decisions/export-round-trip.md)
- [Deleted rows and missing ids in a source](decisions/deleted-rows.md)
- [Hashes of users and records](decisions/record-hashes.md)
- [Receipts, previews and lists of ids](decisions/receipts-and-bulk-erasure.md)
- [Receipts and reports that stay true](decisions/true-receipts.md)
- [The erasure feed](decisions/erasure-feed.md)
- [Results for each item, and one count for each id](decisions/per-item-results.md)
- [The Kafka consumer](decisions/kafka-consumer.md)

## The ledger and recovery

- [The ledger as a hash chain, and what detects a rollback](decisions/ledger-chain.md)
- [The ledger: replication, and keeping it out of the way of object I/O](decisions/ledger-replication.md)
- [The ledger archive](decisions/ledger-archive.md)
- [Checking the archive like a replica](decisions/archive-checks.md)
- [No cluster without an archive, and no disk without its ledger](decisions/required-archive.md)
- [An ingest waits for the archive, so that its loss is reported](decisions/ingest-waits-for-the-archive.md)
- [A cluster's identity is declared](decisions/declared-identity.md)
- [Tombstones in mapped runs, and a ledger that is ten years old](decisions/tombstone-runs.md)
- [A job reads only its shard's tombstones](decisions/shard-tombstones.md)
- [An import that is bounded in space, and reads few ranges](decisions/bounded-import.md)
- [The store on an ordinary day](decisions/store-on-an-ordinary-day.md)
- [What `plan` predicts for a fast model](decisions/plan-calibration.md)
- [Tombstones that are verified when they are used](decisions/verified-tombstones.md)
- [Backup and restore](decisions/backup-and-restore.md)
- [Backups that a restore accepts](decisions/consistent-backups.md)
- [A backup has no checkpoints](decisions/backups-without-checkpoints.md)
- [Incremental backups in a bucket](decisions/bucket-backups.md)
- [One restore](decisions/one-restore.md)
- [One recovery](decisions/one-recovery.md)

## The leader

- [One driver for production, the simulation and the planner](decisions/one-driver.md)
- [How the leader stores its state](decisions/control-state-layout.md)
- [Admitting single erasure requests](decisions/erasure-admission.md)
- [Elections with a full admission queue](decisions/failover-backlog.md)
- [The deadline without a leader, and what else belongs to a version](decisions/deadline-countdown.md)
- [Invalid weights and failed audits](decisions/audit-repair.md)
- [Versions of formats and of the protocol](decisions/protocol-versions.md)
- [Defaults that apply only to a new cluster](decisions/founding-defaults.md)

## Quorum and membership

- [The etcd client: consensus reads, hedging and mutual TLS](decisions/etcd-client.md)
- [A managed etcd member that returns with an old or empty disk](decisions/managed-etcd-rejoin.md)
- [Quorums of five, and members that change](decisions/quorum-changes.md)
- [Membership, and disks that leave](decisions/membership.md)
- [Zones](decisions/zones.md)
- [Draining and automatic replacement](decisions/automatic-replacement.md)
- [Long leases for remote workers](decisions/long-leases.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [The stored placement](decisions/stored-placement.md)
- [Joining by seeds](decisions/seed-discovery.md)
- [The lifecycle run](decisions/lifecycle-run.md)
- [The container image and the Helm chart](decisions/image-and-chart.md)

## Object storage

- [Small ingest requests: one validation, one batch, and one rate for the cluster](decisions/small-ingests.md)
- [The wide profile on separate machines](decisions/wide-runs.md)
- [The large profile](decisions/large-runs.md)
- [Where a large wave's time goes](decisions/large-time-breakdown.md)
- [One machine: 0.8.0 against 0.7.0, the first version and Vowpal Wabbit](decisions/medium-release-0.8.0.md)
- [The production profile in 0.8.0](decisions/production-runs.md)
- [Segment format](decisions/segment-format.md)
- [Checkpoint format](decisions/checkpoint-format.md)
- [The replicated object store: sweeping and repair](decisions/object-store-sweep-and-repair.md)
- [A gateway is ready only once its node has caught up](decisions/readiness-after-a-start.md)
- [Background work on a shared disk](decisions/disk-contention.md)
- [One I/O scheduler for each node](decisions/io-scheduler.md)
- [Checkpoints and models in memory first](decisions/memory-first.md)
- [The wave on standard cloud machines](decisions/production-wave.md)
- [Damaged, removed and full disks, and the soak](decisions/disk-failures-and-soak.md)
- [The `s3` object store](decisions/s3-object-store.md)
- [One owner for each bucket prefix](decisions/bucket-ownership.md)
- [One bucket for all nodes](decisions/bucket-confirmation.md)
- [The declared identity on connections, in the quorum record and in the bucket](decisions/identity-of-connections-and-prefixes.md)
- [The features that a bucket must have](decisions/bucket-features.md)
- [A PUT that outlives its store](decisions/late-uploads.md)

## The speed of a wave

- [The medium wave after the fixes of 0.8.0](decisions/wave-after-the-fixes.md)
- [The data path of a job](decisions/job-data-path.md)
- [What a purge writes](decisions/purge-cost.md)
- [A purge clears rows in place](decisions/purge-in-place.md)
- [A full shard's job, against its roofline](decisions/job-roofline.md)
- [Reduce first, then broadcast](decisions/sum-distribution.md)
- [Sums in stripes, without a root](decisions/striped-sums.md)
- [Changed models travel through trees](decisions/changed-models-through-trees.md)
- [Whole sums in rows of nodes](decisions/sums-in-rows.md)
- [Large fused models](decisions/large-fused-models.md)
- [Adopting jobs, and slow nodes](decisions/job-adoption.md)
- [Where new records wait, and what a purge waits for](decisions/ingest-placement.md)
- [Scheduling a wave that lasts seconds](decisions/short-waves.md)
- [One erasure's acknowledgment, and the predictions that it stalls](decisions/individual-erasure-latency.md)
- [The wave at full size, after the new data path](decisions/full-scale-wave.md)
- [The structure of a train job](decisions/train-job.md)
- [The rate of versions](decisions/version-rate.md)
- [One machine: 0.2.0 against 0.1.0 and the baseline](decisions/release-comparison.md)
- [One machine: 0.3.0 against 0.2.0 and the baseline](decisions/one-machine-0.3.0.md)

## Slow models

- [Scheduling a wave](decisions/scheduling.md)
- [One scheduler](decisions/one-scheduler.md)
- [The scheduler's constants](decisions/scheduler-constants.md)
- [The node agent, and the leader's fan-out](decisions/node-agent.md)
- [The leader's thread](decisions/leader-thread.md)
- [From a wave's last job to `retrained`](decisions/wave-tail.md)
- [Steady erasures are not a wave](decisions/steady-erasures.md)
- [Several retrains in one trainer](decisions/wave-pipeline.md)
- [What a wave's slots wait for](decisions/wave-slots.md)
- [What an acknowledgment waits for](decisions/acknowledgment-path.md)
- [The leader's and the gateway's time in a wave](decisions/wave-admission.md)
- [Placement, shard count and slices: their effect on recovery](decisions/placement-and-slices.md)
- [Slice length, time slices and the training schedule](decisions/slice-schedules.md)
- [Workers](decisions/workers.md)
- [Measured waves with a slow model](decisions/slow-model-figures.md)
- [A wave with the PyTorch example](decisions/pytorch-example-wave.md)

## Serving

- [The SDK prefers near predictors](decisions/near-predictors.md)
- [The predictor's HTTP path](decisions/predictor-http.md)
- [The predictor's lease and version loading](decisions/predictor-lease.md)
- [Requests without a token: version checks](decisions/version-checks.md)
- [Leases from memory, and versions that are active only once they are loaded](decisions/leases-from-memory.md)
- [An idle leader that writes nothing, and outlasts a stalled etcd](decisions/idle-leader.md)
- [The slowest predictions during a wave](decisions/predictor-tail-latency.md)
- [Fairness and overload](decisions/overload.md)
- [Failover in the SDK](decisions/sdk-failover.md)
- [Served weights and their aggregation](decisions/fused-ensemble.md)
- [Serving models that are not built in](decisions/plug-in-serving.md)
- [One score from a batched plug-in, and the PyTorch example](decisions/plug-in-determinism.md)
- [A plug-in trains in its own process](decisions/plug-in-processes.md)
- [An ensemble is pinned to what its plug-in has loaded](decisions/plug-in-pins.md)
- [Where a pretrained base is stored](decisions/pretrained-bases.md)
- [The transformer's arithmetic](decisions/transformer-arithmetic.md)
- [The transformer's training recipe, and how its shards combine](decisions/transformer-accuracy.md)
- [The PyTorch adapter](decisions/pytorch-adapter.md)
- [Slots with a device and threads](decisions/slot-resources.md)
- [A transformer in a cluster: the wave and the prediction](decisions/neural-wave.md)
- [The Open Inference Protocol over gRPC](decisions/grpc.md)

## Models and accuracy

- [The subword model and `count_weighted`](decisions/subword-model.md)
- [Version 2 of `subword`](decisions/subword-version-2.md)
- [Named labels: how they are stored, and what old records mean](decisions/named-labels.md)
- [`subword` with several labels: the labels as the lanes of a vector](decisions/subword-label-lanes.md)
- [Thresholds belong to an ensemble and a label](decisions/ensemble-thresholds.md)
- [Features and learning rates of the built-in models](decisions/model-defaults.md)
- [The training kernel](decisions/model-kernels.md)
- [Numba's cache and code from other files](decisions/kernel-cache.md)
- [Shard count, placement and aggregation: their effect on accuracy](decisions/sharding-and-aggregation.md)
- [The confidence weights](decisions/confidence-weights.md)
- [Keeping a campaign under `id_block` with a model that is not linear](decisions/output-aggregation.md)

## The life of a model and of a record

- [Several ensembles on one ledger](decisions/ensembles.md)
- [Revisions](decisions/revisions.md)
- [Retention](decisions/retention.md)
- [A correction states its date](decisions/correction-dates.md)
- [What a build takes from the served ensemble](decisions/build-priority.md)

## Operations

- [Certificates are reloaded from their files](decisions/certificate-reload.md)
- [Tokens and authorities are reloaded from their files](decisions/secret-reload.md)
- [Named tokens, and the caller of an erasure](decisions/erasure-callers.md)
- [One health verdict](decisions/health-verdict.md)
- [What the on-call engineer sees, and what it costs the leader](decisions/monitoring.md)
- [The supervisor](decisions/supervisor.md)
- [One systemd unit for each node](decisions/systemd-deployment.md)
- [Rotating secrets](decisions/secret-rotation.md)
- [One package for old formats, and a catalog that is always stored](decisions/migrations.md)
- [Proxies, ports and read-only installations](decisions/proxies-and-start-up.md)

## Testing, and what it found

- [Subpackages, a manual of short pages, and a generated reference](decisions/packages-and-manual.md)
- [The deterministic simulation](decisions/simulation.md)
- [What the fault harness found](decisions/fault-harness-findings.md)
- [Damage and slow faults in the harness](decisions/damage-and-slow-faults.md)
- [Stricter checks, recoveries and the shipped defaults in the harness](decisions/stricter-checks.md)
- [Review of the changes to fault tests](decisions/fault-test-review.md)
- [Operator faults in the fault harness](decisions/operator-faults.md)
- [What the brief and the manual promise](decisions/promise-list.md)
- [The independent check of the promises](decisions/promise-check.md)
- [Verdicts on suspected bugs](decisions/suspected-bugs.md)
- [Contradictions in the manual of 0.3.0](decisions/manual-contradictions.md)
- [Following the manual without the source](decisions/manual-test.md)
- [Review against etcd, S3, HTTP and the Open Inference Protocol](decisions/protocol-review.md)
- [Reading the whole tree before the release](decisions/release-read.md)
- [Reading the one recovery against the paths that it replaced](decisions/recovery-review.md)
- [The duration of CI](decisions/ci-duration.md)
- [Forking the roles from one preloaded process](decisions/fork-server.md)
- [The benchmark harness and the peers](decisions/benchmark-harness.md)
- [Synthetic data](decisions/synthetic-data.md)
- [The checks of 0.6.0, and what its fixes cost](decisions/release-checks.md)
- [The release check of 0.8.0](decisions/release-check-0.8.0.md)
- [The independent test of replacements](decisions/identity-test.md)
- [The independent check of agents, overlays, labels and neural models](decisions/scale-and-models-check.md)
- [The independent check of operations, pipelines and the faster purge](decisions/operations-and-pipelines-check.md)
- [The independent check of gRPC, the feed, backups, volumes and the long lease under faults](decisions/last-promise-check.md)

## Measurements of earlier versions

- [The goals of 0.2.0](decisions/goals-0.2.0.md)
- [The goals of 0.3.0](decisions/goals-0.3.0.md)
- [The goals of 0.8.0](decisions/goals-0.8.0.md)
- [The baseline](decisions/baseline.md)
- [Wave recovery speed](decisions/wave-recovery-speed.md)
- [The full profile on separate machines](decisions/full-scale.md)
- [Final measurements](decisions/final-measurements.md)

## Decisions of 0.9.0

- [A plug-in scores in its own process](decisions/plug-in-serving-processes.md)
- [0.8.0 and 0.9.0 alternately, on the same machines](decisions/alternating-waves.md)
- [The results of a group as one value](decisions/results-in-parts.md)
- [One ledger append for a wave](decisions/one-append.md)
- [A lagging predictor copies another's version](decisions/versions-from-peers.md)
- [The queues in front of one acknowledgment](decisions/acknowledgment-queues.md)
- [One version and one sum at a wave's end](decisions/wave-end.md)
- [A job's fixed costs](decisions/job-fixed-costs.md)
- [Pipelines that end together](decisions/balanced-pipelines.md)
- [A batch's reference once for each node](decisions/job-messages.md)
- [The last sum of a wave](decisions/last-sum.md)
- [Fewer iterations outside waves](decisions/routine-iterations.md)
- [Which cases may stop predictions](decisions/prediction-stops.md)
- [What became of the admitted limits of 0.8.0](decisions/admitted-limits-of-0.8.0.md)
- [The fault harness checks the health against the requests](decisions/fault-harness-checks-health.md)
- [Four checks that CI lacked, and three tests that had become looser](decisions/checks-missing-from-ci.md)
- [Review of the checks of 0.9.0](decisions/review-of-checks-0.9.0.md)
- [Do the regression tests of 0.9.0 fail without their fixes?](decisions/tests-without-their-fixes.md)
- [Experiments on the limits that nobody had examined](decisions/unexamined-limits.md)
- [Faults at scale before the release](decisions/scale-check-0.9.0.md)
- [What the fixes of 0.9.0 cost on the medium profile](decisions/cost-of-fixes-0.9.0.md)
- [The release check of 0.9.0](decisions/release-check-0.9.0.md)

## Open bugs

- [A backup from before a retrain identifies the erased user](bugs/backup-identifies-untrained-erasure.md)
- [A dead letter keeps its user's data after the erasure](bugs/dead-letters-keep-erased-data.md)
- [`ensemble delete` deletes the only copy of records that the promoted ensemble has lost](bugs/ensemble-delete-ignores-promoted-loss.md)
- [Erased users outlast `--keep-days` while backups fail](bugs/failing-backups-keep-erased-users.md)
- [Repeated failovers during a wave keep a build from starting](bugs/failovers-in-a-wave-starve-a-build.md)
- [A frozen reader of a very large export gives other exports 429](bugs/frozen-export-reader-blocks-exports.md)
- [On Kubernetes, a plug-in that exhausts the memory limit kills its whole node](bugs/helm-plug-in-memory-kills-node.md)
- [An import can fill the disks before it pauses, and live records are then refused](bugs/import-fills-disks-before-its-pause.md)
- [The correction of a record that is numbered 0 is refused](bugs/ingest-refuses-correction-of-record-0.md)
- [A restore that is interrupted after its commit leaves erasures `purged` beside old objects](bugs/interrupted-restore-leaves-purged.md)
- [At the limit of unpurged erasures, a repeat of a purged list gets 429](bugs/leader-refuses-repeat-of-purged-list.md)
- [A job directly after `ensemble unpin` pins a file that has been replaced](bugs/models-unpin-race-pins-old-file.md)
- [One new machine beside an unmounted archive founds its cluster again](bugs/new-machine-misses-unmounted-archive.md)
- [Behind nginx, a long request whose second gateway freezes too waits for an hour](bugs/nginx-second-freeze-holds-request.md)
- [A plug-in's undeclared file changes, and one version gives two scores](bugs/plug-in-undeclared-file-changes-scores.md)
- [A restore revives erased users while `archive_pointer_missing` lasts](bugs/restore-misses-archive-without-pointer.md)
- [A restore brings back discarded records that an earlier one could not delete](bugs/restore-revives-discarded-records.md)
- [A restore that barely passes its space check can run out of space](bugs/restore-space-check-has-no-margin.md)
- [A service hangs if a new thread dies for lack of memory](bugs/service-hangs-at-thread-start.md)
- [One input can restart a plug-in on every predictor](bugs/serving-fatal-input-restarts-plug-in.md)
- [Predictions stop if grantors restart while no leader can commit](bugs/serving-restarted-grantors.md)
- [A slow prediction request gets 503 under frequent erasures](bugs/serving-slow-request-fails-under-erasures.md)
- [After one failed DELETE at its start, SIGTERM never stops a node](bugs/sigterm-restarts-node-after-failed-delete.md)
- [A single erasure waits for a burst of short lists](bugs/single-erasure-waits-for-short-lists.md)
- [A stalled gRPC client stops every other client's calls](bugs/stalled-grpc-client-holds-all-reads.md)
- [A store's crash before an outage of the bucket delays erasures until their deadline](bugs/store-crash-loses-model-copies.md)
- [On a slow link, models and new writes leave repair too little](bugs/store-slow-link-starves-repair.md)
- [One slow link delays the whole sums of every node](bugs/sums-wait-for-slow-link.md)

## Stated limits

No program can decide these cases. Each entry has the argument.

- [A data file that was copied out of a Delta table imports with its deleted rows](bugs/import-copied-delta-file.md)
- [A single rounded id string in a request is accepted](bugs/ingest-accepts-few-rounded-ids.md)

## Fixed bugs

- [Behind nginx, the log of an access request names only the proxy](bugs/access-log-names-the-proxy.md)
- [A rollback undoes an erasure that was acknowledged while the archive lagged](bugs/archive-acknowledgment-without-archive.md)
- [After a change of its endpoint, the status advises deleting the current archive](bugs/archive-alias-advises-deletion.md)
- [An original's backup missed the erasures of its replacement](bugs/archive-backup-misses-replacement.md)
- [A removed key file, or a line break in a key, crashes every controller](bugs/archive-bad-credentials-crash-controllers.md)
- [The archive's `changes/` leaks files, and a versioned bucket is checked six times a second](bugs/archive-change-files-and-bucket-checks.md)
- [A cloned disk at the same path writes its original's archive](bugs/archive-cloned-disk.md)
- [The compaction of an archive block hides its damage](bugs/archive-compaction-hides-damage.md)
- [An archive that moves to the same bucket name at another endpoint leaves no pointer](bugs/archive-copied-bucket-gets-no-pointer.md)
- [A copied directory at the same path on another machine wrote its original's archive](bugs/archive-copy-at-same-path.md)
- [One damaged setting of the archive stops all acknowledgments](bugs/archive-damaged-setting-stops-cluster.md)
- [An empty volume in a new container applies the erasures of a rehearsal at its path](bugs/archive-empty-volume-applies-rehearsal.md)
- [A flipped bit that leaves a setting valid beats its intact copy](bugs/archive-flipped-bit-beats-intact-copy.md)
- [The 5 s check of the ledger archive covers fewer than the newest 1,000 entries](bugs/archive-gap-check-covers-one-block.md)
- [A lagging replica of the bucket stands for an unreachable archive](bugs/archive-lagging-replica-is-trusted.md)
- [Behind a symbolic link, empty disks miss the archive of a failed disk](bugs/archive-link-after-disk-error.md)
- [Behind a symbolic link, empty disks do not find the ledger archive](bugs/archive-link-to-new-disk.md)
- [A restore cannot read an archive of 0.3.0 with read-only keys](bugs/archive-listing-needs-write-access.md)
- [A move of the archive stops acknowledgments because of an earlier rename](bugs/archive-move-awaits-earlier-pointer.md)
- [A move away from an unmounted archive leaves no pointer, and is `healthy`](bugs/archive-move-without-pointer-is-healthy.md)
- [A replaced container applies the trial erasures of a rehearsal](bugs/archive-new-container-applies-rehearsal.md)
- [A backup from before the archive gets the erasures of a copied directory](bugs/archive-old-backup-reads-copy.md)
- [After a move to another endpoint, an older backup misses the erasures of a replacement](bugs/archive-old-endpoint-hides-replacement.md)
- [Disks from before the archive miss later erasures at another location](bugs/archive-older-disks-elsewhere.md)
- [An original applied the erasures of its clone on another machine](bugs/archive-original-applies-clone-erasures.md)
- [An outage of the ledger archive delays acknowledgments past the deadline](bugs/archive-outage-delays-acknowledgment.md)
- [An outage of the archive that begins during a replacement leaves two members](bugs/archive-outage-interrupts-replacement.md)
- [A throttled bucket archive stops acknowledgments, starts and recoveries](bugs/archive-requests-not-retried.md)
- [A rolled-back cluster missed the erasures of its replacement](bugs/archive-rollback-misses-replacement.md)
- [The scrub of a large block of the archive costs an election, in every term](bugs/archive-scrub-costs-elections.md)
- [A second rehearsal at one path has the first one's erasures](bugs/archive-second-rehearsal.md)
- [A replaced cluster that starts with its last state misses the erasures of its replacement](bugs/archive-snapshot-misses-replacement.md)
- [The archives of past rehearsals slow every start](bugs/archive-start-reads-every-fork-record.md)
- [One version gives two scores after a rollback](bugs/archive-version-repeats-after-rollback.md)
- [An archive that 0.3.0 wrote last stops an automatic recovery](bugs/archive-without-host-name-is-forked.md)
- [The last voter keeps voting after a failed audit](bugs/audit-failed-last-voter.md)
- [A shard that has failed its audit keeps voting at the floor](bugs/audit-failed-shard-keeps-voting.md)
- [The checkpoints in a backup can identify a purged user](bugs/backup-checkpoints-identify-purged-user.md)
- [The segments in a backup can identify a purged user](bugs/backup-delta-segments-identify-purged-user.md)
- [A backup soon after a restore lacks acknowledged records](bugs/backup-during-copy-jobs.md)
- [A backup failed if an ensemble was deleted while it ran](bugs/backup-fails-during-a-deletion.md)
- [A backup fails if a plug-in's `create_state` raises in the gateway](bugs/backup-fails-if-create-state-raises.md)
- [After a change of leader, `backup` succeeded without known unread records](bugs/backup-forgets-unread-disk.md)
- [A backup identifies purged users without the secrets](bugs/backup-identifies-purged-users.md)
- [After a loss of checkpoints, a backup can identify a purged user](bugs/backup-lost-checkpoints-identify-purged-user.md)
- [The backup of an emptied cluster deletes the last good one](bugs/backup-of-emptied-cluster-deletes-last-good-one.md)
- [A backup succeeds without the unread records](bugs/backup-omits-unread-records.md)
- [A restore needs the plug-in of a deleted ensemble](bugs/backup-restore-needs-deleted-plug-in.md)
- [The benchmark passed its check of predictions only with a third attempt](bugs/benchmark-allows-third-attempt.md)
- [The benchmarks' clients avoided slow servers, and so could pass runs that 0.7.0 would fail](bugs/benchmark-clients-avoid-slow-servers.md)
- [The load generator did not recover from a lost zone](bugs/benchmark-load-never-recovers.md)
- [The recall check of a wave fails on a busy machine](bugs/benchmark-recall-reference-has-later-records.md)
- [A copy of a 0.1.0 directory on other ports swept the stopped original's bucket](bugs/bucket-copy-of-a-stopped-released-cluster.md)
- [A damaged segment in the bucket is `healthy` until it is read](bugs/bucket-has-no-scrub.md)
- [A copy of a 0.1.0 directory on the same ports takes the original's bucket prefix](bugs/bucket-released-copy-on-same-ports.md)
- [Cancelled requests leak their pins](bugs/cancelled-requests-leak-pins.md)
- [`init-certificates` keeps a certificate after its node's host has changed](bugs/certificates-kept-after-host-change.md)
- [`init-certificates` creates a second authority if `ca.secret` is absent](bugs/certificates-renewal-creates-another-authority.md)
- [Under Python 3.13, a cluster with an ordinary private authority had no leader](bugs/certificates-strict-python.md)
- [After `chown`, a volume at a new address counts as a copy, and purges stop](bugs/chown-makes-volume-a-copy.md)
- [A command can abort at its exit after a request to a bucket](bugs/cli-aborts-after-a-bucket-request.md)
- [A mistyped flag, or the value of a flag, was erased as a user](bugs/cli-flag-is-erased-as-a-user.md)
- [`erase` took a flag with a typographic dash for a user id](bugs/cli-flag-with-typographic-dash.md)
- [`--count null` switches the count check off](bugs/cli-null-disables-flags.md)
- [Most integer flags rounded a fraction](bugs/cli-other-flags-round.md)
- [The SDK refuses the rows of SQLAlchemy as a table](bugs/client-refuses-sqlalchemy-results.md)
- [A clone in a container with a reused namespace number skips the clone check](bugs/clone-reuses-namespace-number.md)
- [A clone's trial erasures reach its running original](bugs/clone-starts-beside-running-original.md)
- [A lease above the deadline lets a cut-off predictor serve an erased user past it](bugs/config-lease-outlasts-deadline.md)
- [A disk that was copied to a new host keeps purged text](bugs/copied-disk-keeps-purged-text.md)
- [A deposed leader makes its own cluster pass for a clone](bugs/deposed-leader-answers-clone-check.md)
- [A deposed leader crashes on its successor's batch](bugs/deposed-leader-crashes-on-batch.md)
- [The token for a worker's predictor could read metrics](bugs/derived-token-reads-metrics.md)
- [A file system that refuses only the direct read makes every file look damaged](bugs/direct-read-refused-after-open.md)
- [Text stayed below the mount points after every node had run without its disk](bugs/disks-every-node-ran-unmounted.md)
- [The cluster was `healthy` although its storage failed](bugs/disks-failing-storage-reported-healthy.md)
- [A cluster that had lost its metadata forgot its other disks](bugs/disks-forgotten-with-the-metadata.md)
- [One failed S3 listing counted as an empty bucket](bugs/disks-listing-error-with-status-200.md)
- [`missing_copy_count` was 0 before the repair](bugs/disks-missing-copies-counted-as-zero.md)
- [One disk confirmed a write twice](bugs/disks-one-disk-confirmed-twice.md)
- [Two failed S3 listings in a row hid files of the archive or owner records](bugs/disks-repeated-listing-errors.md)
- [A replacement that shared a name or an address misled `quorum add`](bugs/disks-replacement-shares-name-or-address.md)
- [A restore forgot the old disk of a node with a new address](bugs/disks-restore-forgot-moved-node.md)
- [A restore did not record the disks that it wrote to](bugs/disks-restore-records-no-disk.md)
- [A node that had started with two entries in `nodes` refused a third](bugs/disks-two-listed-nodes-cannot-grow.md)
- [Erasures were `purged` while an unmounted disk held the text](bugs/disks-unmounted-disk-counted-as-destroyed.md)
- [The runbook for a lost archive stops at an unnamed problem](bugs/docs-lost-archive-runbook-stops.md)
- [A drain that never ends blocks the rebuild of an ensemble, and so a purge](bugs/drain-blocks-rebuild-and-purge.md)
- [`drain` deletes unread records](bugs/drain-deletes-unread-records.md)
- [`drain` moves the seat and then fails at a gateway of 0.8.0](bugs/drain-fails-against-previous-release.md)
- [`drain` declares a node's previous volume destroyed](bugs/drain-forgets-previous-volume.md)
- [A drain that never ends hides `objects_lost`, and the health advises deleting the only copy](bugs/drain-hides-lost-objects.md)
- [`drain` exits 0 while no remaining node has the pretrained base](bugs/drain-leaves-no-copy-of-base.md)
- [Empty disks forget that the previous archive awaits its pointer](bugs/empty-disks-forget-awaited-pointer.md)
- [An empty volume starts beside its running original](bugs/empty-volume-skips-clone-check.md)
- [A new ensemble reuses the id of unread records](bugs/ensemble-reuses-id-of-unread-data.md)
- [`audit --ensemble` passes a build that has no model](bugs/ensembles-audit-passes-empty-build.md)
- [`ensemble create` accepts a changed file for an existing name](bugs/ensembles-create-accepts-changed-file.md)
- [`ensemble create` builds another model without a word](bugs/ensembles-create-builds-another-model.md)
- [An erasure during a build gets no counts](bugs/ensembles-deletion-loses-counts.md)
- [A promoted model whose training fails cannot be replaced](bugs/ensembles-failing-promoted-model-blocks-build.md)
- [An unpromoted plug-in that fails stops every purge](bugs/ensembles-failing-training-blocks-purges.md)
- [An integer of over 64 bits in a new ensemble gets 500](bugs/ensembles-large-integer.md)
- [An abandoned request undoes a later change](bugs/ensembles-late-request-undoes-change.md)
- [With one slot, steady erasures keep a promotion pending for ever](bugs/ensembles-one-slot-starves-promotion.md)
- [`inf` and dates in `[model.options]` are changed without a word](bugs/ensembles-options-change-in-json.md)
- [A pending promotion stops predictions](bugs/ensembles-pending-promotion-stops-predictions.md)
- [A preview or an old version is read in the wrong ensemble](bugs/ensembles-preview-and-version-after-promotion.md)
- [A promotion succeeds although no predictor serves it](bugs/ensembles-promotion-returns-unserved-version.md)
- [After a promotion, a changed file for an existing ensemble counted as a repeat](bugs/ensembles-repeat-after-promotion.md)
- [Steady erasures block a rollback and a build](bugs/ensembles-steady-erasures-block-rollback.md)
- [`erase --file` erases every user of a record file with named labels](bugs/erase-accepts-record-file-with-named-labels.md)
- [Several paths overlook a user's second valid spelling](bugs/erase-other-spelling-not-reported.md)
- [`erase --file` takes one of two id columns without asking](bugs/erase-picks-one-of-two-id-columns.md)
- [`erase --record-id` has the wrong exit status](bugs/erase-record-wrong-exit-status.md)
- [Stray quotes hide a request whose id is shorter than the others](bugs/erase-stray-quotes-hide-shorter-id.md)
- [`--trim-ids` turns an id that ends in an emoji into another id](bugs/erase-trim-removes-variation-selector.md)
- [An erasure request that repeats `user_ids` erases only the last list](bugs/erasure-body-repeats-a-key.md)
- [Too many single erasures are delayed, and get no 429](bugs/erasure-overload-gets-no-429.md)
- [An erasure started although part of its request was invalid](bugs/erasure-starts-before-request-is-checked.md)
- [Long node names corrupt the start counters](bugs/etcd-counter-file-padding.md)
- [One flipped bit of the commit number in one etcd member gives two leaders](bugs/etcd-damaged-commit-number-splits-cluster.md)
- [A recent copy of an etcd member's disk keeps its identity](bugs/etcd-interrupted-counter.md)
- [A node with an empty disk exited while one etcd peer lagged](bugs/etcd-join-asks-a-lagging-peer.md)
- [Managed etcd follows `HTTPS_PROXY`](bugs/etcd-proxy-variable.md)
- [An access request omitted the records under a damaged spelling of the id](bugs/export-omits-damaged-spelling.md)
- [A shard of over 2 GiB cannot be exported](bugs/export-shard-over-2-gib.md)
- [A feed reader that starts at `now` loses changes](bugs/feed-cursor-now-is-stored.md)
- [Two messages about files omit the cause](bugs/files-messages-omit-the-cause.md)
- [A former member that missed its removal revives a replaced original](bugs/former-member-revives-replaced-original.md)
- [A frozen leader commits to a metadata store that was rolled back to its last commit](bugs/frozen-leader-misses-rollback.md)
- [The check of `/etc/fstab` misjudges nested mounts and symbolic links](bugs/fstab-check-misjudges-mounts.md)
- [A flipped bit in the version header ends all gateways](bugs/gateway-damaged-version-header.md)
- [An empty node that starts without a leader answers 500](bugs/gateway-empty-node-error.md)
- [A library's exception in a group or in the scan of the ids ends the gateway](bugs/gateway-exits-on-library-exception.md)
- [Concurrent exports deadlock a gateway, and abandoned receipts stall it](bugs/gateway-exports-deadlock-executor.md)
- [A slow upload or stalled downloads block a gateway's ingests or backups](bugs/gateway-slow-clients.md)
- [An ingest that is stored gets 429, which means that nothing was applied](bugs/gateway-stored-request-gets-429.md)
- [Slow large uploads refuse each other on every retry](bugs/gateway-uploads-refuse-each-other.md)
- [Waiting erasures fill a gateway, even after their clients have left](bugs/gateway-waiting-erasures.md)
- [gRPC clients never repeat a refusal, and some statuses mislead clients](bugs/grpc-refusals-are-not-retried.md)
- [After a burst of large gRPC messages, a predictor keeps refusing ordinary calls](bugs/grpc-refuses-after-burst.md)
- [The fault harness demands the vote floor after a loss of most models](bugs/harness-demands-floor-after-lost-models.md)
- [The fault harness excused its own stalls without a limit](bugs/harness-excuses-its-stalls.md)
- [The fault harness rejects null counts while lost disks are undeclared](bugs/harness-rejects-counts-of-lost-disks.md)
- [The fault harness counted its own stall as a predictor's timeout](bugs/harness-stall-counted-as-timeout.md)
- [The fault harness gives no report if the first erasure times out](bugs/harness-timeout-before-the-first-fault.md)
- [The fault harness plants no bug in a worker](bugs/harness-workers-lack-planted-bugs.md)
- [A failed backup counts as recent, a corrected clock stops audits, and a failed audit raises no alert](bugs/health-backups-audits-and-clock-errors.md)
- [An outage of the archive is reported as damage, or as a member's missing mount](bugs/health-blames-archive-in-outage.md)
- [A cancelled copy job leaves `jobs_failing`, and a successful one hides another job's error](bugs/health-cancelled-copy-stays-failing.md)
- [Objects on a draining store were reported as lost](bugs/health-draining-objects-reported-lost.md)
- [A frozen gateway is `healthy`, and the node with the last working one may stop](bugs/health-misses-frozen-gateway.md)
- [A cut link between two followers is `healthy`, and the leader's node may stop](bugs/health-misses-link-between-followers.md)
- [Ledgers that cannot write are `healthy`](bugs/health-misses-unwritable-ledger.md)
- [Stores that cannot write are `healthy`](bugs/health-misses-unwritable-store.md)
- [`archive_pointer_missing` disappears during each attempt to write the pointer](bugs/health-missing-pointer-flickers.md)
- [During the wait of `--moved`, the health blames the grantors](bugs/health-move-blames-grantor.md)
- [The health does not name a vacant seat of the quorum](bugs/health-omits-vacant-seat.md)
- [The health raises four false alarms](bugs/health-raises-false-alarms.md)
- [A predictor that reached no grantors was not reported](bugs/health-refusing-predictor.md)
- [After a move back, `archive_repaired` tells the operator to look for damage](bugs/health-repair-after-move-blames-damage.md)
- [A pod closes its ports before the Service has removed it](bugs/helm-pod-stops-before-its-endpoint.md)
- [`helm rollback` after a growth deletes undrained pods, and a pending pod blocks every shrink](bugs/helm-rollback-deletes-undrained-pods.md)
- [`helm upgrade` stops a pod while another is down](bugs/helm-upgrade-stops-pod-while-another-is-down.md)
- [A start or a restore ignored the absence of its ledger archive](bugs/identity-absent-archive-ignored.md)
- [With empty disks and an unmounted archive, a restore lost the erasures](bugs/identity-absent-archive-loses-erasures.md)
- [Under `up`, `adopt-prefix` for a lost cluster brought erased users back](bugs/identity-adoption-after-first-start.md)
- [`adopt-prefix` transferred the records, and not their erasures](bugs/identity-adoption-leaves-archive.md)
- [A cluster that was founded again with the same secrets served a purged user](bugs/identity-cluster-founded-again.md)
- [The status of a copy advises deleting the directory of its original](bugs/identity-copy-advises-deleting-original.md)
- [A copied data directory took over the running original](bugs/identity-copy-takes-over-original.md)
- [Empty disks applied an archive of 0.2.0 under the default id rules](bugs/identity-default-id-rules.md)
- [A paused original's late write of several entries stops its replacement's next start](bugs/identity-late-entries-fork-the-archive.md)
- [Behind a symbolic link, empty disks take the archive and not the bucket prefix](bugs/identity-link-leaves-bucket-prefix.md)
- [A moved data directory, or an omitted `shard_count`, hid archived erasures](bugs/identity-moved-directory-or-layout.md)
- [A new node joined the cluster with another bucket prefix](bugs/identity-new-node-other-prefix.md)
- [A paused original serves for one lease after its replacement has erased a user](bugs/identity-paused-original-serves.md)
- [A rehearsal on removed machines took over production's bucket prefix and archive](bugs/identity-rehearsal-on-removed-machines.md)
- [A restore misses the erasures of a replacement at the path of a rehearsal](bugs/identity-replacement-at-rehearsal-path.md)
- [A replacement that was renamed to the lost directory's path did not start after its next restore](bugs/identity-replacement-renamed-to-lost-path.md)
- [After two machine replacements, the third node was locked out of the bucket](bugs/identity-replacements-lock-out-store.md)
- [After two machine replacements, the ledger archive was not found or had split](bugs/identity-replacements-lose-archive.md)
- [A symbolic link at a moved directory's old path split the archive](bugs/identity-symbolic-link-splits-archive.md)
- [A copy of two nodes that keeps one address writes the archive of its original](bugs/identity-two-node-copy-keeps-one-address.md)
- [An original ignores a claim that it cannot read](bugs/identity-unreadable-claim.md)
- [An idle cluster never notices a rule that expires its objects](bugs/idle-store-misses-lifecycle-rule.md)
- [The search for damaged spellings of an erased id is partial](bugs/ids-damaged-spelling-search-is-partial.md)
- [UUID bytes in the order of .NET were stored as another id](bugs/ids-dotnet-uuid-bytes-are-misread.md)
- [An erasure over HTTP did not report records under a damaged spelling of its id](bugs/ids-http-erasure-misses-damaged-spelling.md)
- [A phone number that has lost its `+` is another user](bugs/ids-lost-sign-is-another-user.md)
- [A byte order mark in a cell merges several users' rows](bugs/import-byte-order-mark-merges-rows.md)
- [A partition of a named label is dropped](bugs/import-drops-partition-of-named-label.md)
- [An empty column flag stores row numbers as ids](bugs/import-empty-column-flag.md)
- [`--encoding` garbles the ids of a UTF-8 file](bugs/import-encoding-garbles-utf8.md)
- [An exact long JSON number is refused if its file has no other](bugs/import-exact-long-id-is-refused.md)
- [An export with two lengths of `features` does not import](bugs/import-export-with-two-vector-lengths.md)
- [`import` took the files of single users for exports](bugs/import-files-of-one-user-skip-id-checks.md)
- [`import job/*` loads the output of an unfinished job](bugs/import-glob-of-unfinished-job.md)
- [`import job/*` read a directory that `import job` skips](bugs/import-glob-reads-marker-directory.md)
- [`import` stores the deleted rows of a history table](bugs/import-history-table-stores-deleted-rows.md)
- [`import` ignores Parquet's page checksums](bugs/import-ignores-parquet-checksums.md)
- [`import` ignores a partition above a plain subdirectory](bugs/import-ignores-partition-above-subdirectory.md)
- [An invalid record can be taken for a second header](bugs/import-invalid-row-is-a-header.md)
- [A row of a JSON file that repeats `user_id` is stored under its last value](bugs/import-json-repeats-user-id.md)
- [`import --keep-undated` ignores an original in another file](bugs/import-keep-undated-ignores-originals.md)
- [The memory of `import` grew with the number of files that have Unix times](bugs/import-memory-grows-with-unix-time-files.md)
- [A word for a missing record id lets one correction remove other records](bugs/import-null-record-ids-supersede.md)
- [`import` stored the user `None` if its rows were in a file of their own](bugs/import-null-word-in-a-file-of-its-own.md)
- [`import` refused the export of a user whose id is `undefined`](bugs/import-null-word-user.md)
- [The import of one user's file fails after it was stored, and is logged as an access request](bugs/import-of-one-user-exports.md)
- [A quoted CSV file of one user is read as an export of 0.2.0](bugs/import-quoted-file-is-an-old-export.md)
- [`import DIRECTORY` loads `_trash/`, and stops at `_manifest.json`](bugs/import-reads-underscore-directories.md)
- [A second header is missed if it reads as a record or has other headings](bugs/import-record-hides-second-header.md)
- [`import` refuses the export of records that ingest accepted](bugs/import-refuses-exports.md)
- [Valid files are refused with a wrong cause](bugs/import-refuses-valid-files.md)
- [A repeated column name in a Parquet file ends in a traceback](bugs/import-repeated-parquet-column.md)
- [Under retention, an import that passed its validation stops partway](bugs/import-retention-refuses-after-validation.md)
- [`import --rejects-file` reads a second table in the column order of the first](bugs/import-second-header-swaps-ids.md)
- [`import` skips a dangling symbolic link without a word](bugs/import-skips-dangling-link.md)
- [`import` skips record files without a word, and stores rows that are marked as removed](bugs/import-skips-files-and-keeps-removed-rows.md)
- [Valid rows are skipped as a header or a title](bugs/import-skips-records-as-titles.md)
- [An import onto slow disks stores nothing](bugs/import-slow-disks.md)
- [A text export with an undated correction needs `--keep-undated`](bugs/import-some-exports-need-a-flag.md)
- [`import` misread ten-digit dates in a large sorted file](bugs/import-sorted-compact-dates.md)
- [A column of ids that were rounded to doubles is stored](bugs/import-stores-column-rounded-to-doubles.md)
- [Inactive rows, and a dump's deleted authors, are imported](bugs/import-stores-inactive-rows-and-deleted-authors.md)
- [A new correction with a placeholder id passes as an export, and removes records](bugs/import-takes-new-correction-for-export.md)
- [A compact date of ten digits is read as a Unix time](bugs/import-ten-digit-date-is-misread.md)
- [The texts of a PostgreSQL or MySQL text dump are stored with their escapes](bugs/import-text-dump-keeps-escapes.md)
- [An edited Parquet export with a placeholder id removes records](bugs/import-trusts-edited-parquet-export.md)
- [`import` refused standard UUID bytes because of one block](bugs/import-uuid-block-is-refused.md)
- [No flag imports a user's export that has both a verbatim id and an old correction](bugs/import-verbatim-flag-hides-user-export.md)
- [`import` takes a moderator's verdict for a deleted row](bugs/import-verdict-is-a-deleted-row.md)
- [`import --wait` failed with `ingest_token` after it had stored the records](bugs/import-wait-fails-with-ingest-token.md)
- [Arrow ingest drops later streams and unknown columns](bugs/ingest-arrow-drops-streams-and-columns.md)
- [A binary UUID is stored as text, so its erasure removes nothing](bugs/ingest-binary-uuid-stored-as-text.md)
- [Repeated values exhaust the memory of `import` and of a gateway](bugs/ingest-dictionaries-exhaust-memory.md)
- [An Arrow stream with dictionary deltas exhausted a gateway's memory](bugs/ingest-dictionary-deltas-exhaust-memory.md)
- [A shard that does not train blocks every purge, because only its first batch is examined](bugs/ingest-earlier-batch-blocks-purge.md)
- [A rollback of the metadata to just before an ingest lost the acknowledged batch](bugs/ingest-lost-by-rollback-to-watermark.md)
- [A date of only digits is read as 1978 or 1799, and retention removes its record](bugs/ingest-misreads-numeric-dates.md)
- [A correction with a placeholder id, or dated January 1970, removes records](bugs/ingest-placeholder-record-id-supersedes.md)
- [A record in a request that repeats `user_id` is stored under its last value](bugs/ingest-record-repeats-user-id.md)
- [Ingest refuses values that data frames and common tools write](bugs/ingest-refuses-ordinary-values.md)
- [`15035550143` is stored after `+15035550143` was erased](bugs/ingest-stores-other-spelling-after-erasure.md)
- [Rounded ids are stored, so an erasure of the real id misses them](bugs/ingest-stores-rounded-ids.md)
- [A very large `revision` gave 500, and a correction check refused `verbatim_ids`](bugs/inputs-unbounded-preconditions.md)
- [Fractions are rounded, and extreme values raise internal errors](bugs/inputs-unconvertible-values.md)
- [A copy of the bucket that lacks only a segment is accepted](bugs/interrupted-bucket-copy-is-accepted.md)
- [An item's result quotes an unknown key](bugs/item-result-quotes-unknown-key.md)
- [Steady erasures in some shards starve the other shards of an unpromoted ensemble](bugs/jobs-clustered-erasures-starve-unpromoted-shards.md)
- [An unpromoted plug-in that crashes its trainer delays erasures](bugs/jobs-crashing-unpromoted-plug-in.md)
- [The disk reserve stops a build that fits](bugs/jobs-disk-reserve-stops-build.md)
- [Erasures during a slow wave empty the vote at its deadline](bugs/jobs-early-fences-empty-vote.md)
- [A requested audit never runs under steady erasures](bugs/jobs-erasures-starve-audit.md)
- [A failing node with many slots gets every retry](bugs/jobs-failing-node-gets-every-retry.md)
- [Retrains that keep failing can take every slot](bugs/jobs-failing-retrains-take-every-slot.md)
- [A shard whose train jobs fail or hang blocks purges](bugs/jobs-failing-shard-blocks-purges.md)
- [The retries of a failing unpromoted shard block its purge and its expiry](bugs/jobs-failing-training-starves-rewrite.md)
- [On a disk that ingest has filled, erasures do not finish](bugs/jobs-full-disk-blocks-erasures.md)
- [An unpromoted plug-in that hangs with the GIL keeps a promoted shard out of the vote](bugs/jobs-gil-blocks-ending-job.md)
- [A slow build that holds the GIL delays the promoted ensemble](bugs/jobs-gil-blocks-other-ensembles.md)
- [One hung plug-in call delays every later replacement of a lost trainer](bugs/jobs-hung-call-raises-trainer-timeout.md)
- [An unpromoted plug-in that hangs in its constructor delays the promoted retrains](bugs/jobs-hung-constructor.md)
- [A hung unpromoted job holds the only slot for longer than the deadline](bugs/jobs-hung-job-holds-only-slot.md)
- [New records took over 10 s to reach the vote of a large ensemble](bugs/jobs-ingest-to-vote.md)
- [With a second ensemble and live ingest, no erasure is purged](bugs/jobs-live-ingest-blocks-unpromoted-purge.md)
- [Under live ingest, a wave is never purged](bugs/jobs-live-ingest-blocks-wave-purge.md)
- [A job that holds the GIL or kills its trainer repeats for ever, without an error](bugs/jobs-lost-trainer-repeats-job.md)
- [With one slot, periodic erasures starve some unpromoted shards](bugs/jobs-one-slot-starves-unpromoted-shard.md)
- [An outage that ends during a reset costs a healthy unpromoted shard its checkpoints](bugs/jobs-outage-ends-during-reset.md)
- [One lost trainer in an outage of the bucket resets a healthy promoted shard](bugs/jobs-outage-resets-promoted-shard.md)
- [Periodic erasures stop a build, `retrained` and every purge](bugs/jobs-periodic-erasures-stop-unpromoted-jobs.md)
- [A wave trains one plug-in beside another](bugs/jobs-pipelined-plug-ins-train-at-once.md)
- [A plug-in's constructor runs beside another plug-in's training](bugs/jobs-plug-in-constructor-runs-at-once.md)
- [A plug-in's import runs beside another plug-in's training](bugs/jobs-plug-in-import-runs-at-once.md)
- [A plug-in's warm-up trains beside another plug-in](bugs/jobs-plug-in-warm-up-trains-at-once.md)
- [A build's hanging job keeps the only slot from a wave](bugs/jobs-protected-job-blocks-only-slot.md)
- [A slow build stops the training of the promoted ensemble](bugs/jobs-slow-build-blocks-training.md)
- [Erasures restart a trainer again and again during a slow warm-up](bugs/jobs-slow-warm-up-restarts-trainer.md)
- [Small Arrow requests keep all new records out of the vote](bugs/jobs-small-arrow-bodies-pause-training.md)
- [Steady erasures starve the audit of an unpromoted ensemble](bugs/jobs-steady-erasures-starve-unpromoted-audit.md)
- [An outage of the stores resets an unpromoted shard](bugs/jobs-store-outage-resets-unpromoted-shard.md)
- [An unreadable segment of an unpromoted ensemble blocks purges](bugs/jobs-unreadable-unpromoted-shard.md)
- [A plug-in's second warm-up trains beside its first job](bugs/jobs-warm-ups-of-one-plug-in-overlap.md)
- [An empty node that starts while no leader answers needs the base's source](bugs/joining-node-needs-source-of-base.md)
- [The consumer's alerts miss a dead letter and waiting erasures](bugs/kafka-alerts-miss-waiting-erasures.md)
- [One flipped bit in a Kafka batch erases another user](bugs/kafka-corrupt-batch-erases-another-user.md)
- [Dead letters that are too large as a batch end the consumer](bugs/kafka-dead-letters-too-large-as-batch.md)
- [Erasures that the topic has deleted are skipped in silence](bugs/kafka-deleted-messages-skipped-silently.md)
- [A restore loses an erasure whose Kafka offset is committed](bugs/kafka-erasure-committed-before-archive.md)
- [A header name that is not UTF-8 ends the consumer at every start](bugs/kafka-header-name-stops-consumer.md)
- [The consumer's lag omits messages behind an open transaction, or in a new partition](bugs/kafka-lag-misses-hidden-messages.md)
- [Later erasures never arrive behind a slow batch or an unfinished search](bugs/kafka-later-erasures-never-arrive.md)
- [A consumer with a session timeout of 60 s does not start after the upgrade](bugs/kafka-long-session-timeout-stops-consumer.md)
- [A lowered first offset of a Kafka batch commits erasures unread](bugs/kafka-lowered-offset-skips-erasures.md)
- [A rebalance in an outage of the archive stops all later erasures](bugs/kafka-rebalance-stops-erasures.md)
- [A Kafka message for one record erases the whole user](bugs/kafka-record-message-erases-whole-user.md)
- [A Kafka message's validity depends on its neighbors](bugs/kafka-validity-depends-on-neighbors.md)
- [A flipped bit in a cached kernel makes an erasure erase nobody](bugs/kernel-cache-has-no-checksum.md)
- [A large prediction with null `features` is refused](bugs/large-prediction-with-null-features.md)
- [A replaced cluster's late entry counts as a rollback or a fork of its replacement](bugs/late-entry-counts-as-rollback.md)
- [A leader that accepts no new connections keeps leading](bugs/leader-accepts-no-new-connections.md)
- [Two controllers that cannot do the work alternate as leader](bugs/leader-alternates-across-cut-link.md)
- [A running cluster never notices a rule that expires its ledger archive](bugs/leader-misses-lifecycle-rule-of-archive.md)
- [A running leader does not notice another writer in its archive](bugs/leader-misses-second-archive-writer.md)
- [On a Python without `lzma`, three large ensembles end every leader](bugs/leader-needs-lzma.md)
- [At the limit of unpurged erasures, a repeat of an acknowledged list gets 429](bugs/leader-refuses-repeat-of-unpurged-list.md)
- [A ledger that is slow for everybody costs the leader its term](bugs/leader-resigns-for-a-slow-ledger.md)
- [After hundreds of medium lists, each leader stalls and is deposed](bugs/leader-stalls-on-purged-lists.md)
- [Queued status requests overload each new leader](bugs/leader-status-backlog.md)
- [Three ensembles of 4,096 shards crash every leader](bugs/leader-transaction-limit-with-clock-ids.md)
- [Four large ensembles crash every leader](bugs/leader-transaction-limit.md)
- [A leader that nobody can call is never replaced](bugs/leader-unreachable.md)
- [A leader that alone has lost the ledger archive keeps leading](bugs/leader-without-archive.md)
- [An idle leader that is cut off from the ledger keeps leading](bugs/leader-without-ledger.md)
- [A wave of 500,000 accounts on 48 machines overloads the ledger](bugs/ledger-large-wave-overloads-reads.md)
- [The scrubs of the ledger and the archive read the page cache](bugs/ledger-scrubs-read-page-cache.md)
- [Ingests during a large wave hold the ledger's event loop](bugs/ledger-selections-delay-writes.md)
- [A burst of connections is refused at half of the limit](bugs/listener-counts-opening-connections-twice.md)
- [`erase --file` refused a title that starts with a year](bugs/lists-ambiguous-ordinary-list-is-refused.md)
- [An argument with two ids erased neither](bugs/lists-argument-with-two-ids.md)
- [`erase --file` failed on a bzip2 list, and misnamed gzip on standard input](bugs/lists-bzip2-list-fails.md)
- [`erase --file` reads a row of column numbers as a request](bugs/lists-column-numbers-are-erased.md)
- [`erase --file` refused a list with `user_id` as a value](bugs/lists-column-of-id-types-is-refused.md)
- [`erase --file` erased the number of a footer below full names](bugs/lists-footer-below-full-names-is-erased.md)
- [`erase --file` took a header for an id](bugs/lists-header-is-erased-as-an-id.md)
- [`erase --file` took a heading with a space above `auth0|` ids for a title](bugs/lists-heading-with-a-space-above-bar-ids.md)
- [`erase --file` refused a list because one id ended like its heading](bugs/lists-id-that-ends-like-the-heading.md)
- [`erase --file` skipped an id that is joined to another word](bugs/lists-joined-id-is-skipped.md)
- [Two ids that `cat` has joined are erased as one](bugs/lists-joined-ids-match-nobody.md)
- [`erase --file` missed a user whose id was joined to a lower-case heading](bugs/lists-joined-lower-case-heading.md)
- [`erase --file` misreads joined tables of user names, punctuated ids and some footers](bugs/lists-joined-names-and-footers-are-misread.md)
- [`erase --file` misread a number with an unknown label](bugs/lists-labeled-number-is-misread.md)
- [`erase --file` misreads a line that has exactly the form of another kind](bugs/lists-line-has-the-form-of-another-kind.md)
- [`erase --file` skipped listed users](bugs/lists-listed-users-are-skipped.md)
- [`erase --file` refused lists with a column of contacts or display names](bugs/lists-mixed-columns-are-refused.md)
- [`erase --file` refuses ordinary lists](bugs/lists-ordinary-lists-are-refused.md)
- [`erase --file` erased users who were not listed](bugs/lists-other-users-are-erased.md)
- [`--trim-ids` turns a padded flag into a user id](bugs/lists-padded-flag-is-an-id.md)
- [A valid list with an address in a comment was refused](bugs/lists-quoted-address-is-refused.md)
- [`erase --results` counts two spellings of one user twice](bugs/lists-results-count-a-user-twice.md)
- [`erase --file` refused the second of two requests as a total](bugs/lists-second-request-is-refused.md)
- [A typographic dash before a space is read as a user id](bugs/lists-spaced-dash-is-an-id.md)
- [`erase --file` erased the numbers of subtotals, and misread two kinds of joined files](bugs/lists-subtotals-are-erased.md)
- [The counts of a summary below a list are erased](bugs/lists-summary-below-numeric-ids.md)
- [`erase --file` erased a subtotal that sums its group](bugs/lists-summed-subtotal-is-erased.md)
- [`erase --file` misread joined tables of lower-case words, and a swapped first row](bugs/lists-swapped-columns-of-one-form.md)
- [`erase --file` took an unusual id above the header for a title](bugs/lists-unusual-id-above-header.md)
- [`erase --file` refuses a request with an unusual name as a total](bugs/lists-unusual-name-is-refused.md)
- [A lost base blocks a drain without being named](bugs/lost-base-blocks-drain-unnamed.md)
- [Pages of the manual of 0.8.0 contradict each other](bugs/manual-0.8.0-contradicts-itself.md)
- [The manual omits that a restore can lose the counts of an erasure in flight](bugs/manual-omits-counts-lost-in-flight.md)
- [Exports, large ingests and gRPC calls take gigabytes without a refusal](bugs/memory-has-no-bound.md)
- [A node's copy of a model hides its loss from the bucket](bugs/model-copy-hides-loss-from-bucket.md)
- [A PyTorch module's NumPy attribute gives one version two scores](bugs/models-array-attribute-changes-scores.md)
- [A NumPy table makes a PyTorch plug-in's predictions 300 times slower](bugs/models-array-hash-slows-predictions.md)
- [`audit --records` fails a correct plug-in, and `plan` approves a refused placement](bugs/models-audit-threads-and-planned-placement.md)
- [A predictor answered from a declared file that had changed](bugs/models-changed-declared-file-is-served.md)
- [A write through `.data` in a prediction changes later scores](bugs/models-data-write-in-prediction.md)
- [A write through `.data` kept a purged user in retrained models](bugs/models-data-write-keeps-erased-user.md)
- [A first pin with empty logits turned their comparison off for ever](bugs/models-empty-pin-matches-everything.md)
- [A module's cache served one shard's weights for all](bugs/models-eval-cache-serves-other-weights.md)
- [A killed check marked a model as nonconforming for ever](bugs/models-killed-check-is-stored.md)
- [Layers that a module called through a lambda never trained](bugs/models-layers-behind-lambda-never-train.md)
- [A file that is missing for 3 s stops a correct plug-in's predictions](bugs/models-missing-file-fails-checks.md)
- [An ensemble whose plug-in had failed its checks could be promoted](bugs/models-nonconforming-ensemble-is-promoted.md)
- [A founding plug-in that fails its background checks is still served](bugs/models-nonconforming-founder-is-served.md)
- [Nodes and workers check the plug-in of the wrong ensemble](bugs/models-plug-in-of-wrong-ensemble.md)
- [One plug-in was scored with another's modules and settings](bugs/models-plug-ins-share-modules-and-settings.md)
- [One version gives two scores after a plug-in's pretrained weights change](bugs/models-pretrained-weights-change.md)
- [A restarted process uses another version of the founding plug-in](bugs/models-restarted-process-other-version.md)
- [A declared file that was changed and restored within a job changed its weights](bugs/models-restored-file-changes-weights.md)
- [An attribute in a slot gives one version two scores](bugs/models-slot-attribute-changes-scores.md)
- [Resetting a module's table gives wrong scores beside state that is not watched](bugs/models-table-reset-keeps-unwatched-state.md)
- [A PyTorch module on two threads failed every audit](bugs/models-torch-threads-fail-audits.md)
- [After `ensemble unpin`, a plug-in that has failed its checks is served, and the cluster is `healthy`](bugs/models-unpin-forgets-failed-checks.md)
- [After `ensemble unpin` of a rejected plug-in, its old file stays pinned](bugs/models-unpin-keeps-old-file-digests.md)
- [A view of a module's buffer keeps the first voter's values](bugs/models-view-of-buffer-goes-stale.md)
- [A new objects directory vacates a member's seat, and predictions stop](bugs/new-objects-directory-vacates-seat.md)
- [Behind nginx, `predict` and `evaluate` could not reach a predictor](bugs/nginx-commands-cannot-predict.md)
- [Behind nginx, an import or a preview hangs for an hour on a frozen gateway](bugs/nginx-frozen-gateway-holds-long-requests.md)
- [Behind nginx, erasures hang on a frozen node, and one client's 503s fail the others](bugs/nginx-frozen-node-and-503.md)
- [Behind nginx, a queued erasure of many string ids timed out](bugs/nginx-id-search-outlasts-read-timeout.md)
- [Behind nginx, an ingest gets 504 if its gateway freezes](bugs/nginx-ingest-fails-on-frozen-gateway.md)
- [Behind nginx, every third ingest gets 503 while one node is cut off](bugs/nginx-ingest-fails-on-isolated-gateway.md)
- [Behind nginx, an ingest can get 502 while a node is down and no controller leads](bugs/nginx-ingest-gets-502-without-leader.md)
- [Behind nginx, an ingest without a leader reports a timeout of the gateways](bugs/nginx-ingest-hides-leader-loss.md)
- [Behind nginx, an ingest without two stores reports a timeout of the gateways](bugs/nginx-ingest-hides-store-loss.md)
- [nginx does not repeat an ingest whose gateway dies](bugs/nginx-ingest-is-not-repeated.md)
- [Behind nginx, `erase` times out while its erasure is queued](bugs/nginx-long-poll-times-out.md)
- [nginx keeps trying a silent node](bugs/nginx-silent-node-not-avoided.md)
- [A body in small chunks takes nginx quadratic time](bugs/nginx-small-chunks.md)
- [Behind nginx, the status page blames the gateway when there is no leader](bugs/nginx-status-page-hides-no-leader.md)
- [Behind nginx, `wait_until` fails if a gateway freezes](bugs/nginx-wait-fails-on-frozen-gateway.md)
- [nginx writes an oversized chunked body to disk](bugs/nginx-writes-chunked-body-to-disk.md)
- [A node without the base founds the cluster, which then has no base](bugs/node-without-base-founds-cluster.md)
- [Replacing each volume after the readiness probe loses objects](bugs/nodes-ready-before-repair.md)
- [A node that is refused for its plug-in blocks every purge](bugs/nodes-refused-node-blocks-purges.md)
- [A repeated `remove-node` gets 404 after a failover](bugs/nodes-repeated-removal-fails.md)
- [A node with a wrong version of the unpromoted founding plug-in fails backups](bugs/nodes-wrong-plug-in-fails-backups.md)
- [Killed nodes accept an earlier copy of their bucket](bugs/outdated-bucket-copy-is-accepted.md)
- [Overlapping drains exit 0 with two nodes, and leave a drained member](bugs/overlapping-drains-leave-two-copies.md)
- [`expunge plan` overestimated the recovery of a fast model](bugs/plan-cancelled-jobs-delay-a-pipeline.md)
- [`plan` underestimates a wave's writes](bugs/plan-omits-page-log.md)
- [A plug-in with its own option `base` never gets a leader](bugs/plug-in-with-base-option-never-leads.md)
- [An unpin during the conformance checks leaves the trainers without a pin](bugs/plug-ins-unpin-during-checks.md)
- [`POST /v1/predict?ensemble=next` scored with the promoted ensemble](bugs/predict-ignores-ensemble-query.md)
- [Predictor processes leave their counters in `/dev/shm`](bugs/predictor-counters-stay-in-shared-memory.md)
- [A bad sector in a base keeps purged text, or stops the store](bugs/purge-bad-sector-in-base.md)
- [On btrfs, purged text stays in allocated blocks](bugs/purge-copy-on-write-keeps-text.md)
- [A purge keeps an erased record's date, weight, label or hash](bugs/purge-keeps-field-values.md)
- [A power loss in a purge can damage the same page of all three copies](bugs/purge-overwrites-all-copies-at-once.md)
- [A purge did not wait for an unmounted objects directory](bugs/purge-unmounted-objects-directory.md)
- [A member that started alone adopted the changed quorum of a rehearsal](bugs/quorum-adopts-changed-rehearsal.md)
- [A restarted member adopts the quorum of a rehearsal](bugs/quorum-adopts-record-of-rehearsal.md)
- [With one link cut, `quorum add` stopped a predictor that was serving](bugs/quorum-change-stops-cut-predictor.md)
- [With your own etcd, one node's configuration replaced the quorum on every node](bugs/quorum-configuration-moves-members.md)
- [A node that reached only one listed address joined the rehearsal there](bugs/quorum-empty-node-joins-rehearsal.md)
- [An empty node can join a rehearsal that runs on one of the first five entries of `nodes`](bugs/quorum-empty-node-proposes-rehearsal.md)
- [A stall of the leader refuses a quorum change](bugs/quorum-leader-stall-refuses-change.md)
- [A member that was added after the snapshot damages the recovered cluster](bugs/quorum-member-from-abandoned-history.md)
- [A cluster that moves as a whole starts a second archive](bugs/quorum-moved-cluster-splits-archive.md)
- [An old member does not join a cluster that was restored on new machines](bugs/quorum-old-machine-does-not-join.md)
- [`quorum remove` could remove the majority of etcd or of the grantors](bugs/quorum-removal-ignores-stopped-services.md)
- [A removed grantor that restarts with a shorter lease reports before its earlier grants have ended](bugs/quorum-removed-grantor-forgets-lease.md)
- [`quorum resume` is refused beside a rehearsal](bugs/quorum-resume-refused-beside-rehearsal.md)
- [`quorum resume` reports success two minutes before it takes effect](bugs/quorum-resume-reports-early.md)
- [A machine that was lost during a removal blocked every later quorum change](bugs/quorum-second-loss-blocks-changes.md)
- [One of two nodes cannot change its address](bugs/quorum-two-nodes-cannot-move.md)
- [A wrong address in a move stays in that node's quorum record](bugs/quorum-wrong-address-in-move.md)
- [One stall slowed bulk writes for minutes on a disk whose syncs vary](bugs/rate-decay-after-stall.md)
- [A readdressed node that missed two quorum changes cannot start](bugs/readdressed-node-cannot-start.md)
- [The automatic rebuild of an ensemble deletes the only copy of records](bugs/rebuild-deletes-only-copy.md)
- [After a start on empty disks, a receipt omitted the records on an absent disk](bugs/receipts-absent-disks-after-empty-start.md)
- [A receipt omitted the records on disks that had been absent since a restore](bugs/receipts-absent-disks.md)
- [After a power loss, `receipt --file` leaves an index and empty receipts](bugs/receipts-empty-after-power-loss.md)
- [A receipt calls a full shard empty, and the index calls a remaining user purged](bugs/receipts-empty-shard-and-purged-user.md)
- [A receipt promises counts that are lost, and the report omits them silently](bugs/receipts-lost-counts.md)
- [Concurrent erasures count one record several times](bugs/receipts-records-counted-twice.md)
- [A receipt says "No records matched" after the promotion of an ensemble whose training had failed](bugs/receipts-reset-ensemble-counts-zero.md)
- [The receipt of a reset shard says that its model was retrained](bugs/receipts-reset-shard-claims-retraining.md)
- [A receipt signs 0 matched records for a user whose records were unread](bugs/receipts-unread-records.md)
- [A recovery can drop a deadline miss from the report](bugs/recovery-drops-late-acknowledgment.md)
- [A recovery drops the counts of an erasure whose acknowledgment was being archived](bugs/recovery-drops-results-of-pending-state.md)
- [A recovery forgets `finalize-upgrade`, and keeps ledger entries of the new format](bugs/recovery-forgets-finalization.md)
- [A refused clone starts after a short outage of the archive](bugs/refused-clone-starts-after-archive-outage.md)
- [A refused restore on a minority has already stored its quorum](bugs/refused-restore-replaces-quorum.md)
- [A replaced cluster keeps serving purged users](bugs/replaced-cluster-keeps-serving.md)
- [A replaced machine that returns counts as its successor, and an erased user is served](bugs/replaced-machine-counts-as-its-successor.md)
- [A replaced machine and its successor expel each other from etcd](bugs/replaced-machine-expels-successor-from-etcd.md)
- [An automatic replacement in an outage of the archive shrinks the quorum to two](bugs/replacement-in-archive-outage-leaves-two-members.md)
- [`restore --replace` misses a member that joined during an outage of the archive](bugs/replacement-misses-later-member.md)
- [A report fails while an ensemble is deleted](bugs/report-fails-during-a-deletion.md)
- [The report omits a deadline miss if the archive fails during an acknowledgment](bugs/report-omits-miss-of-pending-state.md)
- [`report --until DAY+02:00` reads the offset as a time](bugs/report-reads-offset-as-time.md)
- [A member's restart hands its seat to the machine that it replaced](bugs/restart-hands-seat-to-replaced-machine.md)
- [Without an archive, a backup of a lost history promotes a deleted ensemble](bugs/restore-backup-reverts-promotion.md)
- [After a restore, an ensemble whose training hangs cannot be deleted](bugs/restore-blocks-deletion-of-hung-ensemble.md)
- [A restore changes the cluster's plug-in version](bugs/restore-changes-plug-in-version.md)
- [A restore changes `purged_at` of every erasure](bugs/restore-changes-purged-at.md)
- [`restore --copy` writes to its original](bugs/restore-copy-writes-to-the-original.md)
- [A restore that was killed after its commit left the lost members in an existing etcd](bugs/restore-crash-keeps-stored-quorum.md)
- [A restore without the metadata deleted the unread records of another ensemble](bugs/restore-deletes-unread-ensemble.md)
- [`--discard-unread` merged the unread records that it should delete](bugs/restore-discard-unread-merges.md)
- [A restore drops thresholds, pins and promotions](bugs/restore-drops-thresholds-and-pins.md)
- [A restored ensemble keeps superseded records](bugs/restore-ensembles-with-different-corrections.md)
- [One old object that cannot be deleted fails every restore](bugs/restore-fails-on-undeletable-object.md)
- [A restore uses the checkpoints of a shard that failed its audit](bugs/restore-forgets-failed-audit.md)
- [After a restore, a receipt can say "No records matched" for an ensemble that was reset](bugs/restore-forgets-reset-sequence.md)
- [A restore from the bucket alone changed an upgraded cluster's model](bugs/restore-from-bucket-changes-model.md)
- [The merge of an old member's disk ignores its ledger](bugs/restore-ignores-ledger-of-old-member.md)
- [An interrupted restore into a new directory starts as an empty cluster](bugs/restore-interrupted-new-directory.md)
- [One interruption of a restore fills the disk](bugs/restore-interruption-fills-disk.md)
- [An upgraded cluster that is restored into a new bucket loses its prefix](bugs/restore-into-new-bucket-loses-prefix.md)
- [After a restore onto empty disks, an existing etcd imposes the lost members](bugs/restore-keeps-stored-quorum.md)
- [After a restore by 0.8.0, a change of the catalog makes its threshold outrank a later backup's](bugs/restore-keeps-threshold-after-finalization.md)
- [A restore that merges a late disk promotes a deleted ensemble](bugs/restore-late-disk-reverts-promotion.md)
- [Without an archive, the merge of a late disk promotes a deleted ensemble](bugs/restore-late-disk-without-archive.md)
- [The archive of a later history excused a lost ledger](bugs/restore-later-archive-excuses-ledger.md)
- [After a restore's failed deletion, an erasure is `purged` while a disk holds its text](bugs/restore-leaves-purged-beside-undeletable-object.md)
- [An erasure loses `requested_at` with the metadata store](bugs/restore-loses-requested-at.md)
- [A restore could still merge the records of a lost ledger without the flag](bugs/restore-lost-ledger-check-is-partial.md)
- [A restore does not notice that one member has lost only its ledger](bugs/restore-lost-ledger-directory.md)
- [A restore fails if a lost majority is replaced at new addresses](bugs/restore-majority-at-new-addresses.md)
- [A merge of unread data takes the counts from an erasure that was already retrained](bugs/restore-merge-drops-final-counts.md)
- [A restore misses an archive that the cluster wrote](bugs/restore-misses-an-archive.md)
- [A restore without the metadata needed the plug-in of a deleted ensemble](bugs/restore-needs-unswept-plug-in.md)
- [An interrupted restore of an upgraded cluster cannot be repeated on new machines](bugs/restore-not-repeatable-on-new-machines.md)
- [An erasure directly after a restore never gets its counts](bugs/restore-null-counts.md)
- [An old disk keeps a purged user's checkpoint after a restore](bugs/restore-old-disk-keeps-checkpoint.md)
- [A restore promoted the ensemble of a lost history](bugs/restore-prefers-catalog-of-lost-history.md)
- [A restore promises that nodes join an adopted prefix](bugs/restore-prefix-advice-omits-restart.md)
- [A restore promotes a deleted ensemble](bugs/restore-promotes-deleted-ensemble.md)
- [`--discard-unread` promotes the ensemble of the discarded history](bugs/restore-promotes-discarded-ensemble.md)
- [Without an archive, a restore can change the times of a purged erasure](bugs/restore-purge-without-an-archive.md)
- [A restore reads a bucket prefix that the nodes have just left](bugs/restore-reads-abandoned-prefix.md)
- [A restore brings erased users back after a start on empty disks without the archive](bugs/restore-records-of-a-lost-ledger.md)
- [An upgraded cluster that has started on empty disks refuses its own backups](bugs/restore-refuses-backup-of-upgraded-cluster.md)
- [A restore with a replaced member does not ask for `--allow-two-ledgers`](bugs/restore-replacement-skips-consent.md)
- [Replacements that started before the survivor restored into a new bucket prefix](bugs/restore-replacements-create-prefix.md)
- [A restore's report omits lost records](bugs/restore-report-omits-lost-records.md)
- [A restore reports no loss although whole shards are gone](bugs/restore-report-omits-lost-shards.md)
- [A build that resumes after a rollback keeps a deleted ensemble promoted](bugs/restore-resumed-build-supersedes-backup.md)
- [A restore merges two ensembles that have one id](bugs/restore-reused-ensemble-id.md)
- [A merge of two old disks ran under their lost quorum](bugs/restore-selects-quorum-of-old-members.md)
- [A restore without a ledger or an archive does not warn of lost erasures](bugs/restore-silent-about-unknown-erasures.md)
- [A restore's space check omits uncompacted batches](bugs/restore-space-check-omits-batches.md)
- [A restore of two ensembles passes its space check and runs out of space](bugs/restore-space-check-omits-ensemble-copy.md)
- [A restore's space check omits the backup's models](bugs/restore-space-check-omits-models.md)
- [The repetition of an interrupted restore is refused although there is room](bugs/restore-stale-free-space.md)
- [Without an archive, a second restore of one backup can lower the versions](bugs/restore-twice-lowers-the-epoch.md)
- [Without an archive, a second restore of one backup repeats versions](bugs/restore-twice-repeats-versions.md)
- [Two restores at once lose records](bugs/restore-two-at-once.md)
- [The merge of unread data deleted it if its ensemble had been replaced](bugs/restore-unread-data-of-replaced-ensemble.md)
- [A restore on several machines needs the plug-in of a deleted ensemble](bugs/restore-with-config-needs-deleted-plug-in.md)
- [A restore with current metadata leaves a purged user's models on an old disk](bugs/restore-with-metadata-keeps-purged-objects.md)
- [With seeds, a restore forgets a node that is off](bugs/restore-with-seeds-forgets-absent-node.md)
- [A clock that jumps ahead expires records early](bugs/retention-clock-jump.md)
- [An old record that was corrected before retention was enabled never expires](bugs/retention-earlier-undated-correction.md)
- [Enabling retention deletes records with an unset date](bugs/retention-earlier-unset-date.md)
- [A served model learns a correction that ingest reported as expired](bugs/retention-expired-correction-is-trained.md)
- [An export directly after `confirm-retention` has expired records](bugs/retention-export-after-confirmation.md)
- [A failing shard of an unpromoted ensemble keeps expired records](bugs/retention-failing-unpromoted-shard.md)
- [Paused retention raises no alert](bugs/retention-pause-raises-no-alert.md)
- [A new retention limit expires records without a confirmation](bugs/retention-removed-limit-stays-accepted.md)
- [A rollback undoes an expiry from an outage of the archive](bugs/retention-rollback-undoes-expiry.md)
- [One start without the data disk applied an unconfirmed retention limit](bugs/retention-unmounted-start-confirms-limit.md)
- [A volume that returns beside its successor neither sweeps nor blocks purges](bugs/returned-duplicate-does-not-block-purges.md)
- [A replaced cluster serves a purged user when its stopped members start again](bugs/returning-member-revives-replaced-original.md)
- [The leader repeats an addition that the operator has reverted](bugs/reverted-automatic-addition-restarts.md)
- [A rollback changes the times of an unpurged erasure](bugs/rollback-changes-acknowledged-at.md)
- [After a rollback that lost nothing, every bucket backup is partial](bugs/rollback-makes-every-backup-partial.md)
- [A rollback is missed if the archive's outage began just after the start](bugs/rollback-misses-start-before-outage.md)
- [A rollback that has lost records reports none, and a late request clears a report](bugs/rollback-reports-no-loss.md)
- [A rollback test starts its late node during the recovery](bugs/rollback-test-starts-a-node-during-the-recovery.md)
- [A rollout that follows the probes loses the quorum for good](bugs/rollout-by-probes-loses-quorum.md)
- [A refused token can show as a lost connection](bugs/rpc-refusal-is-lost-in-a-reset.md)
- [After a move of the bucket, a node with the old endpoint uploads while its peers are silent](bugs/s3-confirmation-holds-without-reports.md)
- [After a move of the bucket, a cached probe overrules a peer with the new endpoint](bugs/s3-confirmation-ignores-other-peers.md)
- [After a move of the bucket, a node with the old endpoint acknowledges records](bugs/s3-confirmation-outlives-a-move.md)
- [A cluster starts on a service without DeleteObjects, and ingest fails](bugs/s3-delete-objects-is-assumed.md)
- [Another program's key in the S3 prefix stops ingest](bugs/s3-foreign-key-fails-listings.md)
- [After a move of the bucket, two nodes with the old endpoint confirm each other](bugs/s3-minority-confirms-the-old-bucket.md)
- [A node with another bucket acknowledges records until its probe is answered](bugs/s3-node-runs-before-its-probe.md)
- [A cluster starts on a copy of its bucket that lacks acknowledged records](bugs/s3-outdated-copy-is-accepted.md)
- [The bucket probe can ask the members of an abandoned history](bugs/s3-probe-asks-abandoned-quorum.md)
- [With several endpoints, the bucket probe stops uploads to a slow bucket](bugs/s3-probe-stops-uploads-to-slow-bucket.md)
- [A bucket's replication rule keeps purged records, and its lifecycle rule deletes live ones](bugs/s3-rules-keep-or-delete-objects.md)
- [A store that runs through a move of the bucket keeps uploading to the old one](bugs/s3-running-store-misses-a-move.md)
- [A node joins with another bucket of the same name](bugs/s3-same-bucket-name-at-another-endpoint.md)
- [A short page and error documents hide a directory of a bucket](bugs/s3-short-page-hides-directory.md)
- [A store skips the bucket probe if no peer answers](bugs/s3-silent-peers-skip-the-probe.md)
- [A failed connection to a bucket says only "error sending request"](bugs/s3-tls-error-names-no-cause.md)
- [On a bucket that lists out of order, the archive's listing omits keys](bugs/s3-unordered-listing-omits-keys.md)
- [An upgraded node uploads to another bucket while its peers are silent](bugs/s3-upgraded-node-skips-the-probe.md)
- [A failover or a rolling restart discards a wave's slow retrains, and the deadline empties the vote](bugs/scheduler-faults-discard-slow-retrains.md)
- [An unpromoted ensemble takes every slot that can train the promoted one](bugs/scheduler-second-ensemble-takes-suitable-slots.md)
- [Erasures that keep arriving for a few shards starve every other shard](bugs/scheduler-urgent-shards-starve-others.md)
- [`score` omits a CSV row whose text is only quotation marks](bugs/score-omits-rows-of-quotes.md)
- [`score` reads a TSV file of one column as CSV](bugs/score-reads-one-column-tsv-as-csv.md)
- [`score` writes ids such as `=1+1` unescaped into CSV](bugs/score-writes-formulas.md)
- [The scrub's direct reads delay acknowledgments on a very slow disk](bugs/scrub-delays-acknowledgments-on-slow-disk.md)
- [The SDK takes a boolean mask for the ids 0 and 1](bugs/sdk-boolean-mask-erases-users.md)
- [The SDK cancelled every attempt of a slow prediction, until its timeout](bugs/sdk-cancels-every-slow-attempt.md)
- [Thousands of concurrent `erase` calls deliver no erasure](bugs/sdk-concurrent-erasures.md)
- [`Client.erase` of a data frame erased its column labels](bugs/sdk-data-frame-erases-column-labels.md)
- [Predictor discovery keeps queued SDK calls from timing out](bugs/sdk-discovery-defers-timeouts.md)
- [A forked child dies of SIGSEGV at exit](bugs/sdk-forked-child-crashes.md)
- [The search for damaged ids delayed the submission of other erasures](bugs/sdk-id-search-delays-erasures.md)
- [The SDK's `erase` waited 11 s for a frozen gateway](bugs/sdk-id-search-waits-for-frozen-gateway.md)
- [The SDK stores an infinite weight as 1](bugs/sdk-infinite-weight-stored-as-one.md)
- [`erase --file` hangs after a gateway's machine resets](bugs/sdk-lost-connection-hangs.md)
- [A client fails on a new field of the training specification](bugs/sdk-new-reply-field.md)
- [With an old uvloop, the SDK could close another file's descriptor](bugs/sdk-old-uvloop-closes-descriptor-twice.md)
- [A client returns a prediction below a version that it has already returned](bugs/sdk-prediction-older-than-erasure.md)
- [The SDK retries a refused change for 30 s](bugs/sdk-retries-conflict.md)
- [The SDK retries `damaged_id`, and can then report success](bugs/sdk-retries-damaged-id.md)
- [A shadow prediction outlasts its timeout](bugs/sdk-shadow-prediction-exceeds-timeout.md)
- [Slow shadow predictions stop a client's promoted predictions](bugs/sdk-shadow-predictions-block-promoted.md)
- [Shadow traffic delays a client's `erase` and `get_status`](bugs/sdk-shadow-traffic-delays-erase.md)
- [Shadow traffic stalled a client's own predictions](bugs/sdk-shadow-traffic-stalls-predictions.md)
- [The SDK runs a slow batch on three predictors](bugs/sdk-slow-batch-runs-three-times.md)
- [The SDK fails with three frozen servers, although others answer](bugs/sdk-three-silent-attempts.md)
- [A second quorum runs beside the cluster, on its archive](bugs/second-cluster-runs-on-one-archive.md)
- [`rotate-secrets retire` reports success without a rotation](bugs/secrets-retire-without-rotation.md)
- [A revoked or retired token still works](bugs/secrets-revoked-token-still-works.md)
- [A predictor abandoned the active version for a later one](bugs/serving-active-version-abandoned.md)
- [A request could make an unpromoted plug-in stop a predictor](bugs/serving-candidate-crashes-predictor.md)
- [A forward clock step gave 503 for up to a second](bugs/serving-clock-step.md)
- [After a crash of 48 nodes, predictions return only after 52 s](bugs/serving-cold-start-takes-a-minute.md)
- [A predictor trusts a damaged version in the metadata store](bugs/serving-damaged-version-in-store.md)
- [Predictors kept a deleted ensemble's weights](bugs/serving-deleted-ensemble-stays-in-memory.md)
- [A connection that a firewall had dropped was never replaced](bugs/serving-dropped-idle-connection.md)
- [A sum that was copied for a peer stayed in memory if its reply failed](bugs/serving-failed-copy-stays-in-memory.md)
- [One client's failing inputs delay other predictions by seconds](bugs/serving-failing-inputs-overload.md)
- [In an outage of the bucket, one erasure stops all predictions](bugs/serving-fence-needs-bucket.md)
- [The vote floor stops predictions after a power loss](bugs/serving-floor-after-power-loss.md)
- [On starved CPUs, a predictor fell behind while many nodes joined](bugs/serving-growth-under-starvation.md)
- [A predictor that lags waits for etcd while the leader's node is frozen](bugs/serving-lagging-predictor-waits.md)
- [A late model drops an unrelated shard](bugs/serving-late-model-drops-unrelated-shard.md)
- [A predictor whose sums are late is left behind, and refuses requests](bugs/serving-late-sums-refuse-requests.md)
- [A predictor refused requests between the end of its lease and a renewal that was about to follow](bugs/serving-lease-ends-before-its-renewal.md)
- [An error in the load of a later version ended the predictor](bugs/serving-load-error-ends-predictor.md)
- [A long request keeps the logits of a run that read a replaced file](bugs/serving-logit-cache-defeats-repeat.md)
- [One long request and one erasure ended a predictor's lease](bugs/serving-long-request-ends-lease.md)
- [A lost in-memory model was not retrained while a node was down](bugs/serving-lost-model-not-retrained.md)
- [A NaN logit counted as a vote for the label 0](bugs/serving-nan-vote.md)
- [A model that omitted a score shifted the scores of other requests](bugs/serving-omitted-score.md)
- [A Rust panic in a plug-in ended every predictor](bugs/serving-panic-ends-predictors.md)
- [Repeated pauses during an outage of the archive shorten leases](bugs/serving-pauses-in-outage.md)
- [A promise outdates a copied version, and the next copy starts late](bugs/serving-promise-outdates-a-copy.md)
- [Predictors that differ from the pin hold back acknowledgments](bugs/serving-refusing-predictors-block-activation.md)
- [After a restart of all nodes, nothing is served while ingest and erasures continue](bugs/serving-restart-under-load.md)
- [After a crash of all nodes on saturated CPUs, no first sum finishes](bugs/serving-saturated-reducers-never-finish.md)
- [A plug-in's exception on one input failed other clients' requests](bugs/serving-shared-model-error.md)
- [A series of short lags is reported as a stop of predictions](bugs/serving-short-lags-reported-as-a-stop.md)
- [Repeated short pauses stop all predictions](bugs/serving-short-pauses-stop-leases.md)
- [A predictor that has skipped the active version cannot decode it](bugs/serving-skipped-version-omits-voters.md)
- [A predictor logs "an erasure is at its deadline" at a plain start](bugs/serving-start-logs-a-deadline.md)
- [Without a leader, a restarted predictor may not start serving](bugs/serving-start-without-leader.md)
- [Without a leader, a restarted predictor waits if the metadata store lacks the active version](bugs/serving-store-lacks-active-version.md)
- [Without a leader, a worker skipped the only working relay](bugs/serving-worker-skips-relay.md)
- [One worker's bad link holds back erasures, and drops healthy shards](bugs/serving-workers-outvote-nodes.md)
- [On a slow link, an upload never ends](bugs/slow-link-upload-never-ends.md)
- [After stale DNS, peers call the wrong node for good](bugs/stale-dns-misroutes-connections.md)
- [A stalled upload is called invalid](bugs/stalled-upload-called-invalid.md)
- [A damaged kernel cache stopped every start](bugs/start-damaged-kernel-cache.md)
- [A third copy that is still being written makes the health `degraded`](bugs/status-copy-in-flight-degrades.md)
- [The health is `down` during a first import, and the status omits untrained records and the ids of a wave](bugs/status-first-import-is-down.md)
- [After a restore, the health ignores the shards that await their retrain](bugs/status-healthy-below-floor-after-restore.md)
- [The status identifies a purged user to `monitor_token`](bugs/status-identifies-purged-user.md)
- [A first import serves a model of few records without a notice](bugs/status-omits-partial-first-training.md)
- [The status page stays green with a frozen gateway, and its estimates ignore other ensembles](bugs/status-page-green-and-wrong-estimates.md)
- [After a few short jobs, the status underestimates a slow wave](bugs/status-underestimates-slow-wave.md)
- [`wait_until_trained` returns before any predictor has the version](bugs/status-unloaded-version-is-served.md)
- [`lost+found` keeps a store from starting](bugs/store-fails-on-lost-and-found.md)
- [A build or checkpoints take the disk reserve, and a full bucket is never swept](bugs/store-full-space-stops-purges.md)
- [Under ingest, repairs and purges fall minutes behind after a fault](bugs/store-ingest-starves-repair-and-sweeps.md)
- [A disk that is mounted under a running store can get a new id](bugs/store-overwrites-id-of-mounted-disk.md)
- [One node that is short of CPU time holds back every purge for minutes](bugs/store-pacing-holds-purges-on-starved-cpus.md)
- [The scrub of the objects reads the page cache](bugs/store-scrub-reads-page-cache.md)
- [On a slow link, a replaced node's trainers delay its readiness](bugs/store-trainers-delay-catch-up.md)
- [Bulk writes almost stopped on a disk whose syncs vary](bugs/stores-rate-decay.md)
- [One slow link stops the sums of all nodes](bugs/sums-slow-store-blocks-all-reducers.md)
- [Swapped addresses deadlock the automatic replacement](bugs/swapped-addresses-block-replacement.md)
- [One flipped bit in one etcd member's file made every store delete a shard](bugs/sweep-flipped-bit-in-control-log.md)
- [A surviving disk that starts after 32 further leaders loses its records](bugs/sweep-forgets-old-attempt-ranges.md)
- [An empty cluster deleted every record in the bucket if clients ingested during its first listing](bugs/sweep-ingest-during-first-listing.md)
- [An automatic recovery deleted the batch of an ingest that was in progress at the snapshot](bugs/sweep-ingest-in-progress-at-snapshot.md)
- [A cluster that had lost its state and its archive could delete the records of a node that started late](bugs/sweep-late-disk-after-lost-archive.md)
- [A node that misses a recovery keeps the batches of open ingests as unread data](bugs/sweep-late-node-keeps-recovered-batch.md)
- [A recovery deleted the later records of a node that was not rolled back](bugs/sweep-later-records-of-one-node.md)
- [A node that started after a recovery from empty disks deleted all its records](bugs/sweep-node-that-starts-after-a-recovery.md)
- [The repaired copy of a recovered batch stops purges](bugs/sweep-repaired-batch-counts-as-unread.md)
- [A start after a rollback of the nodes deleted every record of a replaced ensemble](bugs/sweep-replaced-ensemble-on-old-disks.md)
- [With S3, an undone restore left records that purges did not reach](bugs/sweep-undone-restore.md)
- [A test reads the gateway's log before it is written](bugs/tests-audit-line-race.md)
- [A test erased a user before its bucket had stopped](bugs/tests-bucket-stops-late.md)
- [Two tests of `erase` depended on a fallback for old gateways](bugs/tests-fake-gateway-lacks-routes.md)
- [A test expects every shard in the first prediction after all models are lost](bugs/tests-first-prediction-lacks-a-voter.md)
- [A test counted a ping that followed a handshake's timeout](bugs/tests-ping-after-handshake-timeout.md)
- [A restore test fails when its erasure finishes early](bugs/tests-restore-race.md)
- [The rolling restart's test counts errors from before the cluster existed](bugs/tests-staggered-founding.md)
- [A test of the sweep guard waited for a copy that no store makes](bugs/tests-third-copy-after-restart.md)
- [Three tests depended on the order of events on busy CPUs](bugs/tests-three-races-under-starvation.md)
- [A node accepts TLS files that it or its clients cannot use](bugs/tls-accepts-unusable-files.md)
- [An authority expires without a warning, and a new certificate warns at once](bugs/tls-misjudges-expiry.md)
- [The lookups of `ingest_token` were neither documented nor logged](bugs/tokens-correction-check-reveals-users.md)
- [After a power loss, a node trains nothing until it has rebuilt its tombstones](bugs/tombstone-footer-is-not-flushed.md)
- [A wave after corrections deadlocks the trainers](bugs/trainers-deadlock-after-corrections.md)
- [After a promotion, every trainer holds a whole wave in private memory](bugs/trainers-hold-wave-in-private-memory.md)
- [Erasing many records of one user freezes every trainer](bugs/trainers-quadratic-record-lookup.md)
- [`transformer` serves and trains from a damaged base](bugs/transformer-uses-damaged-base.md)
- [Empty disks beside an unmounted archive learn a purged user again](bugs/unmounted-archive-founds-new-cluster.md)
- [A bucket that refuses only reads leaves the cluster healthy](bugs/unreadable-bucket-is-healthy.md)
- [After a restore or an upgrade, a replaced machine counts as its successor](bugs/unrecorded-seat-keeps-its-generation.md)
- [A second upgrade after a return to 0.3.0 leaves the cluster down](bugs/upgrade-again-after-return.md)
- [An upgraded node did not start with a full `objects` mount](bugs/upgrade-full-objects-mount.md)
- [A node blames the secrets when its peers run another release](bugs/upgrade-mixed-releases-blame-secrets.md)
- [After the finalization, one worker of the old release crashes every leader](bugs/upgrade-old-worker-crashes-leaders.md)
- [The upgrade test depends on a remote read within 1 s](bugs/upgrade-test-depends-on-a-remote-read.md)
- [`wait-secrets` forgets a paused, drained node when the gateway restarts](bugs/wait-secrets-forgets-paused-node.md)
- [`wait-secrets` omits a node that was paused before a failover and removed after it](bugs/wait-secrets-misses-node-paused-before-failover.md)
- [A node that waits for its bucket can abort at SIGTERM](bugs/waiting-node-aborts-at-sigterm.md)
- [A worker cannot renew its certificate after a change of authority or gateway](bugs/worker-renews-through-stale-address.md)
- [No rotation revokes the certificates of workers' predictors](bugs/workers-authority-survives-rotation.md)
- [A worker serves without TLS beyond loopback](bugs/workers-plaintext-beyond-loopback.md)
- [Another socket takes a worker's port](bugs/workers-port-is-taken.md)
- [A worker receives the admin token or a node's private key](bugs/workers-receive-secrets.md)
- [A retired token keeps working on a worker](bugs/workers-retired-token-accepted.md)
