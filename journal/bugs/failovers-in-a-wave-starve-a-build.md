# Repeated failovers during a wave keep a build from starting

Status: open.

## Found by

The independent, model-run check of recorded histories.

## How it showed

Three nodes got a list of 20 ids every second, which kept a wave running. With the leader killed every 10 s, a new ensemble's progress was still 0 after 60 s.
Without the kills it was 0.02 after 20 s, and 0.3 after 60 s.

Purges waited in both runs, since [a build may defer them by five minutes](../../docs/guides/ensembles.md#erasures). No run lasted that long.

## Cause

A build's jobs get their share of the slots once they have yielded to a wave for 15 s. `Flow.due_time` is in the leader's memory, so each new leader starts that time again.
The other classes that are due after 15 s or 300 s share that code, and were not tested.

## Failed attempts

With a due time of 1 s, the test passes. That was not kept, because most waves end within the 15 s, and would then share their slots and disks with the build.
A new leader cannot tell how long a class has waited unless that is stored, which changes the control state's format.

## Tests

- `tests/control/scheduling/test_build_across_failovers.py`, an expected failure beside its control.
