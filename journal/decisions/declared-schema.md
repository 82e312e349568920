# The schema is declared

## Problem

Six known issues of 0.7.0 came from one habit: a reader inferred what a file meant from the look of its values, and each repair added a condition. New inputs still got through:
a second header `message_id,sender,text,label` put a user's text under a record id, a PostgreSQL dump kept its `\n`, and `+15035550143` and `15035550143` became two users.

The rule is now that an input with two readings is refused until a flag or a setting says which one holds. Such a refusal covers the whole file, because `--rejects-file` would otherwise keep
the misread rows and drop the few that show the problem. [Numeric dates](../bugs/import-ten-digit-date-is-misread.md) have their own entry.

## Id types and the pattern

`phone` is E.164 with its `+`. It removes spaces, hyphens and parentheses, but no dot, since `+15035550143.0` would gain a digit. It refuses `00` and `(0)`, whose meaning depends on the country.

`user_id_pattern` decides no hash, so it stays out of the training specification and may change. Fixing it at the founding would have been simpler, but would deny it to every existing cluster.
`verbatim_ids` does not lift it for records, or `import`, which always sends that flag, would bypass it. It does for erasures, because a user may be older than the pattern.

## A second header

| Option | Result |
|---|---|
| Match the first header's names (0.7.0) | It missed renamed headings, and refused a record with the values `user` and `text` in ignored columns. |
| Every row with an invalid label is a header | It misses nothing, but `--rejects-file` exists for such rows, and would always need another flag. |
| Such a row is a header unless it is evidently a record (chosen) | Evidence is a missing label, an id or date with `@` or four digits, or a user id that a valid row has apart from its digits. |

A row that has two usual column names in the columns that are read is a header even if its label is valid. An independent test then passed three more headers: `id,user,X,y`, `msg 2026,user v2,text,label 2`,
and pandas' `0,1,2` with the label first. So a single letter among numeric labels is no label, a word with a number is no evidence, and column numbers are a header. A header matters only if a row follows it.
My first version counted any following row, and refused an existing test's file that ends in a fragment of two fields. Now that row needs three fields, the least that a record has.

`bob,ho,pending` between valid rows of other named users is the same bytes as a header. It is refused, and `--single-table` declares it a record. The opposite case is a limit: a header whose label heading is a
label like the file's others, and that has fewer than two known names, is a valid record in every respect.

CPU seconds to read 900,000 generated rows, in three alternating runs on a busy machine:

| | CSV | TSV |
|---|---|---|
| 0.7.0, one regular expression for each row | 1.38, 1.46, 1.40 | 1.38, 1.45, 1.52 |
| First version: normalize every cell (two runs) | 2.54, 2.27 | 3.13, 2.80 |
| Skip cells with a digit, and read a text only if an id is a name | 1.22, 1.23, 1.22 | 1.23, 1.26, 1.21 |

## Escapes

A text dump of PostgreSQL or MySQL is also a valid TSV file. Reading every backslash as an escape would change `C:\new`, and deciding by the file's other backslashes is another guess. So a cell that
differs between the readings needs `--escapes dump` or `--escapes none`: one with `\\`, `\n`, `\r`, `\t` or a final backslash, or a text in quotes that it does not need. No dump quotes its header or uses commas by default, so those files need no flag.
Neither does a spreadsheet's quoted comma, in a row that ends with CRLF. `--no-quoting` does not imply `none`, because the error for an unclosed quote recommends it to the owners of dumps too.

The apostrophes of an export without `cell_escape` are no longer removed on three signs. A file with an export's columns and one user needs `--escapes apostrophe` or `none`. Requiring the flag of every CSV file with
a cell such as `'@bob'` was rejected: most corpora of messages have one.

## Deleted rows

A column `removed`, or a `status` of `removed`, is a soft delete in one table and a moderator's verdict in another. Taking it for a verdict where the marked rows are all positive was rejected, since a small file would then store a deleted row.
The error used to advise dropping those rows, which for a verdict are all positive examples. It now names both meanings, and `--ignore-columns` declares the verdict without disabling the other markers.
The flags of history tables (`_fivetran_active`, `is_current`, `dbt_valid_to`) are markers too. `is_active` is not, because it usually describes the account.

These names are a safeguard and no promise. No reader can see [a deletion that only a table's log has](../bugs/import-copied-delta-file.md), or [one rounded id](../bugs/ingest-accepts-few-rounded-ids.md). The manual states both limits.

## Whether the tests fail without the fixes

Most tests of this entry, of [the scan](damaged-id-scan.md) and of [correction dates](correction-dates.md) were written with their fixes. A model that wrote neither removed one part of a fix at a time, in a copy of
8225ec9d, and ran that part's test files. They passed before the mutations.

| Bug | Mutations | Caught by |
|---|---|---|
| A failed or partial search for damaged ids | A failure is a success (twice), a failure or an unfinished scan needs no search, only common spellings, an old epoch's result or stored scan, a skipped full shard, another layout's shard indexes | `test_damaged_id_check.py`, `test_unfinished_id_search.py`. **Three survived.** |
| A lost `+` | No search for the other sign, no record of signs at ingest, signs trusted after a recovery, `check-ids` without signs | `test_damaged_id_check.py`, `test_signed_ids.py`, `test_declared_id_types.py` |
| Id types and the pattern | `phone` without its sign, `email` unchecked, and no pattern for records, columns, erasures or `import` | `test_declared_ids.py`, `test_import_records.py` |
| A guessed apostrophe | No refusal | `test_export_round_trip.py` |
| Ten-digit dates | Read as Unix times, and decided by one value | `test_compact_dates.py` |
| A second header | Each of seven signs, and no refusal of the whole file | `test_joined_files.py`, `test_second_header_rows.py` |
| Text dumps | Backslashes or quotes accepted, escapes not decoded | `test_text_dumps.py` |
| History tables | No `_fivetran_active`, no `dbt_valid_to` | `test_deleted_rows.py` |
| Long ids in several files | Judged file by file | `test_whole_input_checks.py` |
| An undated correction | No check (twice), an unset date accepted, and two wider exemptions of exports | `test_correction_dates.py`, `test_retention_dates.py` |

The three survivors would each have let an erasure succeed beside records under a damaged id: an unreadable metadata store, a recovery that keeps the stored scans, and a promotion after the scan. The code was right.
`test_damaged_id_check.py` now has a case for each, which fails under its mutation. The copied Delta file and the single rounded id are stated limits, and have no fix to remove.
