# On a slow link, an upload never ends

Three copies of one upload shared the link, and all timed out.

Status: fixed.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

At 6 Mbit/s, the consumer sent 72 MB in 100 s for a batch of 8 MB, and stored no record.

## Cause

The timeout and the hedge delay assumed 4 MiB/s.

## Fix

An upload restarts its timeout with each chunk that no attempt has sent before, and meanwhile gets no second duplicate. `TCP_NOTSENT_LOWAT` keeps the kernel from hiding the progress.

Counting every attempt's progress was rejected: each retry fills the buffers of a frozen gateway, so the call would never end. Without any duplicate, one slow gateway would delay the upload.

## Cost

A slow link still carries two copies. On loopback, a body of 64 MiB is sent at 1.0 to 2.4 GiB/s, against 0.6 before.

## Tests

- `tests/client/test_slow_uploads.py`
