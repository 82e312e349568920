# A shard that does not train blocks every purge, because only its first batch is examined

Status: fixed.

## Found by

The independent, model-run test of failing plug-ins.

## How it showed

A plug-in raised on a record of shard 0. A later request had records of shard 0 and of a user of shard 1, who was then erased. That erasure and all later ones stayed
`retrained`, with the text on the disks. During an import, which pauses training, the built-in model showed the same for minutes.

## Cause

A shard got a rewrite only if its first batch delayed a purge. But a batch whose users match no erasure follows the ledger's head, so an earlier batch can have a higher
`filtered_sequence` than a later one.

## Fix

`mark_urgent_batches` marks every batch before one that delays a purge.

## Cost

A shard whose training is late may get a rewrite for an earlier batch that delays no purge itself.

## Tests

`tests/control/erasure/test_batch_purge.py::test_failing_shard_compacts_a_batch_that_delays_a_purge_behind_one_that_does_not`
