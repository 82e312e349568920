# A header name that is not UTF-8 ends the consumer at every start

Status: fixed.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

One invalid message on the records topic had a header name in Latin-1, which C and Go producers can send. The consumer exited with a traceback at each start, so the erasures topic stopped too. 0.8.0 has the bug.

## Cause

The dead letter copies the message's headers, and the library raises `SystemError` when it decodes that name. No other code reads headers.

## Fix

Such a letter has the key, the value and the consumer's own headers. The library returns either all original headers or none, and cannot write such a name.

## Cost

Such a letter loses all of its original headers.

## Tests

- `tests/consumer/test_dead_letter_content.py::test_header_name_that_is_not_utf8_stops_no_consumer`
