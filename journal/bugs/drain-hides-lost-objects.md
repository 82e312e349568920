# A drain that never ends hides `objects_lost`, and the health advises deleting the only copy

Status: fixed.

## Found by

The independent, model-run test of [the bound on a drain's delay of a rebuild](drain-blocks-rebuild-and-purge.md).

## How it showed

One of four nodes was removed, and kept draining because of an immutable segment. Every copy of a promoted segment was then deleted, and of a segment of an unpromoted ensemble.
Even 500 s into the drain, the health lacked `objects_lost`. It said "Repair or delete ensemble next", although that ensemble had the only copy of the promoted segment's records.

## Cause

The health omitted `objects_lost` while any store drained. Only the rebuild had a bound on that wait. The advice did not depend on the reported losses.

## Fix

The health and the rebuild share one bound of 300 s, `Membership.has_recent_drain`. While a store reports a loss in the promoted ensemble, `ensemble_failing` says to keep the unpromoted one,
even within those 300 s, and the message about a missing base omits the deletion. [The command needed its own fix](ensemble-delete-ignores-promoted-loss.md).

## Cost

If a drain takes over 300 s, an object whose only copies are on draining nodes gives `objects_lost` until it is handed over. The message then says that a draining node may have it. A new leader restarts that time.

## Tests

- `tests/control/status/test_promoted_loss.py`
