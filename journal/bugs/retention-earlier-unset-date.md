# Enabling retention deletes records with an unset date

A date such as `0001-01-01` is refused under retention, but was stored before it. The first cutoff then deleted those records.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

50 acknowledged records dated `0001-01-01T00:00:00Z` were gone after `confirm-retention 365`.

## Cause

Only the gateway knew that a date before 1970-01-02 is unset. The expiry took it literally.

## Fix

`create_expired_mask`, which every expiry uses, leaves such records out. Storing them as undated would not have helped existing
clusters, and would have changed their slices and weights.

## Cost

A real date before 1970-01-02 never expires. These records stay in their dated slices, so the status does not count them as undated. If an
earlier release has expired some, a backup from before that cutoff now brings them back.

## Tests

- tests/training/test_obsolete_records.py::test_record_stored_with_an_unset_date_does_not_expire
