# Small Arrow requests keep all new records out of the vote

One client that posts a small Arrow body every 0.5 s delays every client's new records by 300 s.

Status: fixed.

## Found by

The independent tests of the data path and of overload.

## How it showed

No new version appeared in 60 s, with idle trainers and the health `healthy`. With JSON, a record voted after 1.1 s.

## Cause

Training pauses during an import, and the gateway took every Arrow body for part of one.

## Fix

Only a body of at least 1 MiB, decoded, counts as bulk. A header set by `expunge import` was rejected, because imports through the
SDK or HTTP need the pause too.

## Cost

An import in smaller requests is trained while it runs, which repeats work. Larger bodies less than a second apart still pause
training for up to 300 s, which the reference now states.

## Tests

- `tests/services/test_gateway_bulk_ingests.py::test_arrow_body_is_bulk_only_if_large`
