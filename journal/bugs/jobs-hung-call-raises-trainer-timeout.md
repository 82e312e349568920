# One hung plug-in call delays every later replacement of a lost trainer

If an unpromoted plug-in once hangs with the GIL held, a later job of that ensemble whose trainer dies can wait twice as long as the hang
lasted, even after a promotion. Restart the leader after killing a hung trainer.

Status: fixed.

## Found by

The independent test of the fix for [a plug-in that holds the GIL](jobs-gil-blocks-other-ensembles.md).

## How it showed

On one node with three slots, a trainer hung for 23 s and was killed, and the ensemble was promoted. After the kill of another trainer
during a retrain, the erasure took 39 s to be `retrained`. Without that fix it took 3.4 s.

## Cause

`TrainerPool.record_blocked_time` keeps the longest report for the leader's term, whether or not the call ever returned. The report grows
without limit while other slots are free, since the hung trainer is then not restarted. Only the job's timeout, or a speculative attempt on
another node, ends the wait sooner.

## Fix

A report expires after 30 s. That covers the retry after a restart, and a call that returns is reported by its own trainer.

A crashing shard is retried after 30 s too, so its attempt can be lost after 3 s again. A valid plug-in that held the GIL for 10 s or 40 s
still finished on one slot. Keeping 5 s of an expired report was tried and rejected: a hung plug-in then held the only slot for a second
timeout, and a purge took 840 s instead of 360 s.

## Cost

While a call still hangs, and for 30 s afterwards, a lost trainer with a job of that ensemble is replaced later.

## Tests

- `tests/control/test_blocked_trainer_timeout.py`
