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

`benchmarks/consumer_rate.py --model logistic --nodes 1 --shards 8 --slots-per-node 1`, for 12 to 15 s on 3 CPUs of a busy machine:

| Records; erasures a second | Delay of an erasure at p99: 0.8.0; now | Consumer's cores: 0.8.0; now |
|---|---|---|
| 10,000; 1,000 | 0.73 s; 0.55 s | 0.14; 0.24 |
| 1,000; 300 with references, in three runs | 0.86 to 0.98 s; 0.47, 0.54 and 2.99 s | 0.17 to 0.18; 0.21 to 0.23 |
| 1,000; 1,500 with references | 5.3 s; 2.9 s | 0.48; 0.57 |

The run with 2.99 s is unexplained. In the first row, smaller batches made 122 erasures of the cluster in place of 45. `faults/consumer_kills.py --seconds 120` had no violation in 28 faults.

## Tests

- `tests/consumer/test_pipeline.py::test_unfinished_search_holds_back_only_the_offset_of_its_partition`
- `tests/consumer/test_pipeline.py::test_member_stays_in_its_group_while_a_batch_is_slow`
- `tests/consumer/test_pipeline.py::test_member_that_the_cluster_does_not_answer_leaves_its_group`
- `tests/consumer/test_pipeline.py::test_offset_passes_only_finished_items`
