# An unpromoted ensemble takes every slot that can train the promoted one

Status: fixed.

## Found by

The independent, model-run test of slow models and deadlines.

## How it showed

Two ensembles needed two threads, which 2 of 16 slots had. In a wave, both slots trained the unpromoted ensemble, and the deadline dropped every promoted shard.
Without the 14 idle slots, no prediction failed.

## Cause

The fair queue computed the shares, and the slot that remains for retrains, from all slots. It also did not see the shards that wait for a suitable slot, so these preempted nothing.

## Fix

- The shares are of the slots that can train the promoted ensemble.
- The shards that wait for a suitable slot count as their class's backlog, leave in the order of their priorities, and preempt if they are retrains.
- A retrain runs beside reserved jobs whenever those hold all of these slots: if there is one, or after the other trainers have left. That used to need a cluster of one trainer.

A first version changed only the shares. A build then got one job in 17 s, because each pause between two waves ended its due state while retrains still waited.

## Cost

Beside a promoted GPU model, an ensemble that needs no GPU gets its share of the GPU slots' number during a wave, not of all slots. A single GPU slot may run two jobs at once.

## Tests

`tests/control/scheduling/test_slow_wave_faults.py`
