# Deleted rows and missing ids in a source

## Problem

A row that its source has deleted may belong to a user who asked for an erasure there. `import` stored such rows from a change log, and
from any path into a Delta or Iceberg table other than its root. It also stored the rows of all anonymized users under one user, `NULL`.
The options were compared by reasoning and against the cases in `tests/data/test_deleted_rows.py`.

## Decisions

**A table is a property of the file, not of the argument.** The check used to look at the argument. It now looks for a table's log in every
directory above each resolved Parquet file, which covers parents, partitions, globs, links and relative paths with one rule. Iceberg's Java
writer and Hudi also mark the footer. A Delta data file that was copied out of its table cannot be recognized.

**A change log needs a name and values that agree.** Values alone would need every ignored Parquet column read, and would refuse a column of
grades. A name alone would refuse a moderator's `action` of `keep` or `delete`. So the name selects the columns to read, and all their
values must be operations. Applying the deletions was rejected: an erasure is permanent, and an import must not make one. The whole file is
refused, because `--rejects-file` would leave out the deletion and store the insertion before it.

**`NULL` and `NaN` are always damaged; `null` and `None` depend on their column.** The latter are plausible user names, and 0.2.0 accepted
them. They are refused only where every other user id of the block has a digit or an `@`. `NA` is documented as an id, and stays one.
