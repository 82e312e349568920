# A purge keeps an erased record's date, weight, label or hash

Status: fixed.

## Found by

The independent, model-run tests of the data path, of recorded histories and of models. The label cases were found while fixing it.

## How it showed

After `purged`, every undated row of the segment held the erased record's `created_at`, on all disks and under the nulls of a shard's export. The same
happened to `weight`, which the header also held if no other row had one. The manifest kept 64 bits of the record's hash if a slice was split there.

## Cause

A segment was encoded from all its rows, and a purge cleared only the row. A null was stored as the lowest valid value. The header has each field's range,
so it also showed that an erased row had the only label 1. The values of `labels` were in the order of their first rows.

## Fix

One rule: rows are cleared only if the remaining rows alone would get the same fields, null bits and label values (`RowSegmentReader.retains_values`).
Otherwise the segment is written anew. A null is stored as zero bits, and the label values are sorted. A partition starts at the hash of its first
record, and is written anew without that record. The format is unchanged.

`finalize-upgrade` gives each shard one rewrite job, which replaces every segment that has cleared rows and every partition that starts at another hash. A flag in the
manifest was tried first. It was dropped because a store of 0.8.0 can still clear in place on btrfs until the finalization.

Rounding more of the header was rejected: each rounding leaves some case, such as two dates a microsecond apart.

## Cost

The check takes 0.4 ms for a segment of 9,000 rows. None of 1,000 random purges of 6 such rows needed a whole segment.
A segment of 0.8.0 that has nulls or named labels is written whole at its first purge. The migration reads every segment once.

## Tests

- `tests/data/objects/test_segments.py::test_cleared_segment_has_the_fields_of_one_that_never_had_the_rows`
- `tests/training/test_purge_in_place.py::test_purge_removes_the_hash_of_the_record_at_which_a_slice_was_split`
- `tests/training/test_purge_in_place.py::test_segment_is_written_again_if_its_header_describes_an_erased_record`
- `tests/training/test_purge_in_place.py::test_migration_replaces_only_the_partitions_that_a_purge_has_changed`
- `tests/control/test_migration.py::test_finalization_of_an_upgrade_from_cluster_version_1_rewrites_each_shard_once`
