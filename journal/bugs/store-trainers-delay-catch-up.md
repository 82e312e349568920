# On a slow link, a replaced node's trainers delay its readiness

Status: fixed. [Its predictor and new writes still do](store-slow-link-starves-repair.md).

## Found by

The independent test of replacing volumes in turn, with 15 records a second and a link of 8 Mbit/s.

## How it showed

One node was ready after 91 s. The next had 9 of 31 MB after 150 s, and lacked 66 copies.

## Cause

The leader assigned jobs to a node whatever its store lacked, and their reads shared the link with repair. That was the smaller cause:
with idle trainers alone, the store had 5 of 21 MiB after 85 s and was not ready. [Repair also discarded its transfers](store-ingest-starves-repair-and-sweeps.md).

## Fix

A node whose store lacks 16 copies or more gets no job. It still gets them in a wave and while any retrain waits for a slot, so no erasure waits for this. It also does if half of the nodes lack copies,
if no other node has its device, or if its disk is full or an object is lost. The simulation passed 86 seeds with stores that reported missing copies in turn.

## Cost

Ingest, imports and builds lack that node's slots until it has caught up. That includes a node that was just added.

## Tests

`tests/control/scheduling/test_replaced_node.py`
