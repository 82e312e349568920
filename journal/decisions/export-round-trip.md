# Exports that import as what they were

## Problem

The CSV of `export --user-id` puts an apostrophe before a cell that a spreadsheet would evaluate, and `import` kept it. A user
`@ann:chat.example` who was exported, corrected and imported had a copy under `'@ann:chat.example`, which no erasure reached. A round trip
of every format also showed that `.json` could not be imported at all, and that `revision` was missing unless it was above 0.

## Options

They were compared by reasoning, and only the chosen ones were built.

| Option | Why not |
|---|---|
| No escape | A user's text could run as a formula on the machine of whoever answers the access request. |
| Remove the apostrophe in every CSV file | It changes the text `'+1` of files that no export wrote. |
| Recognize the export by its byte order mark and quoting | Saving the file from a spreadsheet or a script loses both, and editing is the purpose. |
| A column `cell_escape` (chosen) | One more column. It survives saving, sorting, and a conversion to Parquet or JSON. |

The escape is injective, so the reader removes an apostrophe only where escaping the rest gives the same cell: `'tis` stays.

## Files of 0.2.0

They have no such column. Besides the export's columns in their order, they have three properties: the byte order mark with a quoted
header, one user, and no cell that lacks a needed escape. With all three the file is unescaped. With two it may be an export that was
saved again, or several joined, so its escaped rows are refused with the advice to add the column. With fewer it is an ordinary file.
There, an escaped id is refused as damaged, and a text keeps its apostrophe.

## An edit without a higher revision

Both records remain, as documented, because the result must not depend on the order of arrival. Exporting the revision plus one would make
an unedited export a correction. Looking up every imported record would slow down every import. So only the import of one user's file reads
that user's records afterwards, and says how many record ids have several. Raising the revision and importing again repairs it.
