# `import` ignores a partition above a plain subdirectory

Files under `is_deleted=true/HIVE_UNION_SUBDIR_1/` were stored, and those under such a `created_at=` directory lost their date.

Status: fixed.

## Found by

The independent test of the clients and connectors.

## How it showed

The import exited with 0, and did not list the column as ignored.

## Cause

The search for `name=value` directories stopped at the first other one above the file.

## Fix

It now stops only at or above the directory that was given. Searching up to the file system's root was rejected, because an unrelated
directory such as `revision=3` would then change the records.

## Cost

A file that is given by itself still gets only the partitions directly above it.

## Tests

tests/data/test_dropped_input.py::test_partition_applies_to_the_subdirectories_of_an_imported_directory
