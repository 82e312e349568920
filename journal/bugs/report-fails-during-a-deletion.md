# A report fails while an ensemble is deleted

If an ensemble is deleted during a request for the erasure report, that request could get 404 with "the cluster has no such ensemble".

Status: fixed.

## Found by

The independent test of the core.

## How it showed

One report of a run with faults got 404. With 16 clients that request reports, two of three deletions had that effect. All 490 reports
before those deletions got 200.

## Cause

`get_report` in `services/gateway/privacy_routes.py` lists the ensembles, and then fetches the status of each by its name. It did not handle
`NotFoundError`.

## Fix

The report omits the audits of an ensemble that was deleted after it was listed. No other gateway or predictor route fetches each listed
ensemble by its name. `expunge backup` does: a deletion can fail it with an error, and it must then be repeated. That is unchanged.

## Cost

None.

## Tests

- `tests/system/test_report_during_deletion.py`
