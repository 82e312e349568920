# At the limit of unpurged erasures, a repeat of a purged list gets 429

Status: open.

## Found by

The reproduction of [the same refusal for an unpurged list](leader-refuses-repeat-of-unpurged-list.md).

## How it showed

A list was purged. Later ones then named 2 million shards while a bucket refused deletions, and a repeat of the first got 429. Nothing is lost, and `GET /v1/erasures/ID` has no such limit.

## Cause

A purged erasure has left the leader, so only a lookup in the ledger tells it from a new one. The limit is checked before that lookup.

## Why it is open

Two fixes were considered, and neither was written:

- A refusal after the lookup. Queued ids announce fences and hold back retrains, so repeated refused lists would delay the jobs that end the overload.
- A lookup by the gateway after each 429. It adds calls to the leader and the ledger while they are overloaded.

## Tests

- `tests/control/leader/test_history_size.py::test_repeat_of_a_purged_list_is_accepted_at_the_limit`, an expected failure.
