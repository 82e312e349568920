# A wave after corrections deadlocks the trainers

On Python 3.11, a wave in small shards with corrected records deadlocks every trainer that reads over the network. At the deadline
no shard votes, and predictions get 503.

Status: fixed.

## Found by

The independent tests of the data path, of models and ensembles, and of recorded histories.

## How it showed

Five nodes, 128 shards, 1,000 corrections and 150 erasures: all trainers stopped but kept polling, and the cluster was `healthy` until
the deadline emptied the vote. Three nodes never showed it, because all their reads are local.

## Cause

A lock-order inversion. A pipelined job releases the trainer's compute lock while it waits for a remote read. Two of its reads ran inside a
`functools.cached_property`, which before Python 3.12 holds one lock for all instances. The next job took the compute lock and waited for
the property's lock, and the first then waited for the compute lock.

## Fix

`RecordFilter` and `ShardReader` keep the two values in plain attributes. Each instance belongs to one job, so no lock is needed. Reading both
in the constructors was rejected: a job without corrections would read objects that it does not need.

The only other cached properties that a job uses are the indexes of a tombstone run and a cipher. Neither reads an object or releases the
compute lock.

## Cost

None.

## Tests

tests/services/test_trainer.py::test_pipelined_job_finishes_while_another_waits_for_the_reads_of_a_correction has one case for each read.
Without the fix both hang, with the stacks of the real deadlock.
