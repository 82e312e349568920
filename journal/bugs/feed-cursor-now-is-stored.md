# A feed reader that starts at `now` loses changes

`iterate_erasures("now")` yielded the word `now` as the cursor to store.

Status: fixed.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

A reader that was killed within its first page, and restarted after the purges, got 1 of 20 changes.

## Cause

Every item but a page's last is paired with the cursor that the page was read from, and `now` is relative.

## Fix

The gateway answers `now` with an empty page, an absolute cursor and `has_more`, which also fixes the SDK of 0.8.0. If an older gateway answers with items, the SDK pairs them with the feed's start.

An iterator without any change yields no cursor. The guide shows how to store the start, which the empty page makes safe.

## Cost

One more request at a reader's start.

## Tests

- `tests/services/test_state_feed.py::test_reader_from_now_loses_nothing_after_a_restart_from_any_stored_cursor`
- `tests/services/test_state_feed.py::test_sdk_never_yields_now_as_the_cursor_to_store`
