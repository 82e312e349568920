# A long request keeps the logits of a run that read a replaced file

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of the fix for [slow requests](serving-slow-request-fails-under-erasures.md).

## How it showed

A plug-in read its declared file in each call. The file was replaced for 40 ms during a long request, and 4 of 10 replies had wrong scores with status 200.

## Cause

The change monitor repeats a call during which a file changed. The first run had already stored its logits, so the repeat called no voter.

## Fix

The cache is replaced only after the monitor has accepted a run.

## Cost

A repeated call computes the logits of its uncached voters again.

## Tests

- `tests/services/test_logit_cache.py`
