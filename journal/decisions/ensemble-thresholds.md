# Thresholds belong to an ensemble and a label

All ensembles shared `[serving] threshold`. No model is calibrated, so a promotion changed the flag rate, and the only remedy was a restart of the leader with another value, which a rollback did not undo.

| Where a threshold could live | Result |
|---|---|
| In the training specification | It would be promoted with the ensemble, but it is chosen after `evaluate`, and each change would need a build. |
| In the nodes' configuration, by ensemble name | A change needs restarts, and a name may be reused by another model. |
| **In the catalog, beside the specification** | Chosen. A change is one version, so one version still gives one label. Promotions, backups and restores carry it without new code. |

A request changes only the names that it has. The gateway merges them under the revision that the client saw, and the leader accepts a repeat that changes nothing. So a lost reply is safe,
and a late request cannot undo a newer one. A new ensemble inherits no threshold, because its scores mean something else.

## The score histogram

One kernel call for each batch applies the thresholds, finds NaN and counts the buckets, in place of two passes in Python. For one label, with the encoding of the replies, a batch of 1 took
2.2 µs before and takes 3.7, a batch of 16 took 0.99 µs an input and takes 1.08, and a batch of 256 is unchanged at 1.15. The counters hold their own names, since any of a node's processes may answer a scrape.

## `expunge score`

Its first version numbered the output rows from 1. The CSV reader skips blank rows, such as an empty text in a file of one column, so a join by that number was shifted. The output now has the input's line.
