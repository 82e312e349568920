# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
time; [the manual](../README.md#documentation) describes today's. [Goals](goals-0.3.0.md) lists every goal with its latest figure, and
[another entry](goals.md) those of 0.2.0.

Older entries say fold, supplement, mark, turn, lone erasure and fresh job for compact, delta segment, commit watermark,
iteration, individual erasure and ingest job.

## Ids, imports and receipts

- [One check for every id](id-spellings.md)
- [Totals and files of records in erasure lists](erasure-list-checks.md)
- [Reading users' files](file-import.md)
- [Exports that import as what they were](export-round-trip.md)
- [Deleted rows and missing ids in a source](deleted-rows.md)
- [Hashes of users and records](record-hashes.md)
- [Receipts, previews and lists of ids](receipts-and-bulk-erasure.md)
- [Receipts and reports that stay true](true-receipts.md)

## The ledger and recovery

- [The ledger as a hash chain, and what detects a rollback](ledger-chain.md)
- [The ledger: replication, and keeping it out of the way of object I/O](ledger-replication.md)
- [The ledger archive](ledger-archive.md)
- [Checking the archive like a replica](archive-checks.md)
- [Tombstones in mapped runs, and a ledger that is ten years old](tombstone-runs.md)
- [Tombstones that are verified when they are used](verified-tombstones.md)
- [Backup and restore](backup-and-restore.md)
- [Backups that a restore accepts](consistent-backups.md)
- [One restore](one-restore.md)
- [One recovery](one-recovery.md)

## The leader

- [One driver for production, the simulation and the planner](one-driver.md)
- [How the leader stores its state](control-state-layout.md)
- [Admitting single erasure requests](erasure-admission.md)
- [Elections with a full admission queue](failover-backlog.md)
- [The deadline without a leader, and what else belongs to a version](deadline-countdown.md)
- [Invalid weights and failed audits](audit-repair.md)
- [Versions of formats and of the protocol](protocol-versions.md)
- [Defaults that apply only to a new cluster](founding-defaults.md)

## Quorum and membership

- [The etcd client: consensus reads, hedging and mutual TLS](etcd-client.md)
- [A managed etcd member that returns with an old or empty disk](managed-etcd-rejoin.md)
- [Quorums of five, and members that change](quorum-changes.md)
- [Membership, and disks that leave](membership.md)
- [Zones](zones.md)

## Object storage

- [Segment format](segment-format.md)
- [Checkpoint format](checkpoint-format.md)
- [The replicated object store: sweeping and repair](object-store-sweep-and-repair.md)
- [Background work on a shared disk](disk-contention.md)
- [One I/O scheduler for each node](io-scheduler.md)
- [Checkpoints and models in memory first](memory-first.md)
- [The wave on standard cloud machines](production-wave.md)
- [Damaged, removed and full disks, and the soak](disk-failures-and-soak.md)
- [The `s3` object store](s3-object-store.md)
- [One owner for each bucket prefix](bucket-ownership.md)
- [A PUT that outlives its store](late-uploads.md)

## The speed of a wave

- [The data path of a job](job-data-path.md)
- [Reduce first, then broadcast](sum-distribution.md)
- [Sums in stripes, without a root](striped-sums.md)
- [Adopting jobs, and slow nodes](job-adoption.md)
- [Where new records wait, and what a purge waits for](ingest-placement.md)
- [Scheduling a wave that lasts seconds](short-waves.md)
- [One erasure's acknowledgment, and the predictions that it stalls](individual-erasure-latency.md)
- [The wave at full size, after the new data path](full-scale-wave.md)
- [The structure of a train job](train-job.md)
- [The rate of versions](version-rate.md)
- [One machine: 0.2.0 against 0.1.0 and the baseline](release-comparison.md)
- [One machine: 0.3.0 against 0.2.0 and the baseline](one-machine-0.3.0.md)

## Slow models

- [Scheduling a wave](scheduling.md)
- [Placement, shard count and slices: their effect on recovery](placement-and-slices.md)
- [Slice length, time slices and the training schedule](slice-schedules.md)
- [Workers](workers.md)
- [A wave with the PyTorch example](neural-wave.md)

## Serving

- [The predictor's HTTP path](predictor-http.md)
- [The predictor's lease and version loading](predictor-lease.md)
- [Requests without a token: version checks](version-checks.md)
- [Leases from memory, and versions that are active only once they are loaded](leases-from-memory.md)
- [An idle leader that writes nothing, and outlasts a stalled etcd](idle-leader.md)
- [The slowest predictions during a wave](predictor-tail-latency.md)
- [Fairness and overload](overload.md)
- [Failover in the SDK](sdk-failover.md)
- [Served weights and their aggregation](fused-ensemble.md)
- [Serving models that are not built in](plug-in-serving.md)
- [One score from a batched plug-in, and the PyTorch example](plug-in-determinism.md)

## Models and accuracy

- [The subword model and `count_weighted`](subword-model.md)
- [Version 2 of `subword`](subword-version-2.md)
- [Features and learning rates of the built-in models](model-defaults.md)
- [The training kernel](model-kernels.md)
- [Numba's cache and code from other files](kernel-cache.md)
- [Shard count, placement and aggregation: their effect on accuracy](sharding-and-aggregation.md)
- [The confidence weights](confidence-weights.md)
- [Keeping a campaign under `id_block` with a model that is not linear](output-aggregation.md)

## The life of a model and of a record

- [Several ensembles on one ledger](ensembles.md)
- [Revisions](revisions.md)
- [Retention](retention.md)
- [What a build takes from the served ensemble](build-priority.md)

## Operations

- [One health verdict](health-verdict.md)
- [What the on-call engineer sees, and what it costs the leader](monitoring.md)
- [The supervisor](supervisor.md)
- [One systemd unit for each node](systemd-deployment.md)
- [Rotating secrets](secret-rotation.md)
- [Proxies, ports and read-only installations](proxies-and-start-up.md)

## Testing, and what it found

- [The deterministic simulation](simulation.md)
- [What the fault harness found](fault-harness-findings.md)
- [Damage and slow faults in the harness](damage-and-slow-faults.md)
- [Stricter checks, recoveries and the shipped defaults in the harness](stricter-checks.md)
- [Review of the changes to fault tests](fault-test-review.md)
- [Operator faults in the fault harness](operator-faults.md)
- [The independent check of the promises](promise-check.md)
- [Verdicts on suspected bugs](suspected-bugs.md)
- [Contradictions in the manual of 0.3.0](manual-contradictions.md)
- [Review against etcd, S3, HTTP and the Open Inference Protocol](protocol-review.md)
- [Reading the whole tree before the release](release-read.md)
- [Reading the one recovery against the paths that it replaced](recovery-review.md)
- [The duration of CI](ci-duration.md)
- [The benchmark harness and the peers](benchmark-harness.md)
- [Synthetic data](synthetic-data.md)
- [The checks of 0.6.0, and what its fixes cost](release-checks.md)

## Measurements of earlier versions

- [The baseline](baseline.md)
- [Wave recovery speed](wave-recovery-speed.md)
- [The full profile on separate machines](full-scale.md)
- [Final measurements](final-measurements.md)

## Open bugs

- [A cloned disk at the same path writes its original's archive](bug-archive-cloned-disk.md)
- [An empty volume in a new container applies the erasures of a rehearsal at its path](bug-archive-empty-volume-applies-rehearsal.md)
- [An outage of the ledger archive delays acknowledgments past the deadline](bug-archive-outage-delays-acknowledgment.md)
- [A replaced cluster that starts with its last state misses the erasures of its replacement](bug-archive-snapshot-misses-replacement.md)
- [After a loss of checkpoints, a backup can identify a purged user](bug-backup-lost-checkpoints-identify-purged-user.md)
- [The search for damaged spellings of an erased id is partial](bug-ids-damaged-spelling-search-is-partial.md)
- [A data file that was copied out of a Delta table imports with its deleted rows](bug-import-copied-delta-file.md)
- [An invalid record can be taken for a second header](bug-import-invalid-row-is-a-header.md)
- [A quoted CSV file of one user is read as an export of 0.2.0](bug-import-quoted-file-is-an-old-export.md)
- [A compact date of ten digits is read as a Unix time](bug-import-ten-digit-date-is-misread.md)
- [A single rounded id string in a request is accepted](bug-ingest-accepts-few-rounded-ids.md)
- [An unpromoted plug-in that hangs with the GIL keeps a promoted shard out of the vote](bug-jobs-gil-blocks-ending-job.md)
- [An unpromoted plug-in that hangs in its constructor delays the promoted retrains](bug-jobs-hung-constructor.md)
- [A plug-in's import runs beside another plug-in's training](bug-jobs-plug-in-import-runs-at-once.md)
- [A build's hanging job keeps the only slot from a wave](bug-jobs-protected-job-blocks-only-slot.md)
- [`erase --file` misreads a line that has exactly the form of another kind](bug-lists-line-has-the-form-of-another-kind.md)
- [`erase --file` refuses a request with an unusual name as a total](bug-lists-unusual-name-is-refused.md)
- [Behind nginx, an ingest can get 502 while a node is down and no controller leads](bug-nginx-ingest-gets-502-without-leader.md)
- [Behind nginx, an ingest without two stores reports a timeout of the gateways](bug-nginx-ingest-hides-store-loss.md)
- [An empty node can join a rehearsal that runs on one of the first five entries of `nodes`](bug-quorum-empty-node-proposes-rehearsal.md)
- [An old member does not join a cluster that was restored on new machines](bug-quorum-old-machine-does-not-join.md)
- [`quorum resume` is refused beside a rehearsal](bug-quorum-resume-refused-beside-rehearsal.md)
- [The merge of an old member's disk ignores its ledger](bug-restore-ignores-ledger-of-old-member.md)
- [A restore does not notice that one member has lost only its ledger](bug-restore-lost-ledger-directory.md)
- [Without an archive, a second restore of one backup can lower the versions](bug-restore-twice-lowers-the-epoch.md)
- [An old record that was corrected before retention was enabled never expires](bug-retention-earlier-undated-correction.md)
- [Predictions stop if grantors restart while no leader can commit](bug-serving-restarted-grantors.md)
- [A slow prediction request gets 503 under frequent erasures](bug-serving-slow-request-fails-under-erasures.md)
- [Without a leader, a restarted predictor waits if the metadata store lacks the active version](bug-serving-store-lacks-active-version.md)

## Fixed bugs

- [Behind nginx, the log of an access request names only the proxy](bug-access-log-names-the-proxy.md)
- [A rollback undoes an erasure that was acknowledged while the archive lagged](bug-archive-acknowledgment-without-archive.md)
- [After a change of its endpoint, the status advises deleting the current archive](bug-archive-alias-advises-deletion.md)
- [An original's backup missed the erasures of its replacement](bug-archive-backup-misses-replacement.md)
- [The archive's `changes/` leaks files, and a versioned bucket is checked six times a second](bug-archive-change-files-and-bucket-checks.md)
- [The compaction of an archive block hides its damage](bug-archive-compaction-hides-damage.md)
- [An archive that moves to the same bucket name at another endpoint leaves no pointer](bug-archive-copied-bucket-gets-no-pointer.md)
- [A copied directory at the same path on another machine wrote its original's archive](bug-archive-copy-at-same-path.md)
- [The 5 s check of the ledger archive covers fewer than the newest 1,000 entries](bug-archive-gap-check-covers-one-block.md)
- [A lagging replica of the bucket stands for an unreachable archive](bug-archive-lagging-replica-is-trusted.md)
- [Behind a symbolic link, empty disks miss the archive of a failed disk](bug-archive-link-after-disk-error.md)
- [Behind a symbolic link, empty disks do not find the ledger archive](bug-archive-link-to-new-disk.md)
- [A restore cannot read an archive of 0.3.0 with read-only keys](bug-archive-listing-needs-write-access.md)
- [A replaced container applies the trial erasures of a rehearsal](bug-archive-new-container-applies-rehearsal.md)
- [A backup from before the archive gets the erasures of a copied directory](bug-archive-old-backup-reads-copy.md)
- [After a move to another endpoint, an older backup misses the erasures of a replacement](bug-archive-old-endpoint-hides-replacement.md)
- [Disks from before the archive miss later erasures at another location](bug-archive-older-disks-elsewhere.md)
- [An original applied the erasures of its clone on another machine](bug-archive-original-applies-clone-erasures.md)
- [A rolled-back cluster missed the erasures of its replacement](bug-archive-rollback-misses-replacement.md)
- [A second rehearsal at one path has the first one's erasures](bug-archive-second-rehearsal.md)
- [The archives of past rehearsals slow every start](bug-archive-start-reads-every-fork-record.md)
- [One version gives two scores after a rollback](bug-archive-version-repeats-after-rollback.md)
- [An archive that 0.3.0 wrote last stops an automatic recovery](bug-archive-without-host-name-is-forked.md)
- [The last voter keeps voting after a failed audit](bug-audit-failed-last-voter.md)
- [A shard that has failed its audit keeps voting at the floor](bug-audit-failed-shard-keeps-voting.md)
- [The checkpoints in a backup can identify a purged user](bug-backup-checkpoints-identify-purged-user.md)
- [The segments in a backup can identify a purged user](bug-backup-delta-segments-identify-purged-user.md)
- [A backup soon after a restore lacks acknowledged records](bug-backup-during-copy-jobs.md)
- [A backup fails if a plug-in's `create_state` raises in the gateway](bug-backup-fails-if-create-state-raises.md)
- [After a change of leader, `backup` succeeded without known unread records](bug-backup-forgets-unread-disk.md)
- [A backup identifies purged users without the secrets](bug-backup-identifies-purged-users.md)
- [A backup succeeds without the unread records](bug-backup-omits-unread-records.md)
- [A restore needs the plug-in of a deleted ensemble](bug-backup-restore-needs-deleted-plug-in.md)
- [The recall check of a wave fails on a busy machine](bug-benchmark-recall-reference-has-later-records.md)
- [A copy of a 0.1.0 directory on other ports swept the stopped original's bucket](bug-bucket-copy-of-a-stopped-released-cluster.md)
- [A copy of a 0.1.0 directory on the same ports takes the original's bucket prefix](bug-bucket-released-copy-on-same-ports.md)
- [`init-certificates` keeps a certificate after its node's host has changed](bug-certificates-kept-after-host-change.md)
- [`init-certificates` creates a second authority if `ca.secret` is absent](bug-certificates-renewal-creates-another-authority.md)
- [A command can abort at its exit after a request to a bucket](bug-cli-aborts-after-a-bucket-request.md)
- [`erase` took a flag with a typographic dash for a user id](bug-cli-flag-with-typographic-dash.md)
- [Most integer flags rounded a fraction](bug-cli-other-flags-round.md)
- [The SDK refuses the rows of SQLAlchemy as a table](bug-client-refuses-sqlalchemy-results.md)
- [Text stayed below the mount points after every node had run without its disk](bug-disks-every-node-ran-unmounted.md)
- [The cluster was `healthy` although its storage failed](bug-disks-failing-storage-reported-healthy.md)
- [A cluster that had lost its metadata forgot its other disks](bug-disks-forgotten-with-the-metadata.md)
- [One failed S3 listing counted as an empty bucket](bug-disks-listing-error-with-status-200.md)
- [`missing_copy_count` was 0 before the repair](bug-disks-missing-copies-counted-as-zero.md)
- [One disk confirmed a write twice](bug-disks-one-disk-confirmed-twice.md)
- [Two failed S3 listings in a row hid files of the archive or owner records](bug-disks-repeated-listing-errors.md)
- [A replacement that shared a name or an address misled `quorum add`](bug-disks-replacement-shares-name-or-address.md)
- [A restore forgot the old disk of a node with a new address](bug-disks-restore-forgot-moved-node.md)
- [A restore did not record the disks that it wrote to](bug-disks-restore-records-no-disk.md)
- [A node that had started with two entries in `nodes` refused a third](bug-disks-two-listed-nodes-cannot-grow.md)
- [Erasures were `purged` while an unmounted disk held the text](bug-disks-unmounted-disk-counted-as-destroyed.md)
- [The runbook for a lost archive stops at an unnamed problem](bug-docs-lost-archive-runbook-stops.md)
- [A new ensemble reuses the id of unread records](bug-ensemble-reuses-id-of-unread-data.md)
- [`audit --ensemble` passes a build that has no model](bug-ensembles-audit-passes-empty-build.md)
- [`ensemble create` accepts a changed file for an existing name](bug-ensembles-create-accepts-changed-file.md)
- [`ensemble create` builds another model without a word](bug-ensembles-create-builds-another-model.md)
- [An erasure during a build gets no counts](bug-ensembles-deletion-loses-counts.md)
- [A promoted model whose training fails cannot be replaced](bug-ensembles-failing-promoted-model-blocks-build.md)
- [An unpromoted plug-in that fails stops every purge](bug-ensembles-failing-training-blocks-purges.md)
- [An integer of over 64 bits in a new ensemble gets 500](bug-ensembles-large-integer.md)
- [An abandoned request undoes a later change](bug-ensembles-late-request-undoes-change.md)
- [`inf` and dates in `[model.options]` are changed without a word](bug-ensembles-options-change-in-json.md)
- [A pending promotion stops predictions](bug-ensembles-pending-promotion-stops-predictions.md)
- [A preview or an old version is read in the wrong ensemble](bug-ensembles-preview-and-version-after-promotion.md)
- [A promotion succeeds although no predictor serves it](bug-ensembles-promotion-returns-unserved-version.md)
- [After a promotion, a changed file for an existing ensemble counted as a repeat](bug-ensembles-repeat-after-promotion.md)
- [Steady erasures block a rollback and a build](bug-ensembles-steady-erasures-block-rollback.md)
- [An erasure request that repeats `user_ids` erases only the last list](bug-erasure-body-repeats-a-key.md)
- [An erasure started although part of its request was invalid](bug-erasure-starts-before-request-is-checked.md)
- [Long node names corrupt the start counters](bug-etcd-counter-file-padding.md)
- [One flipped bit of the commit number in one etcd member gives two leaders](bug-etcd-damaged-commit-number-splits-cluster.md)
- [A recent copy of an etcd member's disk keeps its identity](bug-etcd-interrupted-counter.md)
- [Managed etcd follows `HTTPS_PROXY`](bug-etcd-proxy-variable.md)
- [An access request omitted the records under a damaged spelling of the id](bug-export-omits-damaged-spelling.md)
- [A shard of over 2 GiB cannot be exported](bug-export-shard-over-2-gib.md)
- [An empty node that starts without a leader answers 500](bug-gateway-empty-node-error.md)
- [A slow upload or stalled downloads block a gateway's ingests or backups](bug-gateway-slow-clients.md)
- [Slow large uploads refuse each other on every retry](bug-gateway-uploads-refuse-each-other.md)
- [Waiting erasures fill a gateway, even after their clients have left](bug-gateway-waiting-erasures.md)
- [The fault harness demands the vote floor after a loss of most models](bug-harness-demands-floor-after-lost-models.md)
- [The fault harness rejects null counts while lost disks are undeclared](bug-harness-rejects-counts-of-lost-disks.md)
- [The fault harness gives no report if the first erasure times out](bug-harness-timeout-before-the-first-fault.md)
- [The fault harness plants no bug in a worker](bug-harness-workers-lack-planted-bugs.md)
- [A failed backup counts as recent, a corrected clock stops audits, and a failed audit raises no alert](bug-health-backups-audits-and-clock-errors.md)
- [A predictor that reached no grantors was not reported](bug-health-refusing-predictor.md)
- [A start or a restore ignored the absence of its ledger archive](bug-identity-absent-archive-ignored.md)
- [Under `up`, `adopt-prefix` for a lost cluster brought erased users back](bug-identity-adoption-after-first-start.md)
- [`adopt-prefix` transferred the records, and not their erasures](bug-identity-adoption-leaves-archive.md)
- [A cluster that was founded again with the same secrets served a purged user](bug-identity-cluster-founded-again.md)
- [The status of a copy advises deleting the directory of its original](bug-identity-copy-advises-deleting-original.md)
- [A copied data directory took over the running original](bug-identity-copy-takes-over-original.md)
- [Empty disks applied an archive of 0.2.0 under the default id rules](bug-identity-default-id-rules.md)
- [Behind a symbolic link, empty disks take the archive and not the bucket prefix](bug-identity-link-leaves-bucket-prefix.md)
- [A moved data directory, or an omitted `shard_count`, hid archived erasures](bug-identity-moved-directory-or-layout.md)
- [A new node joined the cluster with another bucket prefix](bug-identity-new-node-other-prefix.md)
- [A rehearsal on removed machines took over production's bucket prefix and archive](bug-identity-rehearsal-on-removed-machines.md)
- [A restore misses the erasures of a replacement at the path of a rehearsal](bug-identity-replacement-at-rehearsal-path.md)
- [A replacement that was renamed to the lost directory's path did not start after its next restore](bug-identity-replacement-renamed-to-lost-path.md)
- [After two machine replacements, the third node was locked out of the bucket](bug-identity-replacements-lock-out-store.md)
- [After two machine replacements, the ledger archive was not found or had split](bug-identity-replacements-lose-archive.md)
- [A symbolic link at a moved directory's old path split the archive](bug-identity-symbolic-link-splits-archive.md)
- [A copy of two nodes that keeps one address writes the archive of its original](bug-identity-two-node-copy-keeps-one-address.md)
- [UUID bytes in the order of .NET were stored as another id](bug-ids-dotnet-uuid-bytes-are-misread.md)
- [An erasure over HTTP did not report records under a damaged spelling of its id](bug-ids-http-erasure-misses-damaged-spelling.md)
- [A byte order mark in a cell merges several users' rows](bug-import-byte-order-mark-merges-rows.md)
- [`import` took the files of single users for exports](bug-import-files-of-one-user-skip-id-checks.md)
- [`import job/*` loads the output of an unfinished job](bug-import-glob-of-unfinished-job.md)
- [`import job/*` read a directory that `import job` skips](bug-import-glob-reads-marker-directory.md)
- [`import` ignores a partition above a plain subdirectory](bug-import-ignores-partition-above-subdirectory.md)
- [`import --keep-undated` ignores an original in another file](bug-import-keep-undated-ignores-originals.md)
- [The memory of `import` grew with the number of files that have Unix times](bug-import-memory-grows-with-unix-time-files.md)
- [A word for a missing record id lets one correction remove other records](bug-import-null-record-ids-supersede.md)
- [`import` stored the user `None` if its rows were in a file of their own](bug-import-null-word-in-a-file-of-its-own.md)
- [`import` refused the export of a user whose id is `undefined`](bug-import-null-word-user.md)
- [The import of one user's file fails after it was stored, and is logged as an access request](bug-import-of-one-user-exports.md)
- [`import DIRECTORY` loads `_trash/`, and stops at `_manifest.json`](bug-import-reads-underscore-directories.md)
- [`import` refuses the export of records that ingest accepted](bug-import-refuses-exports.md)
- [A repeated column name in a Parquet file ends in a traceback](bug-import-repeated-parquet-column.md)
- [Under retention, an import that passed its validation stops partway](bug-import-retention-refuses-after-validation.md)
- [`import --rejects-file` reads a second table in the column order of the first](bug-import-second-header-swaps-ids.md)
- [`import` skips a dangling symbolic link without a word](bug-import-skips-dangling-link.md)
- [`import` skips record files without a word, and stores rows that are marked as removed](bug-import-skips-files-and-keeps-removed-rows.md)
- [An import onto slow disks stores nothing](bug-import-slow-disks.md)
- [A text export with an undated correction needs `--keep-undated`](bug-import-some-exports-need-a-flag.md)
- [`import` misread ten-digit dates in a large sorted file](bug-import-sorted-compact-dates.md)
- [`import` refused standard UUID bytes because of one block](bug-import-uuid-block-is-refused.md)
- [`import --wait` failed with `ingest_token` after it had stored the records](bug-import-wait-fails-with-ingest-token.md)
- [Arrow ingest drops later streams and unknown columns](bug-ingest-arrow-drops-streams-and-columns.md)
- [A binary UUID is stored as text, so its erasure removes nothing](bug-ingest-binary-uuid-stored-as-text.md)
- [Repeated values exhaust the memory of `import` and of a gateway](bug-ingest-dictionaries-exhaust-memory.md)
- [An Arrow stream with dictionary deltas exhausted a gateway's memory](bug-ingest-dictionary-deltas-exhaust-memory.md)
- [A rollback of the metadata to just before an ingest lost the acknowledged batch](bug-ingest-lost-by-rollback-to-watermark.md)
- [A date of only digits is read as 1978 or 1799, and retention removes its record](bug-ingest-misreads-numeric-dates.md)
- [Ingest refuses values that data frames and common tools write](bug-ingest-refuses-ordinary-values.md)
- [Rounded ids are stored, so an erasure of the real id misses them](bug-ingest-stores-rounded-ids.md)
- [A very large `revision` gave 500, and a correction check refused `verbatim_ids`](bug-inputs-unbounded-preconditions.md)
- [Fractions are rounded, and extreme values raise internal errors](bug-inputs-unconvertible-values.md)
- [Steady erasures in some shards starve the other shards of an unpromoted ensemble](bug-jobs-clustered-erasures-starve-unpromoted-shards.md)
- [An unpromoted plug-in that crashes its trainer delays erasures](bug-jobs-crashing-unpromoted-plug-in.md)
- [The disk reserve stops a build that fits](bug-jobs-disk-reserve-stops-build.md)
- [Erasures during a slow wave empty the vote at its deadline](bug-jobs-early-fences-empty-vote.md)
- [A requested audit never runs under steady erasures](bug-jobs-erasures-starve-audit.md)
- [A failing node with many slots gets every retry](bug-jobs-failing-node-gets-every-retry.md)
- [Retrains that keep failing can take every slot](bug-jobs-failing-retrains-take-every-slot.md)
- [The retries of a failing unpromoted shard block its purge and its expiry](bug-jobs-failing-training-starves-rewrite.md)
- [On a disk that ingest has filled, erasures do not finish](bug-jobs-full-disk-blocks-erasures.md)
- [A slow build that holds the GIL delays the promoted ensemble](bug-jobs-gil-blocks-other-ensembles.md)
- [One hung plug-in call delays every later replacement of a lost trainer](bug-jobs-hung-call-raises-trainer-timeout.md)
- [A hung unpromoted job holds the only slot for longer than the deadline](bug-jobs-hung-job-holds-only-slot.md)
- [New records took over 10 s to reach the vote of a large ensemble](bug-jobs-ingest-to-vote.md)
- [With a second ensemble and live ingest, no erasure is purged](bug-jobs-live-ingest-blocks-unpromoted-purge.md)
- [Under live ingest, a wave is never purged](bug-jobs-live-ingest-blocks-wave-purge.md)
- [A job that holds the GIL or kills its trainer repeats for ever, without an error](bug-jobs-lost-trainer-repeats-job.md)
- [With one slot, periodic erasures starve some unpromoted shards](bug-jobs-one-slot-starves-unpromoted-shard.md)
- [Periodic erasures stop a build, `retrained` and every purge](bug-jobs-periodic-erasures-stop-unpromoted-jobs.md)
- [A wave trains one plug-in beside another](bug-jobs-pipelined-plug-ins-train-at-once.md)
- [A plug-in's constructor runs beside another plug-in's training](bug-jobs-plug-in-constructor-runs-at-once.md)
- [A plug-in's warm-up trains beside another plug-in](bug-jobs-plug-in-warm-up-trains-at-once.md)
- [A slow build stops the training of the promoted ensemble](bug-jobs-slow-build-blocks-training.md)
- [Erasures restart a trainer again and again during a slow warm-up](bug-jobs-slow-warm-up-restarts-trainer.md)
- [Small Arrow requests keep all new records out of the vote](bug-jobs-small-arrow-bodies-pause-training.md)
- [Steady erasures starve the audit of an unpromoted ensemble](bug-jobs-steady-erasures-starve-unpromoted-audit.md)
- [A plug-in's second warm-up trains beside its first job](bug-jobs-warm-ups-of-one-plug-in-overlap.md)
- [A leader that accepts no new connections keeps leading](bug-leader-accepts-no-new-connections.md)
- [Two controllers that cannot do the work alternate as leader](bug-leader-alternates-across-cut-link.md)
- [Queued status requests overload each new leader](bug-leader-status-backlog.md)
- [Four large ensembles crash every leader](bug-leader-transaction-limit.md)
- [A leader that nobody can call is never replaced](bug-leader-unreachable.md)
- [A leader that alone has lost the ledger archive keeps leading](bug-leader-without-archive.md)
- [An idle leader that is cut off from the ledger keeps leading](bug-leader-without-ledger.md)
- [`erase --file` refused a title that starts with a year](bug-lists-ambiguous-ordinary-list-is-refused.md)
- [An argument with two ids erased neither](bug-lists-argument-with-two-ids.md)
- [`erase --file` failed on a bzip2 list, and misnamed gzip on standard input](bug-lists-bzip2-list-fails.md)
- [`erase --file` reads a row of column numbers as a request](bug-lists-column-numbers-are-erased.md)
- [`erase --file` refused a list with `user_id` as a value](bug-lists-column-of-id-types-is-refused.md)
- [`erase --file` erased the number of a footer below full names](bug-lists-footer-below-full-names-is-erased.md)
- [`erase --file` took a header for an id](bug-lists-header-is-erased-as-an-id.md)
- [`erase --file` took a heading with a space above `auth0|` ids for a title](bug-lists-heading-with-a-space-above-bar-ids.md)
- [`erase --file` refused a list because one id ended like its heading](bug-lists-id-that-ends-like-the-heading.md)
- [`erase --file` skipped an id that is joined to another word](bug-lists-joined-id-is-skipped.md)
- [Two ids that `cat` has joined are erased as one](bug-lists-joined-ids-match-nobody.md)
- [`erase --file` missed a user whose id was joined to a lower-case heading](bug-lists-joined-lower-case-heading.md)
- [`erase --file` misreads joined tables of user names, punctuated ids and some footers](bug-lists-joined-names-and-footers-are-misread.md)
- [`erase --file` misread a number with an unknown label](bug-lists-labeled-number-is-misread.md)
- [`erase --file` skipped listed users](bug-lists-listed-users-are-skipped.md)
- [`erase --file` refused lists with a column of contacts or display names](bug-lists-mixed-columns-are-refused.md)
- [`erase --file` refuses ordinary lists](bug-lists-ordinary-lists-are-refused.md)
- [`erase --file` erased users who were not listed](bug-lists-other-users-are-erased.md)
- [`--trim-ids` turns a padded flag into a user id](bug-lists-padded-flag-is-an-id.md)
- [A valid list with an address in a comment was refused](bug-lists-quoted-address-is-refused.md)
- [`erase --results` counts two spellings of one user twice](bug-lists-results-count-a-user-twice.md)
- [`erase --file` refused the second of two requests as a total](bug-lists-second-request-is-refused.md)
- [A typographic dash before a space is read as a user id](bug-lists-spaced-dash-is-an-id.md)
- [`erase --file` erased the numbers of subtotals, and misread two kinds of joined files](bug-lists-subtotals-are-erased.md)
- [The counts of a summary below a list are erased](bug-lists-summary-below-numeric-ids.md)
- [`erase --file` erased a subtotal that sums its group](bug-lists-summed-subtotal-is-erased.md)
- [`erase --file` misread joined tables of lower-case words, and a swapped first row](bug-lists-swapped-columns-of-one-form.md)
- [`erase --file` took an unusual id above the header for a title](bug-lists-unusual-id-above-header.md)
- [`audit --records` fails a correct plug-in, and `plan` approves a refused placement](bug-models-audit-threads-and-planned-placement.md)
- [Nodes and workers check the plug-in of the wrong ensemble](bug-models-plug-in-of-wrong-ensemble.md)
- [A restarted process uses another version of the founding plug-in](bug-models-restarted-process-other-version.md)
- [Behind nginx, `predict` and `evaluate` could not reach a predictor](bug-nginx-commands-cannot-predict.md)
- [Behind nginx, an import or a preview hangs for an hour on a frozen gateway](bug-nginx-frozen-gateway-holds-long-requests.md)
- [Behind nginx, erasures hang on a frozen node, and one client's 503s fail the others](bug-nginx-frozen-node-and-503.md)
- [Behind nginx, a queued erasure of many string ids timed out](bug-nginx-id-search-outlasts-read-timeout.md)
- [Behind nginx, an ingest gets 504 if its gateway freezes](bug-nginx-ingest-fails-on-frozen-gateway.md)
- [Behind nginx, every third ingest gets 503 while one node is cut off](bug-nginx-ingest-fails-on-isolated-gateway.md)
- [Behind nginx, an ingest without a leader reports a timeout of the gateways](bug-nginx-ingest-hides-leader-loss.md)
- [nginx does not repeat an ingest whose gateway dies](bug-nginx-ingest-is-not-repeated.md)
- [Behind nginx, `erase` times out while its erasure is queued](bug-nginx-long-poll-times-out.md)
- [nginx keeps trying a silent node](bug-nginx-silent-node-not-avoided.md)
- [Behind nginx, the status page blames the gateway when there is no leader](bug-nginx-status-page-hides-no-leader.md)
- [Behind nginx, `wait_until` fails if a gateway freezes](bug-nginx-wait-fails-on-frozen-gateway.md)
- [A node that is refused for its plug-in blocks every purge](bug-nodes-refused-node-blocks-purges.md)
- [A repeated `remove-node` gets 404 after a failover](bug-nodes-repeated-removal-fails.md)
- [A node with a wrong version of the unpromoted founding plug-in fails backups](bug-nodes-wrong-plug-in-fails-backups.md)
- [`POST /v1/predict?ensemble=next` scored with the promoted ensemble](bug-predict-ignores-ensemble-query.md)
- [A purge did not wait for an unmounted objects directory](bug-purge-unmounted-objects-directory.md)
- [A member that started alone adopted the changed quorum of a rehearsal](bug-quorum-adopts-changed-rehearsal.md)
- [A restarted member adopts the quorum of a rehearsal](bug-quorum-adopts-record-of-rehearsal.md)
- [With one link cut, `quorum add` stopped a predictor that was serving](bug-quorum-change-stops-cut-predictor.md)
- [With your own etcd, one node's configuration replaced the quorum on every node](bug-quorum-configuration-moves-members.md)
- [A node that reached only one listed address joined the rehearsal there](bug-quorum-empty-node-joins-rehearsal.md)
- [A stall of the leader refuses a quorum change](bug-quorum-leader-stall-refuses-change.md)
- [A member that was added after the snapshot damages the recovered cluster](bug-quorum-member-from-abandoned-history.md)
- [A cluster that moves as a whole starts a second archive](bug-quorum-moved-cluster-splits-archive.md)
- [`quorum remove` could remove the majority of etcd or of the grantors](bug-quorum-removal-ignores-stopped-services.md)
- [A machine that was lost during a removal blocked every later quorum change](bug-quorum-second-loss-blocks-changes.md)
- [One of two nodes cannot change its address](bug-quorum-two-nodes-cannot-move.md)
- [A wrong address in a move stays in that node's quorum record](bug-quorum-wrong-address-in-move.md)
- [One stall slowed bulk writes for minutes on a disk whose syncs vary](bug-rate-decay-after-stall.md)
- [After a start on empty disks, a receipt omitted the records on an absent disk](bug-receipts-absent-disks-after-empty-start.md)
- [A receipt omitted the records on disks that had been absent since a restore](bug-receipts-absent-disks.md)
- [A receipt calls a full shard empty, and the index calls a remaining user purged](bug-receipts-empty-shard-and-purged-user.md)
- [A receipt promises counts that are lost, and the report omits them silently](bug-receipts-lost-counts.md)
- [Concurrent erasures count one record several times](bug-receipts-records-counted-twice.md)
- [A receipt says "No records matched" after the promotion of an ensemble whose training had failed](bug-receipts-reset-ensemble-counts-zero.md)
- [A receipt signs 0 matched records for a user whose records were unread](bug-receipts-unread-records.md)
- [A recovery can drop a deadline miss from the report](bug-recovery-drops-late-acknowledgment.md)
- [A recovery drops the counts of an erasure whose acknowledgment was being archived](bug-recovery-drops-results-of-pending-state.md)
- [A report fails while an ensemble is deleted](bug-report-fails-during-a-deletion.md)
- [The report omits a deadline miss if the archive fails during an acknowledgment](bug-report-omits-miss-of-pending-state.md)
- [Without an archive, a backup of a lost history promotes a deleted ensemble](bug-restore-backup-reverts-promotion.md)
- [After a restore, an ensemble whose training hangs cannot be deleted](bug-restore-blocks-deletion-of-hung-ensemble.md)
- [A restore changes the cluster's plug-in version](bug-restore-changes-plug-in-version.md)
- [A restore changes `purged_at` of every erasure](bug-restore-changes-purged-at.md)
- [A restore that was killed after its commit left the lost members in an existing etcd](bug-restore-crash-keeps-stored-quorum.md)
- [A restore without the metadata deleted the unread records of another ensemble](bug-restore-deletes-unread-ensemble.md)
- [`--discard-unread` merged the unread records that it should delete](bug-restore-discard-unread-merges.md)
- [A restored ensemble keeps superseded records](bug-restore-ensembles-with-different-corrections.md)
- [A restore uses the checkpoints of a shard that failed its audit](bug-restore-forgets-failed-audit.md)
- [After a restore, a receipt can say "No records matched" for an ensemble that was reset](bug-restore-forgets-reset-sequence.md)
- [A restore from the bucket alone changed an upgraded cluster's model](bug-restore-from-bucket-changes-model.md)
- [An interrupted restore into a new directory starts as an empty cluster](bug-restore-interrupted-new-directory.md)
- [One interruption of a restore fills the disk](bug-restore-interruption-fills-disk.md)
- [After a restore onto empty disks, an existing etcd imposes the lost members](bug-restore-keeps-stored-quorum.md)
- [A restore that merges a late disk promotes a deleted ensemble](bug-restore-late-disk-reverts-promotion.md)
- [Without an archive, the merge of a late disk promotes a deleted ensemble](bug-restore-late-disk-without-archive.md)
- [An erasure loses `requested_at` with the metadata store](bug-restore-loses-requested-at.md)
- [A restore could still merge the records of a lost ledger without the flag](bug-restore-lost-ledger-check-is-partial.md)
- [A restore fails if a lost majority is replaced at new addresses](bug-restore-majority-at-new-addresses.md)
- [A merge of unread data takes the counts from an erasure that was already retrained](bug-restore-merge-drops-final-counts.md)
- [A restore without the metadata needed the plug-in of a deleted ensemble](bug-restore-needs-unswept-plug-in.md)
- [An interrupted restore of an upgraded cluster cannot be repeated on new machines](bug-restore-not-repeatable-on-new-machines.md)
- [An erasure directly after a restore never gets its counts](bug-restore-null-counts.md)
- [An old disk keeps a purged user's checkpoint after a restore](bug-restore-old-disk-keeps-checkpoint.md)
- [A restore promoted the ensemble of a lost history](bug-restore-prefers-catalog-of-lost-history.md)
- [A restore promises that nodes join an adopted prefix](bug-restore-prefix-advice-omits-restart.md)
- [A restore promotes a deleted ensemble](bug-restore-promotes-deleted-ensemble.md)
- [`--discard-unread` promotes the ensemble of the discarded history](bug-restore-promotes-discarded-ensemble.md)
- [Without an archive, a restore can change the times of a purged erasure](bug-restore-purge-without-an-archive.md)
- [A restore reads a bucket prefix that the nodes have just left](bug-restore-reads-abandoned-prefix.md)
- [A restore brings erased users back after a start on empty disks without the archive](bug-restore-records-of-a-lost-ledger.md)
- [A restore with a replaced member does not ask for `--allow-two-ledgers`](bug-restore-replacement-skips-consent.md)
- [Replacements that started before the survivor restored into a new bucket prefix](bug-restore-replacements-create-prefix.md)
- [A restore's report omits lost records](bug-restore-report-omits-lost-records.md)
- [A restore reports no loss although whole shards are gone](bug-restore-report-omits-lost-shards.md)
- [A build that resumes after a rollback keeps a deleted ensemble promoted](bug-restore-resumed-build-supersedes-backup.md)
- [A restore merges two ensembles that have one id](bug-restore-reused-ensemble-id.md)
- [A merge of two old disks ran under their lost quorum](bug-restore-selects-quorum-of-old-members.md)
- [A restore without a ledger or an archive does not warn of lost erasures](bug-restore-silent-about-unknown-erasures.md)
- [A restore's space check omits uncompacted batches](bug-restore-space-check-omits-batches.md)
- [A restore of two ensembles passes its space check and runs out of space](bug-restore-space-check-omits-ensemble-copy.md)
- [The repetition of an interrupted restore is refused although there is room](bug-restore-stale-free-space.md)
- [Without an archive, a second restore of one backup repeats versions](bug-restore-twice-repeats-versions.md)
- [Two restores at once lose records](bug-restore-two-at-once.md)
- [The merge of unread data deleted it if its ensemble had been replaced](bug-restore-unread-data-of-replaced-ensemble.md)
- [A restore on several machines needs the plug-in of a deleted ensemble](bug-restore-with-config-needs-deleted-plug-in.md)
- [A clock that jumps ahead expires records early](bug-retention-clock-jump.md)
- [Enabling retention deletes records with an unset date](bug-retention-earlier-unset-date.md)
- [A served model learns a correction that ingest reported as expired](bug-retention-expired-correction-is-trained.md)
- [An export directly after `confirm-retention` has expired records](bug-retention-export-after-confirmation.md)
- [A failing shard of an unpromoted ensemble keeps expired records](bug-retention-failing-unpromoted-shard.md)
- [Paused retention raises no alert](bug-retention-pause-raises-no-alert.md)
- [A new retention limit expires records without a confirmation](bug-retention-removed-limit-stays-accepted.md)
- [A rollback undoes an expiry from an outage of the archive](bug-retention-rollback-undoes-expiry.md)
- [One start without the data disk applied an unconfirmed retention limit](bug-retention-unmounted-start-confirms-limit.md)
- [A rollback changes the times of an unpurged erasure](bug-rollback-changes-acknowledged-at.md)
- [A rollback test starts its late node during the recovery](bug-rollback-test-starts-a-node-during-the-recovery.md)
- [After a move of the bucket, a node with the old endpoint uploads while its peers are silent](bug-s3-confirmation-holds-without-reports.md)
- [After a move of the bucket, a node with the old endpoint acknowledges records](bug-s3-confirmation-outlives-a-move.md)
- [Another program's key in the S3 prefix stops ingest](bug-s3-foreign-key-fails-listings.md)
- [A node with another bucket acknowledges records until its probe is answered](bug-s3-node-runs-before-its-probe.md)
- [The bucket probe can ask the members of an abandoned history](bug-s3-probe-asks-abandoned-quorum.md)
- [With several endpoints, the bucket probe stops uploads to a slow bucket](bug-s3-probe-stops-uploads-to-slow-bucket.md)
- [A node joins with another bucket of the same name](bug-s3-same-bucket-name-at-another-endpoint.md)
- [A store skips the bucket probe if no peer answers](bug-s3-silent-peers-skip-the-probe.md)
- [An upgraded node uploads to another bucket while its peers are silent](bug-s3-upgraded-node-skips-the-probe.md)
- [Thousands of concurrent `erase` calls deliver no erasure](bug-sdk-concurrent-erasures.md)
- [`Client.erase` of a data frame erased its column labels](bug-sdk-data-frame-erases-column-labels.md)
- [Predictor discovery keeps queued SDK calls from timing out](bug-sdk-discovery-defers-timeouts.md)
- [A forked child dies of SIGSEGV at exit](bug-sdk-forked-child-crashes.md)
- [The search for damaged ids delayed the submission of other erasures](bug-sdk-id-search-delays-erasures.md)
- [The SDK's `erase` waited 11 s for a frozen gateway](bug-sdk-id-search-waits-for-frozen-gateway.md)
- [`erase --file` hangs after a gateway's machine resets](bug-sdk-lost-connection-hangs.md)
- [A client fails on a new field of the training specification](bug-sdk-new-reply-field.md)
- [A client returns a prediction below a version that it has already returned](bug-sdk-prediction-older-than-erasure.md)
- [The SDK retries a refused change for 30 s](bug-sdk-retries-conflict.md)
- [The SDK retries `damaged_id`, and can then report success](bug-sdk-retries-damaged-id.md)
- [A shadow prediction outlasts its timeout](bug-sdk-shadow-prediction-exceeds-timeout.md)
- [Slow shadow predictions stop a client's promoted predictions](bug-sdk-shadow-predictions-block-promoted.md)
- [Shadow traffic delays a client's `erase` and `get_status`](bug-sdk-shadow-traffic-delays-erase.md)
- [Shadow traffic stalled a client's own predictions](bug-sdk-shadow-traffic-stalls-predictions.md)
- [The SDK fails with three frozen servers, although others answer](bug-sdk-three-silent-attempts.md)
- [`rotate-secrets retire` reports success without a rotation](bug-secrets-retire-without-rotation.md)
- [A predictor abandoned the active version for a later one](bug-serving-active-version-abandoned.md)
- [A forward clock step gave 503 for up to a second](bug-serving-clock-step.md)
- [A predictor trusts a damaged version in the metadata store](bug-serving-damaged-version-in-store.md)
- [A connection that a firewall had dropped was never replaced](bug-serving-dropped-idle-connection.md)
- [One client's failing inputs delay other predictions by seconds](bug-serving-failing-inputs-overload.md)
- [The vote floor stops predictions after a power loss](bug-serving-floor-after-power-loss.md)
- [An error in the load of a later version ended the predictor](bug-serving-load-error-ends-predictor.md)
- [One long request and one erasure ended a predictor's lease](bug-serving-long-request-ends-lease.md)
- [A lost in-memory model was not retrained while a node was down](bug-serving-lost-model-not-retrained.md)
- [A NaN logit counted as a vote for the label 0](bug-serving-nan-vote.md)
- [A model that omitted a score shifted the scores of other requests](bug-serving-omitted-score.md)
- [A plug-in's exception on one input failed other clients' requests](bug-serving-shared-model-error.md)
- [Without a leader, a restarted predictor may not start serving](bug-serving-start-without-leader.md)
- [Without a leader, a worker skipped the only working relay](bug-serving-worker-skips-relay.md)
- [The status identifies a purged user to `monitor_token`](bug-status-identifies-purged-user.md)
- [The status page stays green with a frozen gateway, and its estimates ignore other ensembles](bug-status-page-green-and-wrong-estimates.md)
- [`wait_until_trained` returns before any predictor has the version](bug-status-unloaded-version-is-served.md)
- [Bulk writes almost stopped on a disk whose syncs vary](bug-stores-rate-decay.md)
- [One flipped bit in one etcd member's file made every store delete a shard](bug-sweep-flipped-bit-in-control-log.md)
- [An empty cluster deleted every record in the bucket if clients ingested during its first listing](bug-sweep-ingest-during-first-listing.md)
- [An automatic recovery deleted the batch of an ingest that was in progress at the snapshot](bug-sweep-ingest-in-progress-at-snapshot.md)
- [A cluster that had lost its state and its archive could delete the records of a node that started late](bug-sweep-late-disk-after-lost-archive.md)
- [A node that misses a recovery keeps the batches of open ingests as unread data](bug-sweep-late-node-keeps-recovered-batch.md)
- [A recovery deleted the later records of a node that was not rolled back](bug-sweep-later-records-of-one-node.md)
- [A node that started after a recovery from empty disks deleted all its records](bug-sweep-node-that-starts-after-a-recovery.md)
- [The repaired copy of a recovered batch stops purges](bug-sweep-repaired-batch-counts-as-unread.md)
- [A start after a rollback of the nodes deleted every record of a replaced ensemble](bug-sweep-replaced-ensemble-on-old-disks.md)
- [With S3, an undone restore left records that purges did not reach](bug-sweep-undone-restore.md)
- [A test reads the gateway's log before it is written](bug-tests-audit-line-race.md)
- [Two tests of `erase` depended on a fallback for old gateways](bug-tests-fake-gateway-lacks-routes.md)
- [A test expects every shard in the first prediction after all models are lost](bug-tests-first-prediction-lacks-a-voter.md)
- [A restore test fails when its erasure finishes early](bug-tests-restore-race.md)
- [The rolling restart's test counts errors from before the cluster existed](bug-tests-staggered-founding.md)
- [A test of the sweep guard waited for a copy that no store makes](bug-tests-third-copy-after-restart.md)
- [The lookups of `ingest_token` were neither documented nor logged](bug-tokens-correction-check-reveals-users.md)
- [A wave after corrections deadlocks the trainers](bug-trainers-deadlock-after-corrections.md)
- [Erasing many records of one user freezes every trainer](bug-trainers-quadratic-record-lookup.md)
- [A bucket that refuses only reads leaves the cluster healthy](bug-unreadable-bucket-is-healthy.md)
- [A second upgrade after a return to 0.3.0 leaves the cluster down](bug-upgrade-again-after-return.md)
- [An upgraded node did not start with a full `objects` mount](bug-upgrade-full-objects-mount.md)
- [A node blames the secrets when its peers run another release](bug-upgrade-mixed-releases-blame-secrets.md)
- [The upgrade test depends on a remote read within 1 s](bug-upgrade-test-depends-on-a-remote-read.md)
- [A worker serves without TLS beyond loopback](bug-workers-plaintext-beyond-loopback.md)
- [A worker receives the admin token or a node's private key](bug-workers-receive-secrets.md)
- [A retired token keeps working on a worker](bug-workers-retired-token-accepted.md)
