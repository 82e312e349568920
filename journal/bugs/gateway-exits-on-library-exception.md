# A library's exception in a group or in the scan of the ids ends the gateway

Status: fixed.

## Found by

The model-run review of the design of 0.8.0.

## How it showed

In process only. A `MemoryError` in a group ended the task of its queue, and so would the gateway. The scan of the ids did the same, and an upgraded cluster repeats it at each start.

## Cause

Both caught only `ExpungeError`, whereas a request's handler catches every exception.

## Fix

Any other exception is logged without its message, and the requests that waited get 503. The scan is repeated. A 500 was rejected, because clients do not repeat it, and another request of the group may have been the cause.

## Cost

None.

## Tests

- `tests/services/test_gateway_grouping.py::test_exception_of_a_library_fails_only_its_group`
- `tests/services/test_damaged_id_check.py::test_scan_is_repeated_after_an_exception_of_a_library`
