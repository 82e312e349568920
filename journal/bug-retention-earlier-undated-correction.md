# An old record that was corrected before retention was enabled never expires

Without retention, a correction that omits `created_at` is stored undated, so a later `max_age_days` never expires it. Send the date with each correction.

Status: open.

## Found by

The independent test of the clients.

## How it showed

50 records of 900 days were corrected without a date, and remained under a limit of 365 days. `status` counted them as undated.

## Cause

A gateway copies the corrected record's date only under retention. Otherwise the next training removes the only copy of that date.

## Fix

None. Three were considered, and none was built:

- Copy the date in every cluster. The weights of a cluster without retention would then depend on the order of arrival, and
  `audit --records` on its source files would fail, which breaks programs that follow the manual.
- Store the original's date beside the correction, for expiry only. That changes the formats of segments, backups and exports.
- Store that date in the correction's revision marker. That spares the segments, but changes the formats of batches and markers, makes
  every cluster look up its undated corrections, and loses the date in an export.

Each would also delete a record that is stored and exported without a date, although the manual promises that undated records never expire.
No fix keeps that promise, and none can date the corrections that are already stored. `status` counts the undated records.

## Cost

None.

## Tests

- tests/system/test_retention_dates.py::test_old_record_that_was_corrected_without_a_date_expires (expected to fail)
