# `erase --file` skipped listed users

Ids above the header, the first request of a list read by column position, and ids with a vertical bar were not erased. The command exited with 0.

Status: fixed.

## Found by

The independent tests of connectors and records, and of clients.

## How it showed

After `sort` or `cat`, up to 49 requests above the header stayed. With `--user-id-column 1`, which an error advised, the first request stayed.
A one-column file of ids such as `auth0|5f7c` erased the user `auth0`.

## Cause

A row with one filled cell or with a space was a title. For a position, any first row was the header, and the separator with most cells won.

## Fix

Every skipped line is compared with the ids below it, and is refused if it has their form. What the form cannot decide becomes an `Ambiguity`
(`data/list_ambiguities.py`), which `erase` and `receipt --file` resolve with one preview: a skipped line, or a reading under another separator,
must name no stored or erased user. A vertical bar that no header confirms is a separator only if the split ids name such a user.

A preview alone was rejected, because a listed user need not be stored yet. Form alone misses `ann` above a list of numbers. The numbers within a
title are not previewed, because with sequential ids every week and year is a user. The generated lists found two more cases: a
padded title taken for the header of a position, and an empty first row that chose the separator.

## Cost

A list with a title, or one read by position, waits for a preview. If the records cannot be read, the list is still erased and the command exits
with 1, unless the id column itself is in doubt. A title of the ids' own form, such as `2026` above numbers, is refused.
So is `2026 GDPR requests` above four-digit ids if user 2026 exists, because `2811 by letter` is a request. The id in `Urgent: 28` is missed, as in `Week: 28`.
A skipped id that has neither records nor the form of any other id is still taken for a title.

## Tests

`tests/cli/test_erasure_lists.py::test_any_list_erases_exactly_its_users_or_none`, `tests/cli/test_erasure_lists.py::test_ambiguous_list_erases_nobody`,
`tests/cli/test_erasure_lists.py::test_advice_of_a_refusal_erases_the_list` and `tests/system/test_erasure_list_readings.py`.
