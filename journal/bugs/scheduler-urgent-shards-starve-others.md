# Erasures that keep arriving for a few shards starve every other shard

Status: fixed.

## Found by

The independent, model-run test of slow models and deadlines.

## How it showed

A few shards kept getting both lists and individual erasures. Above the capacity, another shard was dropped at its deadline and never returned. With a second ensemble,
no erasure of another shard was retrained or purged, although most slots were idle.

## Cause

A shard that was out of the vote, in a wave, and had an individual erasure went before every other, without a limit. An unpromoted shard is out of the vote after every erasure.

## Fix

Such a shard is queued at its `trained_sequence`, so it overtakes only the erasures that have arrived since its last job. Each waiting erasure is overtaken a bounded number of times.

## Cost

A second individual erasure of a shard in one wave waits for that wave's older shards.

## Tests

`tests/control/scheduling/test_stalled_erasures.py::test_shards_with_lists_and_individual_erasures_do_not_starve_a_dropped_shard`
