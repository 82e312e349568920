# `erase --file` skips an id that is joined to another word

Above the header, `erase --file` skips a stored user in a line such as `Also erase user#2811`, `Dringend Nr.2811` or `Jimmy Page,28`.

Status: open.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 0, and the user stayed.

## Cause

`data/skipped_lines.py` does not split a word at `#`, `.` or `+`, and its pattern for a page number spans two cells.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erasure_lists.py::test_joined_id_above_the_header_is_not_skipped
