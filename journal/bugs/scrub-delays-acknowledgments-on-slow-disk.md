# The scrub's direct reads delay acknowledgments on a very slow disk

Status: fixed.

## Found by

The independent, model-run test of the storage fixes. It was a regression of the direct reads in the scrubs, and never released.

## How it showed

On devices with one queue and 4 MB/s, the slowest acknowledgment took 2 to 4.8 s, against 0.3 s in 0.8.0. At 20 MB/s it took 0.4 s.

## Cause

A copy of up to 4 MiB was read in one request, and the syncs of etcd and the ledger queued behind it.

## Fix

A direct read starts with 128 KiB, and doubles its step only after one that took less than 20 ms. That alone left 2.2 s, so the scrub also pauses for three times the duration of a read, up to 3 s.
Fixed steps of 128 KiB were tried first. On saturated CPUs they read 49 MB/s instead of 1,500, because the thread waited for a CPU after each.

## Cost

On such a disk the slowest acknowledgment still took 1.35 s, against 0.14 s in 0.8.0 (one run of 45 s each). A pass takes longer on a busy disk.

## Tests

- `tests/services/store/test_scrubber.py::test_direct_read_grows_its_steps_only_on_a_fast_device`
