# What became of the admitted limits of 0.8.0

Model-run readings of 0.8.0 listed every bug and limit that its journal admitted, each check that had become weaker, and the leads from its design and from the sources of its outside services.
This table has the state of each in 0.9.0: first losses, wrong answers and leaks, then crashes, outages and checks.

A **limit** has the argument that no fix is possible. An **open** bug is in [the known issues](../../docs/known-issues.md). **Not examined** means that nobody has reproduced, fixed or excluded it. **Not reproduced** means that a recorded attempt did not show it, which excludes nothing.
Of the 111 rows, 67 are fixed, 14 open and 21 limits, and 2 did not happen. The rest are unresolved: 3 not reproduced, 1 measured and not fixed, and 3 not examined.

| Subject | Verdict | Evidence |
|---|---|---|
| A replaced cluster without a controller or the archive serves erased users | Fixed | [The restore requires its stop](../bugs/replaced-cluster-keeps-serving.md). A false `--original-stopped` is a limit: nothing can stop a machine that it cannot reach. |
| A shard whose training fails, or finds no store, blocks purges | Fixed | [It is reset](../bugs/jobs-failing-shard-blocks-purges.md), or [built again](../bugs/jobs-unreadable-unpromoted-shard.md). |
| A plug-in's undeclared file changes its scores | Open | [Two attempts failed](../bugs/plug-in-undeclared-file-changes-scores.md). [Expected failure](../../tests/services/test_undeclared_files.py). |
| A PyTorch module carries records between shards, through `.data` or an attribute | Fixed | [In training](../bugs/models-data-write-keeps-erased-user.md), and [in predictions](../bugs/models-data-write-in-prediction.md). |
| A rollback loses the ingests of an outage of the archive unreported | Fixed | [Every detected rollback is reported](../bugs/rollback-reports-no-loss.md). A snapshot from within the outage is a limit: nothing outside the disks has changed. |
| A snapshot that includes the archive revives erased users | Limit | Nothing remains of the later erasures, so it equals a restart. [A warning by device](required-archive.md) would mislead. |
| Empty seeds beside an unmounted archive found a new cluster | Fixed | [On several machines, and on a used one](../bugs/unmounted-archive-founds-new-cluster.md). |
| The same on one new machine | Open | [Entry](../bugs/new-machine-misses-unmounted-archive.md). [Expected failure](../../tests/identity/test_undetected_histories.py). |
| A swapped cell or a lost zero in a list erases another user | Limit | [The file is a valid list of other users](list-grammar.md#what-no-program-can-decide), byte for byte. |
| One rounded id, or `7` for `007`, is stored | Limit | [It has the bytes of a real id](../bugs/ingest-accepts-few-rounded-ids.md). |
| A phone number without its `+` is stored after the erasure | Fixed | [Entry](../bugs/ingest-stores-other-spelling-after-erasure.md). |
| A correction with a placeholder id supersedes other records | Fixed | [It is refused](../bugs/ingest-placeholder-record-id-supersedes.md). |
| So is the correction of a real record `0` | Open | [Entry](../bugs/ingest-refuses-correction-of-record-0.md). [Expected failure](../../tests/files/readers/test_skipped_rows.py). |
| A clone's trial erasures reach its original | Fixed | [Beside a running original](../bugs/clone-starts-beside-running-original.md). Beside a stopped one it is a limit: the clone has the disks and the archive of a rollback. |
| Killed nodes accept an earlier copy of their bucket | Fixed | [Entry](../bugs/outdated-bucket-copy-is-accepted.md). |
| A disk that was copied to a new host keeps purged text | Fixed | [Entry](../bugs/copied-disk-keeps-purged-text.md). A block-level clone is a limit: it has the bytes of a moved disk. |
| `objects/` is unmounted at the first start after an upgrade | Limit | [Before its first start the directory has no id](../bugs/purge-unmounted-objects-directory.md), and that of a new node is empty too. |
| A surviving disk that starts after 32 leaders is swept | Fixed | [Entry](../bugs/sweep-forgets-old-attempt-ranges.md). |
| A clock is set back beside the disk of a lost or abandoned history | Limit | A2. With no shared state, [only the clock orders two histories](../bugs/sweep-late-disk-after-lost-archive.md). |
| The metadata is rolled back under a frozen leader | Fixed | [The leader reads the ledger's watermark after a pause](../bugs/frozen-leader-misses-rollback.md). |
| A restore omits losses from its report | Limit | [Only the lost metadata named those objects](../bugs/restore-report-omits-lost-shards.md). |
| Versions fall after the loss of every disk and of the archive | Limit | [Only the backup and the clock remain](../bugs/restore-twice-lowers-the-epoch.md). |
| A restore promotes the ensemble of a lost history | Fixed | [Entry](../bugs/restore-prefers-catalog-of-lost-history.md). Without the metadata it is a limit: nothing else says which history ran last. |
| The bucket has no scrub | Fixed | [Entry](../bugs/bucket-has-no-scrub.md). |
| A short page and error documents hide a directory of a bucket | Fixed | [Entry](../bugs/s3-short-page-hides-directory.md). |
| A client without the SDK sends its admin token to a worker | Limit | [The worker has the token before it can refuse it](../bugs/workers-receive-secrets.md). |
| No rotation revokes the workers' authority | Fixed | [Entry](../bugs/workers-authority-survives-rotation.md). |
| `ingest_token` learns whether a user is erased | Limit | The reply must say that a record was not stored, and [that shows the erasure](../bugs/tokens-correction-check-reveals-users.md). |
| A backup from before a retrain identifies the erased user | Open | [It waits for the retrain](../bugs/backup-identifies-untrained-erasure.md), unless that stalls. [Expected failure](../../tests/cluster/test_backup_privacy.py). |
| A file from a Delta table imports with its deleted rows | Limit | [It has the bytes of plain Parquet](../bugs/import-copied-delta-file.md). |
| A recovery drops a deadline miss from an outage of the archive | Limit | [Nothing that survives shows the delay](../bugs/recovery-drops-late-acknowledgment.md). |
| An abandoned `accept-recovery` or `confirm-retention` runs late | Fixed | [Both have a precondition](../bugs/rollback-reports-no-loss.md). |
| A restore loses an erasure whose Kafka offset is committed | Fixed | [Entry](../bugs/kafka-erasure-committed-before-archive.md). Records after the backup are lost as any ingest is, and are read again. |
| A power loss in a purge damages all three copies | Fixed | [Entry](../bugs/purge-overwrites-all-copies-at-once.md). |
| Erased users outlast `--keep-days` while backups fail | Open | [Entry](../bugs/failing-backups-keep-erased-users.md). [Expected failure](../../tests/cluster/test_bucket_backups.py). |
| A restore calls an intact archive unreadable | Fixed | [Entry](../bugs/restore-misses-an-archive.md). |
| A bucket's rules keep purged records, or delete live ones | Fixed | [They are refused](../bugs/s3-rules-keep-or-delete-objects.md). A copy by another tool is a limit: no request shows it. |
| Dead letters keep erased data | Open | [Entry](../bugs/dead-letters-keep-erased-data.md). [Expected failure](../../tests/consumer/test_dead_letter_content.py). |
| A backup in a directory never expires, and none is encrypted | Limit | No process of the cluster can reach that directory, and [the command that verifies it has no key](../bugs/backup-identifies-purged-users.md). [A bucket](bucket-backups.md) has an expiry. |
| Undated records never expire | Limit | They have no age. The time of their ingest is no part of the data, so a repeat would change the weights. The status counts them, and `import` warns. |
| A Kafka message's validity depends on its neighbors | Fixed | [Entry](../bugs/kafka-validity-depends-on-neighbors.md). |
| `helm rollback` shrinks without a drain | Fixed | [Entry](../bugs/helm-rollback-deletes-undrained-pods.md). A revision of an older chart is a limit: Helm runs only its hooks. |
| A bad sector in a purge keeps text, or stops the store | Fixed | [Entry](../bugs/purge-bad-sector-in-base.md). |
| PyTorch on several threads is not deterministic | Fixed | [Entry](../bugs/models-torch-threads-fail-audits.md). |
| Kafka deletes unread erasures | Fixed | [They are reported](../bugs/kafka-deleted-messages-skipped-silently.md). Compaction is a limit: its gaps equal those of aborted transactions. |
| One ledger counts as two members after stale DNS | Fixed | [Entry](../bugs/stale-dns-misroutes-connections.md). |
| A flipped bit in a Kafka batch erases another user | Fixed | [Entry](../bugs/kafka-corrupt-batch-erases-another-user.md). |
| A damaged kernel cache is trusted | Fixed | [Entry](../bugs/kernel-cache-has-no-checksum.md). |
| An unpromoted plug-in stops a predictor | Fixed | [Entry](../bugs/serving-candidate-crashes-predictor.md). |
| A deposed leader raises `IndexError` | Fixed | [Entry](../bugs/deposed-leader-crashes-on-batch.md). |
| Three large ensembles end every leader | Fixed | [Entry](../bugs/leader-transaction-limit-with-clock-ids.md). |
| The same on a Python without `lzma` | Fixed | [Entry](../bugs/leader-needs-lzma.md). |
| An outdated trainer ends every leader | Fixed | [Entry](../bugs/upgrade-old-worker-crashes-leaders.md). |
| A damaged version header, or a library's exception, ends a gateway | Fixed | [The header](../bugs/gateway-damaged-version-header.md), and [the exception](../bugs/gateway-exits-on-library-exception.md). |
| Every trainer holds a whole wave in private memory | Fixed | [Entry](../bugs/trainers-hold-wave-in-private-memory.md). |
| gRPC buffers requests without a limit | Fixed | [Entry](../bugs/memory-has-no-bound.md). |
| On Kubernetes, a plug-in's memory kills its whole node | Open | [Entry](../bugs/helm-plug-in-memory-kills-node.md). [Expected failure](../../tests/deploy/test_helm_chart.py). |
| Dead letters fail by the batch | Fixed | [Entry](../bugs/kafka-dead-letters-too-large-as-batch.md). |
| A model of 300 MB takes 4.5 GB in a store | Not fixed | [It took 3.8 GB, and 2.4 GB on a node of 8 GiB](unexamined-limits.md#a-model-of-300-mb). Most is buffers within their bound, but whole objects are still written. |
| A restarted node ended without output, once | Fixed | [The recorder's fork killed 10 of 500 children](unexamined-limits.md#a-node-that-ended-without-output), at least one without output. Its replacement killed none. |
| Restarted grantors stop predictions | Open | [Entry](../bugs/serving-restarted-grantors.md). [Expected failure](../../tests/services/test_predictor_isolation.py). |
| A predictor with late sums refuses or holds requests | Fixed | [It copies another's version](../bugs/serving-late-sums-refuse-requests.md), also [while etcd elects a leader](../bugs/serving-lagging-predictor-waits.md). |
| A predictor cannot decode the active version that it has skipped | Fixed | [Entry](../bugs/serving-skipped-version-omits-voters.md). |
| A failed whole sum cancels a late model | Fixed | [Entry](../bugs/serving-late-model-drops-unrelated-shard.md). |
| A slow request gets 503 under frequent erasures | Open | [Entry](../bugs/serving-slow-request-fails-under-erasures.md). [Expected failure](../../tests/services/test_predictor_isolation.py). |
| The metadata store lacks the active version | Fixed | [Entry](../bugs/serving-store-lacks-active-version.md). |
| Short pauses stop leases, and failed the fault campaign | Fixed | [Entry](../bugs/serving-short-pauses-stop-leases.md). |
| Repeated long pauses in an outage of the archive | Fixed | [Entry](../bugs/serving-pauses-in-outage.md). |
| A request between a lease and its renewal gets 503 | Fixed | [Entry](../bugs/serving-lease-ends-before-its-renewal.md). |
| Every voter fails its audit, and predictions stop | Limit | [An audit cannot tell nondeterminism from an erased record](../bugs/audit-failed-last-voter.md). |
| One client's failing inputs cost others a 429 | Limit | [A failing input is known only after its call](../bugs/serving-failing-inputs-overload.md), which uses the capacity. |
| Predictions stopped a lease early in an outage of the bucket, once | Not reproduced | [In eight outages](unexamined-limits.md#predictions-in-an-outage-of-the-bucket), none stopped earlier than documented. [The report](packages-and-manual.md) has no script. |
| Predictions failed, a worker had no lease, or nodes were late, in runs on starved CPUs | Not reproduced | [Short pauses](../bugs/serving-short-pauses-stop-leases.md) are the likely cause. Seed 11001 passed on three CPUs, as did [9207 and 11003 to 11006](unexamined-limits.md#the-seeds-that-had-failed-under-load), from rebuilt commands and under less load than the worst. [The growth](lifecycle-run.md) was not repeated. |
| The PEFT example did not answer within 30 s, at a load of 176 | Fixed | [The SDK cancelled every attempt](../bugs/sdk-cancels-every-slow-attempt.md), at any load. |
| Predictions of over 1 s in the `large` profile | Not examined | In [the eighth run](large-runs.md#the-eighth-run), only drivers whose hosts had stalled saw them. Its slow first attempts were not traced. |
| A restore passes its space check, and runs out of space | Open | [It counts the models](../bugs/restore-space-check-omits-models.md), but [has no margin](../bugs/restore-space-check-has-no-margin.md). [Expected failure](../../tests/services/store/test_disk_reserve.py). |
| An outage of the archive delays acknowledgments past the deadline | Limit | [Either P2 after a rollback or P6 must yield](../bugs/archive-outage-delays-acknowledgment.md). |
| Too many erasures get no 429 | Fixed | [Entry](../bugs/erasure-overload-gets-no-429.md). |
| A paused original's late write forks the archive | Fixed | [Entry](../bugs/identity-late-entries-fork-the-archive.md). |
| A restore after `ledger_rolled_back` named no lost erasure, once | Not reproduced | [Six of six restores named it](unexamined-limits.md#a-restore-after-ledger_rolled_back), four after a kill. One explanation was a bug that is fixed, and the other loses nothing. Which applied is unknown. |
| Behind nginx, a second frozen gateway holds a request for an hour | Open | [Entry](../bugs/nginx-second-freeze-holds-request.md). [Expected failure](../../tests/deploy/test_nginx_chunked_bodies.py). |
| Repairs and purges fall minutes behind on a slow link, or after a wave | Fixed | [The trainers](../bugs/store-trainers-delay-catch-up.md), and [four other causes](../bugs/store-ingest-starves-repair-and-sweeps.md). The runs on many machines were not repeated. |
| On 8 Mbit/s, models and new writes still starve repair | Open | [Entry](../bugs/store-slow-link-starves-repair.md). [Expected failure](../../tests/services/store/test_slow_link.py). |
| One slow link delays every whole sum | Open | [Entry](../bugs/sums-wait-for-slow-link.md). [Expected failure](../../tests/services/test_sum_distribution.py). |
| Behind nginx, an ingest without two stores times out | Fixed | [Entry](../bugs/nginx-ingest-hides-store-loss.md). |
| A third copy in flight makes the health `degraded` | Fixed | [Entry](../bugs/status-copy-in-flight-degrades.md). |
| A lagging etcd peer fails a join | Fixed | [The join waits](../bugs/etcd-join-asks-a-lagging-peer.md). The stall was etcd's, on a starved machine. |
| A wave of 500,000 overloads the ledger | Fixed | [Entry](../bugs/ledger-large-wave-overloads-reads.md). [The eighth run](large-runs.md#the-eighth-run) had three such waves. |
| Ingests during a wave hold the ledger's event loop | Fixed | [Entry](../bugs/ledger-selections-delay-writes.md). |
| One node had `disk_full` while a billion records were imported onto 24 GB disks | Open | [An import can also stop live records](../bugs/import-fills-disks-before-its-pause.md). Three changes were tried. [Expected failure](../../tests/services/store/test_disk_reserve.py). |
| The leader is saturated at 200 nodes | Not examined | A [missed target](../goals.md) of speed, with [a flat profile](routine-iterations.md). 5,000,000 ids were not run again. |
| After an upgrade or a recovery, replies to erasures wait for a scan of the ids | Limit | Only [the stored ids](damaged-id-scan.md#costs-and-limits) show a damaged spelling. Enforcement does not wait. |
| Purges and acknowledgments fall behind erasures above the trainers' capacity | Limit | [The backlog is permanent](steady-erasures.md#on-a-cluster) at any finite capacity. The deadline still drops shards. |
| Later Kafka erasures wait for ever behind a scan, or behind a slow batch of references | Fixed | [Entry](../bugs/kafka-later-erasures-never-arrive.md). |
| The consumer's lag misses a future time, an open transaction or a new partition | Fixed | [The time](../bugs/kafka-alerts-miss-waiting-erasures.md), and [the others](../bugs/kafka-lag-misses-hidden-messages.md). |
| A rolling update stops a pod while another is down | Fixed | [Entry](../bugs/helm-upgrade-stops-pod-while-another-is-down.md). A failure during the update is a limit of Kubernetes without its feature gate. |
| A pod stops before the Service has removed it | Fixed | [Entry](../bugs/helm-pod-stops-before-its-endpoint.md). |
| The harness excused its stalls, and fault tests lost their starvation | Fixed | [Entry](../bugs/harness-excuses-its-stalls.md). |
| The benchmark allowed a third attempt | Fixed | [Entry](../bugs/benchmark-allows-third-attempt.md). |
| The benchmarks' client hedges past a silent gateway | Fixed | [It is that of 0.7.0 again](../bugs/benchmark-clients-avoid-slow-servers.md). |
| No crash point lies within a purge | Fixed | [Entry](checks-missing-from-ci.md). |
| No test floods real gateways | Fixed | [Entry](checks-missing-from-ci.md). |
| The replay checker excuses every failed prediction of a worker | Fixed | [Entry](checks-missing-from-ci.md). |
| No test sends traffic from the first open port | Fixed | [Entry](checks-missing-from-ci.md). |
| The simulation trusts a predictor's own promise of a version | Does not happen | It also checks each answer, and detects the planted bug `promise_ignored`, in `tests/simulation/planted_lease_bugs.py`. |
| The fixes of a lost branch | Not examined | [Eight cases were redone](required-archive.md#other-cases-of-the-same-kind). The others are not known even by name. |
| A test of the SDK's queue saw four requests in place of two, once | Does not happen | A stall of 0.2 s between the test's calls gives exactly that. The later calls rightly have later timeouts, so the race is the test's. |
| Races of tests, and the product's bugs that CI found | Fixed | [Before 0.8.0](ci-duration.md), such as [a worker's port](../bugs/workers-port-is-taken.md) and [a restore's test](../bugs/tests-restore-race.md). |
| The SDK duplicates a slow ingest | Limit | A slow gateway looks like [a frozen one](sdk-failover.md). The data is a set, so the second batch adds no record. |
| A job drops checkpoints that another node sends late | Limit | [A slow store looks like a frozen one](../bugs/upgrade-test-depends-on-a-remote-read.md). The weights are the same. |
| A member of an abandoned history that starts first forces a restore | Limit | [Its disk equals a rollback of only some disks](../bugs/quorum-member-from-abandoned-history.md). |
