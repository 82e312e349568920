# A test reads the gateway's log before it is written

The test of the access request's log line could miss the last line on a busy machine.

Status: fixed.

## Found by

A full run of the test suite on unreleased work after 0.3.0, at a load average of 85 to 200.

## How it showed

An access request seemed to have no log line. A delay of 3 s in the logging thread reproduced it then; that was not repeated here.

## Cause

A thread writes the log, so the reply can precede the line.

## Fix

The test waits for three new lines, and still checks each of them.

## Cost

None.

## Tests

tests/system/test_id_spellings.py::test_access_request_leaves_an_audit_line_without_the_id
