# Later erasures never arrive behind a slow batch or an unfinished search

The consumer read nothing until a whole batch was delivered.

Status: fixed.

## Found by

The independent, model-run tests of the connectors and of suspected bugs.

## How it showed

A batch of 10,000 requests took over 60 s, so the member was evicted, and read it again for ever. One search for damaged ids that could not finish stopped every partition.

## Cause

One loop read, delivered and stored offsets in turn.

## Fix

Each request's messages finish on their own, and each partition's offset passes the finished ones. The search follows the submission, and holds back only the offset. A member that waits for its submissions reads one message in a tenth of `max.poll.interval.ms`, which keeps it in the group. It stops polling while the cluster is unavailable to it, so the others still take over.

Pausing the partitions was rejected: librdkafka then drops what it has fetched ahead, and keeps the flag across a rebalance.

## Cost

`max.poll.interval.ms` is 45 s, so that the takeover still follows after 60 s with the default timeout. A restart repeats all messages behind an unfinished one.

## Tests

- `tests/consumer/test_pipeline.py::test_unfinished_search_holds_back_only_the_offset_of_its_partition`
- `tests/consumer/test_pipeline.py::test_member_stays_in_its_group_while_a_batch_is_slow`
- `tests/consumer/test_pipeline.py::test_member_that_the_cluster_does_not_answer_leaves_its_group`
- `tests/consumer/test_pipeline.py::test_offset_passes_only_finished_items`
