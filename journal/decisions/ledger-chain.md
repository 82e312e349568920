# The ledger as a hash chain, and what detects a rollback

## Problem

An erasure is written to the ledger before the commit that gives it its place. A leader that dies in between leaves an
entry that was never committed, and the next leader gives the same sequence to another entry. Trainers must never apply
the orphan (the audit would disagree with the served model), and a restore must not lose the committed one. The starting
design keeps the order of all entries in the metadata store, which grows by a million references a year.

## Decision

Each entry holds the digest of its parent, and the metadata store holds only the head. A reader walks back from a
committed head, so any single ledger node will do, and an orphan is never reached. The leader writes an entry only after
its parent has been committed, and repeats the same bytes after a failure. So among entries with one sequence, only the
one with the highest commit number can have been committed, and a restore needs nothing but the ledger to find the chain.

The price is that the ledger write and the commit cannot overlap. Overlapping them was rejected: a deposed leader could
then build a longer chain than the real one.

## Two holes found while writing the rules down

1. The first version marks the commit number in the ledger only when an erasure is enforced. A metadata store rolled back to
   after the last erasure would pass the check, reuse attempt ids, and point at objects that were swept since. Now a
   sweep view is released to the stores only after its commit is marked, about twice a second.
2. A predictor that was cut off at version 5 while an erasure was acknowledged by timeout would, after a rollback of the
   metadata store to version 5, find its registration and serve again. No leader is involved, so the leader's check does
   not help. Now a registration id dies with its lease, and only a leader registers a new one.

Finished erasures and old versions also go to the ledger nodes, not to the object store: they need a lookup by id and by
time, and the object store has neither an index nor a listing that may be trusted.
