# Revisions

## Problem

Ingesting a corrected record stored both versions, and erasing the wrong one first suppressed the correction. The weights must not
depend on the order of arrival (I1), a correction may have another date than the original, and a restore takes the union of all
segments on the disks.

## Decisions

**Where the highest revision is stored.** Deriving it from the stored records fails once the successor expires, and makes each job
read every segment. A ledger entry for each correction would put ingest on the erasure path. The shard's manifest therefore lists sorted
runs of keyed markers, merged at a size ratio of 4. Only this option was built.

**When the superseded record goes.** A rewrite job compacts batches without training, and the audit of the voting model still needs the
old record. A rewrite therefore records the affected users in the manifest, and the next train job replaces their segments. The audit
derives the revisions from the raw fields, and reads no marker.

**Markers in a new ensemble.** A copied record recreates its marker. An expired one has no user id for the new layout to place.

| Option | Why not |
|---|---|
| Keep the user id, sealed or in a record without text | The id would outlive the retention limit. |
| Keep a marker past expiry only if a younger predecessor was seen | The result would depend on whether that predecessor arrived before the expiry. |
| Send those markers to every shard (chosen) | Each shard stores all of them. To keep the next copy from being quadratic, each passes on only its share. |

**Formats.** Revision 0 adds no bits to the record hash's input. A batch or a segment without revisions has no column for them, so
release 0.1.0 still reads it during an upgrade.

## Cost

`PYTHONPATH=. python journal/experiments/marker_cost.py`: one shard of 300,000 records in 24 slices, with objects in memory. CPU time of
one train job, median and worst of 9, on a heavily loaded machine. The correction is in the last slice.

| Markers before | 10 new records | One correction |
|---|---|---|
| 0 | 11.4 ms, 14.5 ms | 23.0 ms, 28.7 ms |
| 3,000 | 16.1 ms, 28.7 ms | 21.5 ms, 29.9 ms |
| 300,000 | 17.5 ms, 20.4 ms | 37.1 ms, 57.2 ms |

A shard without markers reads and writes no additional object. It was not timed against the previous commit.
