# On a slow link, a replaced node's trainers delay its readiness

On a link of 8 Mbit/s under ingest, a replaced node's gateway can stay unready for minutes, because its trainers fill the link ahead of repair. Nothing is lost. Pause the ingest.

Status: open.

## Found by

The independent test of replacing volumes in turn, with 15 records a second.

## How it showed

One node was ready after 91 s. The next had 9 of 31 MB after 150 s, and lacked 66 copies.

The independent, model-run test of scale also saw purges and repairs fall minutes behind after faults. Its cause is unknown, no fix was attempted, and it has no test of its own.

## Cause

The leader assigns jobs to a node whatever its store lacks. Their reads and the new checkpoints share the link with repair, and only the disk has a scheduler.

## Why it remains

Withholding jobs from such a node would also withhold them when every node has restarted, and delay erasures. The rule must exempt those, and needs the simulation.

## Tests

- `tests/control/scheduling/test_replaced_node.py`
