# Named labels: how they are stored, and what old records mean

## The problem

A record had one binary `label`, and its hash gave that label one bit. Spam, scams and harassment needed three clusters, each with its own ledger.
An existing cluster had to gain labels through `ensemble create`, without changing a stored hash, segment or weight.

Three facts constrain the design. Each ensemble has its own copy of the records. Any ensemble may be the source of another's copy, in a build or a restore.
And the record hash is both a record's identity and its sort key, so it decides the weights.

## Storage

| Option | Why not, or why |
|---|---|
| Each ensemble stores the labels that it declares, as a bit mask | A copy from an ensemble with fewer names loses labels. Promoting the old ensemble and building again would erase every new label without a message. |
| A registry of names in the catalog, and a bit for each | Two bytes a record, but a segment then means nothing without the catalog. A restore with an older catalog, or two histories that each appended a name, would misread bits. |
| One binary column with labels, weight and features | The fewest edits, but a weight makes every value distinct, so eight names cost 80 bytes a record, and each must be parsed in each job. |
| **Three optional columns, with `labels` as canonical JSON text** | Chosen. A record describes itself in any ensemble, backup and export. A column has few distinct values, so a segment stores a dictionary and a few bits a row, and a job parses each distinct value once. |

A table has an optional column only if its source had it. So single-label batches and segments keep their bytes, which `tests/data/test_golden_records.py` checks
with digests that were recorded first. That test caught one mistake at once: a field appended to the segment header was encoded even at its default,
because the header is an array. The extra columns are now listed among the blocks.

## The hash

The first word of the hash decides the order. It covers what the ensemble reads: for a single-label ensemble exactly the old input, and otherwise its own labels,
the weight and the features. The second word also covers the other stored fields, so two records that differ only there stay two records, and both are exported.

The alternative, one hash of all fields, is simpler. But then a client that starts to send `labels` beside `label` would reorder the records of the served ensemble,
and an ensemble's weights would depend on the names of other ensembles, so that no fresh cluster with its settings could reproduce them.

## What `label` means

| Option | Result |
|---|---|
| `label` is the first of `label_names` | A guess. With `["scam", "spam"]`, every old spam verdict would train the scam output. |
| `label` is an output named "label" | No guess, but the output cannot be renamed, and new records with `spam` would not continue it. |
| Refuse to create the ensemble until the user decides | A cluster whose old label matches no new name could not proceed. |
| **`default_label_name`** | Chosen. Without it, `label` is unknown for every name, and is kept. A value in `labels` wins over it. |

A record without a known label for an ensemble is stored, counted, erased and exported like any other, and is left out of that ensemble's training.

## What is accepted

A gateway accepts a name, `weight` or `features` if some ensemble of the catalog reads it. It refuses only after it has fetched the current catalog, so a request
that follows `ensemble create` is never refused by a gateway that has yet to hear of it. A record with only `label` is refused once no ensemble reads that field,
because it would otherwise be acknowledged and never learned.

## Replies

A reply with `outputs` keeps `scores` and `labels`, as those of `default_label_name`, so that a promotion breaks no client. Without that key they are empty: the first name's values would be a guess.
For the same reason the Open Inference Protocol gets new tensors such as `spam.score`, and `score` never changes its shape. Every ensemble accepts `features` beside
texts while any ensemble declares them, so a rollback breaks no client either.

## Files

A column that has a declared name is read without a flag, as public data sets are laid out that way. At first such a column was ignored beside a column `labels`, so
a column that a user added to an export was lost with only a note. That file is now refused.

## What single labels pay

Alternating the commits before and after the record layer, three times each, in CPU time: a JSON ingest of 5,000 records took 37 to 43 ms before and 26 to 40 after. A job after a wave took
146 to 163 ms before and 162 to 175 after, but a second series, which separated the kernel, gave 58 to 65 ms outside it before and 60 to 76 after. The job makes 3% more Python calls. The machine was too busy to resolve less than a tenth.

A column of `labels` costs one parse in Python for each distinct value. Dozens of dense, independent labels would make most values distinct, and ingest slow. That was not measured.
