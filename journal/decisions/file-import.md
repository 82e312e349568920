# Reading users' files

## Problem

Import is the one step that cannot be undone: a record leaves the cluster only through an erasure, and an erasure bans its
user for good. A misread is therefore worse than a refusal. The worst misread stores one user's text under another id,
because no erasure of the first user finds it.

All timings are from one 32-core machine that other jobs kept at a load average of 35 to 70, so read them as ratios.

## The CSV parser

The first plan was Arrow's streaming reader with every column typed as a string. A probe of PyArrow 27 ended that:

| Input after the header `a,b` | Arrow's result |
|---|---|
| `1,"x⏎2,y⏎3,z⏎` (quote never closed) | one row, user 1 with the text of users 2 and 3; no error |
| `1,"x⏎2,"y"⏎` | one row; no error |
| a short row, with `invalid_row_handler` | the row's number is `None` |
| a short row, without it | the error quotes the row's text |

Options, on 100 MB (722,600 rows), three runs each:

| Option | Seconds | |
|---|---|---|
| Arrow's streaming reader | 0.29, 0.21, 0.22 | merges rows silently; no line numbers |
| Python's `csv` with `strict=True`, transposed into Arrow arrays | 5.68, 4.96, 4.70 | correct, but about 3 minutes a pass for 30 million rows |
| A Numba scan for row ends, field counts and quoting (the scan alone) | 0.22, 0.22, 0.22 | chosen; Arrow then parses whole blocks in threads |

The scan is about 40 lines. It also yields exact line numbers, and lets blank and ragged rows be removed before Arrow sees
them. With validation, 3 million rows take 1.95, 1.73 and 1.72 s. The sequential scan is about half of that, and is the
next thing to speed up.

## Parquet

One `iter_batches` loop read and validated 3 million rows in 1.33 s, or 13 s for each of the two passes at 30 million.
Decoding small row groups in worker threads took 0.58 s, and 5.8 s at 30 million. Peak memory was 661 MB at 3 million rows
and 733 MB at 30 million. A row group above 16 MiB still streams through one loop, so that memory stays bounded.

## JSON Lines

Arrow's reader wants one type for a column, but `7` and `"007"` are both valid ids. msgspec decodes line by line instead:
3 million rows took 14.7 s. A profile showed no single hot spot: decoding, the row loop and building columns took about a
sixth each. msgspec holds the GIL, so threads did not help.

Since f1c0086, Arrow parses each block whose rows all have the first row's keys and types, in threads, and msgspec the other
blocks. `experiments/compare_commands.py import 0.003 16`: 900,000 records (171 MB) into a new cluster, alternately, on 16
CPUs of a virtual machine with 32 AMD EPYC CPUs. Another benchmark used 8 of the others. Larger files were not measured.

| Seconds | msgspec only | Arrow first |
|---|---|---|
| `import --dry-run` | 4.4, 4.5, 4.0 | 2.4, 1.6, 1.7 |
| `import --wait` | 14.7, 12.8, 13.2 | 10.5, 7.1, 7.7 |

## Two passes

Validating while sending would leave half a file in the cluster after a bad row. Spooling validated batches to disk would
put a second copy of user data where no purge reaches. Reading twice costs 4 to 5 s of the 26.5 s that 30 million records
take to become durable on three local nodes with 128 shards; sending takes 19 s.

Peak memory for that import was 2,012 MB when each sender thread held its table and its encoded body, and 1,668 MB once
bodies were encoded before the hand-over. The time did not change (26.6 s, 26.5 s).

## Where the reader refuses to guess

- Column names such as `tweet` or `author` are suggested in the error, never applied.
- `--positive-labels` needs `--negative-labels`. With "everything else is negative", one typo would load a whole file as
  negative.
- `13/02/2024` needs `--date-order` just as `01/02/2024` does. Otherwise one file would be read under two rules.
- Ids are not trimmed, and `7.0` is not `7`. Only a column made up entirely of such ids is refused, since one of them among
  others is a legal opaque string.
- An error lists the columns of a Parquet file, and the keys of JSON Lines if one is a usual column name. For delimited text it
  only suggests usual names. It used to list a row that had one such name, so `secret,message,1` in a headerless file showed a user id.
- A line above the header with the header's field count and a valid label is refused. Sorting a file moves its header down, and up
  to 49 records were skipped as a title. Matching the field count alone would refuse `Exported by,Support,2024-01-01`.
- `202402011305` and `2024020113` were read as Unix times in 1976 and 2034. The standard library ignored "PM" and the offset
  in `Feb 1, 2024 1:05 PM +0100`, and read `2024-02-01+01:00` as 01:00. All need `--date-format` now. Reading them correctly
  would have turned a second import of the same file into different records.
- A total row is named as the cause only if it is invalid anyway. `Total,,1` has the bytes of a valid record.

## Resaved samples

Three samples (CSV, TSV, JSON Lines) were saved again in 181 ways, as spreadsheets and people do, and read back.

- Labels in exponent notation, which `numpy.savetxt` writes, were refused. They are now accepted.
- An emptied text column, and a "Total" row whose label sum happened to be 1, were read as records with empty text. Empty
  text is valid, so `import` now reports how many there are.
- A no-break space inside a text is kept. That is intended: text is never normalized.
- `a, b, c` is refused, because the ids would keep their padding.

## Sixteen bytes as an id

A column of 16-byte values may hold UUIDs, GUIDs in .NET's byte order, MySQL's swapped UUIDs or MD5 hashes. Printing all of them as UUIDs
would give three of the four a spelling that no erasure names. So the variant and version bits of every value must be those of RFC 9562,
and a column that has its version where the other orders put it is refused. A file of very few rows can pass that check by chance.

## Files as other programs save them

Five record files (CSV, TSV, JSON Lines, a JSON array and a CSV export) and three erasure lists were each saved again in 11 to 67 ways,
such as other separators, line ends, header spellings and locales. Files written by pandas, Polars, DuckDB, delta-rs and PyIceberg were read
too. Two faults appeared. The column `cell_escape` was not recognized as `Cell Escape` or with `APOSTROPHE`, which left the apostrophes in the
texts; now only the value `none` turns it off. And `erase --dry-run` crashed on an id that an ASCII locale cannot print.

## Cost of the checks for escapes, deleted rows and missing ids

CPU time under cProfile to read 3 million generated records in one thread, one run each on a busy machine (load average about 60), where
whole runs varied by more than these figures.

| Check | First version | Now | Of a read of |
|---|---|---|---|
| Escapes, in a CSV file with an export's columns | 0.18 s | 0.002 s, by testing the dialect and the single user before any cell | 3.4 s |
| `NULL` and `None` among ids, in Parquet | not measured | 0.04 s; only an id with the last byte of such a word is hashed | 1.0 s |
| Two marker columns, in Parquet | 0.09 s | 0.06 s, by converting only their distinct values to text | 1.3 s |
