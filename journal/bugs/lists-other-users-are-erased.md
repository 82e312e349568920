# `erase --file` erased users who were not listed

A numeric heading, a second table with another column order, or a total with an unknown label made `erase` read other numbers as ids.
It erased those users and exited with 0.

Status: fixed.

## Found by

The independent test of connectors and records, and the independent test of suspected bugs.

## How it showed

- Under the header `0,1`, `--user-id-column 1` read the second column. `import --feature-columns 2,3,4` under `user_id,0,1,2,label` read one
  number as a heading and two as positions.
- After `cat` of a `user_id,ticket` list and a `ticket,user_id` list, the ticket numbers of the second were erased.
- The last row `Number of requests,12`, below 12 names, erased user 12.

## Cause

Each selector preferred a heading to a position, on its own. The check for a repeated header read only the id cell. A total needed two
signs, and a label counted as one only if it was a known word or stood in a column of tickets or dates.

## Fix

- The numbers in a command's column flags are all headings or all positions. If both readings fit and differ, the file is refused. A leading
  zero (`01`) has always meant a position, and the error now says so.
- A row is a second header if it repeats the id's heading in any column, or any heading in the id column. Headings of another language are found
  by form (`data/id_forms.py`): the form of the ids moves to another column. That refusal is waived if the row's id is a stored or erased user.
- A last row whose id equals the count of the others is refused if any cell can be a label, which is any text that no other row has. A count
  elsewhere, or a last id that is the sum, the only small number or the only number, needs a label whose form differs from its column's. Among other
  small ids it must also precede the number, because those often equal their row index.

More words for totals and headings were rejected: each earlier list of words missed the next sample. The first version of this fix failed
2% of the generated lists, mostly on a repeated header that it exempted: directly below the first one, or with `--verbatim-ids`. Its forms were
also too fine, and refused 1% of the ordinary lists, whose ids mixed `auth0|` and `google-oauth2|`. Lists written by hand then found what the
generator lacked: inexact counts, and a second table with a title of its own.

## Cost

A real last request of user 12 below 12 named requests is refused, as is user `0` below the heading `0`. Such an id goes into an argument.

Some rows cannot be told from a request by any evidence: a total with an unknown label whose number is larger than the list and is not the sum, a bare
count as long as an id, and a second table without a header whose columns have the same forms. An unknown heading in the id column is erased
as an id.

## Tests

`tests/cli/test_erasure_lists.py::test_any_list_erases_exactly_its_users_or_none` generates lists with any header position, column order, separator and
flags. `tests/cli/test_erasure_lists.py::test_ordinary_list_needs_no_flag` guards against refusing too much. Its integers have one length,
because a last row with a unique length and an empty cell was already refused as a total.
Also `tests/data/test_numeric_headings.py` and, on a cluster, `tests/system/test_erasure_list_readings.py`.
