# An old record that was corrected before retention was enabled never expires

Without retention, a correction that omits `created_at` is stored undated, so a later `max_age_days` never expires it. Send the date with each correction.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The independent test of the clients.

## How it showed

50 records of 900 days were corrected without a date, and remained under a limit of 365 days. `status` counted them as undated.

## Cause

A gateway copies the corrected record's date only under retention. Otherwise the next training removes the only copy of that date.

## Fix

None. An attempt copied the date in every cluster, and was discarded. Without retention, an original and its undated correction then gave
one model digest in that order, and another in the reverse order. Today both orders give the same digest, as a fresh run on the source files requires.

Two others were considered, and not built:

- Store the original's date beside the correction, for expiry only. That changes the formats of segments, backups and exports.
- Store that date in the correction's revision marker. That spares the segments, but changes the formats of batches and markers, makes
  every cluster look up its undated corrections, and loses the date in an export.

Each would also delete a record that is stored and exported without a date, although the manual promises that undated records never expire.
No fix keeps that promise: without retention, a client that removes a wrong date sends the same two requests as one that omits a correct date.
Nor can any fix date the corrections that are already stored. `status` counts the undated records.

## Cost

None.

## Tests

- tests/system/test_retention_dates.py::test_old_record_that_was_corrected_without_a_date_expires (expected to fail)

## Outcome

[A correction now states its date](../decisions/correction-dates.md), or is refused, with or without retention. See `tests/data/records/test_correction_dates.py` and `tests/system/test_retention_dates.py`.
