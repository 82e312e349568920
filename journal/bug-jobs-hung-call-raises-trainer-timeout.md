# One hung plug-in call delays every later replacement of a lost trainer

If an unpromoted plug-in once hangs with the GIL held, a later job of that ensemble whose trainer dies can wait twice as long as the hang
lasted, even after a promotion. Restart the leader after killing a hung trainer.

Status: fixed.

## Found by

The independent test of the fix for [a plug-in that holds the GIL](bug-jobs-gil-blocks-other-ensembles.md).

## How it showed

On one node with three slots, a trainer hung for 23 s and was killed, and the ensemble was promoted. After the kill of another trainer
during a retrain, the erasure took 39 s to be `retrained`. Without that fix it took 3.4 s.

## Cause

`TrainerPool.record_blocked_time` keeps the longest report for the leader's term, whether or not the call ever returned. The report grows
without limit while other slots are free, since the hung trainer is then not restarted. Only the job's timeout, or a speculative attempt on
another node, ends the wait sooner.

## Fix

A report expires after 30 s. That covers the retry after a restart, and a call that returns is reported by its own trainer.

## Cost

While a call still hangs, and for 30 s afterwards, a lost trainer with a job of that ensemble is replaced later.

## Tests

- `tests/control/test_blocked_trainer_timeout.py`
