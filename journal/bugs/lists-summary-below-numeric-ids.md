# The counts of a summary below a list are erased

With `Month,Count` and `2026-01,5` below a list of numeric ids, `erase` erases user 5 and exits with 0 (ER12).

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Users 5 and 7, who had not asked, were erased. With the labels `January` and `February`, the list was refused.

## Cause

No check refused a word among numeric ids unless it was a known heading, or the ids moved to another column. A label with a digit has
the form of a request's date.

## Fix

A word between numeric ids stops the list unless it is a known user. The check applies to lists with at most six ids that are not numbers.
The first fix took an erased id for a known user, so a sheet whose heading an earlier release had erased was misread again. An erased word
now counts only if the last 20 ids below it are erased too, as in a repeated command.

## Cost

A list of numbers with a few user names that have no records is refused. So is a list that has grown since such a name was erased, which
looks like a summary that has grown. Those go into arguments, or the list takes `--verbatim-ids`.

## Tests

- `tests/cli/test_list_summaries.py`
