# An erasure started although part of its request was invalid

An invalid id after the first 100,000 stopped `erase` only after those were erased. `POST /v1/erasures?dry_run=true` ignored the parameter, and erased.

Status: fixed.

## Found by

The independent test of unsettled losses and wrong answers.

## How it showed

On an `integer` cluster, `2811 gdpr` in line 100,006 gave exit status 1 after 100,000 erasures. `?dry_run=true` and `?record_id=zz` got 200, and the
whole user was erased.

## Cause

Only the gateway knows the type of id, and it saw one chunk at a time. Only routes with query parameters read the query.

## Fix

Before the first chunk, `erase` previews, for each type that accepts that chunk, the first later id that the type refuses. The gateway's error
then comes first. Reading the type from `/v1/specification` was rejected, because the erase token may not. Previewing the whole list would scan
every shard before a wave.

The gateway refuses any query parameter that a route's contract lacks, for every method but GET, where caches and monitors add their own.

## Cost

A list of over 100,000 ids is normalized up to three more times, and may wait for the preview of an id. A client that sent an unused parameter gets 400.

## Tests

`tests/cli/test_erasure_lists.py::test_invalid_id_in_a_later_chunk_erases_nobody` and
`tests/system/test_erasure_scope.py::test_unknown_query_parameter_is_refused`.
