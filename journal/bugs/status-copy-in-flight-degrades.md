# A third copy that is still being written makes the health `degraded`

During a large import or a build, the health can be `degraded` with `copies_missing` while third copies are still being written. The objects have two copies meanwhile.

Status: open.

## Found by

Polling the status every 0.3 s during three imports and three builds.

## How it showed

One build of 7.5 million records on five nodes was `degraded` for 1 s. The imports were not. That the copies were in flight is inferred from the code.

## Cause

A write is confirmed by two copies. The third store counts its copy as missing from the first repair pass that sees the reference, and cannot tell one in flight from one that
the writer has dropped. A grace period would also hide the copies that `remove-node` and `--wait-healthy` must wait for, so a fix needs the writer's word that the copy is on its way.

## Tests

- `tests/services/store/test_copies_in_flight.py`
