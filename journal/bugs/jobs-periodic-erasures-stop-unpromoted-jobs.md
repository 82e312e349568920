# Periodic erasures stop a build, `retrained` and every purge

If erasures of several users recur faster than a slice of an unpromoted ensemble trains, its build stops, and no erasure is
retrained or purged. The health stays `healthy`.

Status: fixed.

## Found by

The independent check of the fixes of job scheduling.

## How it showed

With 3 slots, a slice of 7 s and one request for 8 users every 5 s, a build stayed at 2% for 180 s. With that ensemble built,
the first erasure stayed `acknowledged`.

## Cause

Each waiting retrain began a new wave, which takes every slot for 15 s. The wave ended within milliseconds, which reset the time
for which the preempted jobs had waited.

## Fix

The time of the first preemption is kept until the unpromoted ensembles have been idle for 15 s. From 15 s after it, a wave lets
running jobs finish in an eighth of the slots, rounded up, and also those that have announced their end.

A first attempt protected the jobs that had started first. The same shards then lost their jobs to every wave, so the shards with
the oldest result are protected instead.

On one slot, the promoted ensemble's rewrites starved the others too. One rewrite now goes first after a wait of 15 s.

## Cost

While an unpromoted ensemble stays busy, a later wave lacks those slots until their jobs end: one slot of up to eight.

## Tests

In `tests/control/test_unpromoted_ensembles.py`:

- `test_build_finishes_under_periodic_erasures`
- `test_purge_finishes_under_periodic_erasures`
- `test_wave_takes_every_slot_again_after_the_unpromoted_ensemble_was_idle`
