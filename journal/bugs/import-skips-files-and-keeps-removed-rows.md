# `import` skips record files without a word, and stores rows that are marked as removed

A directory's files such as `_ann_.csv` were left out, and rows whose `removed_at` was set were stored. Both imports exited with 0.

Status: fixed.

## Found by

The independent tests of the connectors, and of suspected bugs.

## How it showed

One of three users of a directory had no records. 20 of 20 removed rows voted.

## Cause

The listing used Arrow's default, which omits every name that starts with `_` or `.`. The names of a soft delete covered only "deleted" and "tombstone".

## Fix

A file with a record extension is read, whether or not its path has a leading underscore. `import` reports every other file that it skips, except
checksums and `_SUCCESS`. Reading hidden files too was rejected: `.ipynb_checkpoints` and staging directories hold old copies.

"Removed", "erased", "purged", "discarded", "destroyed" and "trashed" now mark a soft delete, as does a Parquet struct with such a name. No list of names
is complete; any other column appears among the ignored ones.

The same test saw `import` take the first record for a header if all columns were given by position. That row is now refused if it has a valid label and
no usual column name. The check cannot see a record whose label comes from a directory's name.

## Cost

This also read `_trash/` and `_manifest.json`, until [another fix](import-reads-underscore-directories.md). A moderator's flag `removed` needs
`--keep-deleted-rows`, unless it is the label.

## Tests

tests/cli/test_import_records.py::test_each_file_of_a_directory_is_imported_or_reported,
tests/cli/test_import_records.py::test_first_record_is_not_taken_for_the_header_of_column_positions and
tests/data/test_deleted_rows.py::test_file_with_a_deleted_row_is_refused
