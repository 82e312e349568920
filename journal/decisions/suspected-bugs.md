# Verdicts on suspected bugs

The journal and the manual of 0.3.0 described risks that nobody had tried. Independent tests tried them on real processes on one machine, most of them once.
"Not reproduced" is therefore weak evidence for a race.

## Losses, wrong answers and leaks

| Suspect | Verdict |
|---|---|
| An incomplete ensemble serves after a restore. | Refuted for the promoted ensemble: with 1 of 32 shards lost, the restore copied all records first. An unpromoted one answered with fewer voters for 2 s. |
| A preview during a restore's copies counts too few. | Not reproduced: it found all 300 users just after the start. |
| Rows that their source has deleted are imported. | Reproduced: [a column](../bugs/import-skips-files-and-keeps-removed-rows.md), and [a Delta file](../bugs/import-copied-delta-file.md). |
| A power loss during a quorum change elects a log without an acknowledged write. | Not reproduced. |
| Two quorum records share one generation. | [Reproduced](../bugs/quorum-member-from-abandoned-history.md), after a rollback. |
| A clock that is set back, with a disk of an abandoned history. | Reproduced as an outage: no leader after 50 s. Assumption A2 excludes it. Loss was not examined. |
| A copy of a 0.1.0 directory sweeps its original's bucket. | [Reproduced](../bugs/bucket-released-copy-on-same-ports.md). |
| A second rehearsal at one path applies the first one's erasures. | [Reproduced](../bugs/archive-second-rehearsal.md). |
| Disks from before the archive miss later erasures elsewhere. | [Reproduced](../bugs/archive-older-disks-elsewhere.md). |
| An interrupted restore names no lost erasure. | Refuted, in one run. |
| Without an archive, a purged erasure gets other times, and versions repeat. | Reproduced: [times](../bugs/restore-purge-without-an-archive.md), [versions](../bugs/restore-twice-repeats-versions.md). |
| `requested_at` is lost with the metadata. | [Reproduced](../bugs/restore-loses-requested-at.md). |
| UUID bytes in the order of .NET pass by chance. | [Reproduced](../bugs/ids-dotnet-uuid-bytes-are-misread.md). |
| The SDK sees an older version than another client did. | Not tried across clients with separate tokens, which assumption A4 excludes. One client's order held over 61,000 predictions under promotions and kills. |
| S3 applies a PUT after `purged`. | Reproduced with a proxy, as assumption A9 states. The text was swept 1.6 s later. Heaps were not searched, because A9 excludes them. |
| A collision of record hashes, or a link by timing in the metadata store. | Not tried. A generic collision takes about 2^64 hashes. |
| Recall falls in a slow wave on 1,024 shards, or under a flood. | Not reproduced in a wave: the `slow` profile passed, and `many-shards` [had a wrong reference](../bugs/benchmark-recall-reference-has-later-records.md). A flood was not tried. [Accuracy](../../docs/accuracy.md) states the flood's cost, and the model's errors. |

## Outages and hangs

| Suspect | Verdict |
|---|---|
| Predictions wait for the vote floor after a power loss. | [Reproduced](../bugs/serving-floor-after-power-loss.md). |
| Restarted grantors stop predictions. | [Reproduced](../bugs/serving-restarted-grantors.md). |
| A build does not finish under steady erasures. | [Reproduced](../bugs/jobs-clustered-erasures-starve-unpromoted-shards.md). |
| A power loss with an unreachable archive serves nothing. | Reproduced, as documented. Predictions resumed 1.8 s after the archive's return. |
| Three frozen nodes of six hold all copies of a shard. | Reproduced, beyond assumption A1. Erasures were acknowledged and predictions continued. The retrains ended 1 s after the thaw. |
| Elections continue after etcd was frozen in a wave. | Not reproduced on three nodes, twice. Sixteen machines and stalled disks were not available. |
| Predictions fail while the bucket is frozen. | Not reproduced in 45 s. |
| Predictions fail in a wave of a neural plug-in. | Not reproduced with a NumPy plug-in on 64 shards: all 2,088 were answered. |
| A recovery needs gigabytes for years of ledger. | Not tried. It is a documented cost. |
| etcd 3.5 loses its quorum in an interrupted `quorum add`. | Not tried, for lack of time. |
| A slow link, threefold overload, waves every 40 s, starved hosts, and a queue of 500,000 erasures. | Not tried. They measure speed, which the shared machine's load would have decided. |
