# An Arrow stream with dictionary deltas exhausted a gateway's memory

A valid Arrow body of 10 MB whose dictionary grew with each batch took over 3 GiB in the gateway.

Status: fixed.

## Found by

The second independent test of clients and connectors.

## How it showed

With 1,000 batches and `emit_dictionary_deltas=True`, a gateway reached its memory limit and answered 429 to every repeat.

## Cause

Arrow gives each batch after a delta its own copy of the whole dictionary. The gateway kept every batch, and counted only the values in use.

## Fix

The gateway reads the stream twice, to check it and to decode it, and keeps no batch in between. The copies still take quadratic time, so their
sum is limited to 8 GiB.

## Cost

The metadata of every Arrow body is parsed once more. A stream beyond the limit gets 413.

## Tests

- tests/data/test_arrow_bodies.py::test_dictionary_deltas_are_not_kept_once_for_each_batch
- tests/data/test_arrow_bodies.py::test_work_for_dictionary_deltas_is_limited
