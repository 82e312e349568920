# A lowered first offset of a Kafka batch commits erasures unread

Status: fixed.

## Found by

The independent, model-run test of the late fixes to storage, inputs and plug-ins.

## How it showed

A proxy flipped one bit of a batch's first offset from 1 to 0, in one fetch. 8 of 40 erasures were never applied, and all offsets were committed without a dead letter (KF1). Release 0.8.0 has the bug too.

## Cause

The checksum omits that field. librdkafka drops the messages that now lie below its position, and delivers the others under lower offsets. [The earlier fix](kafka-corrupt-batch-erases-another-user.md) looked only for gaps,
and there is none. That check also paused for 10 s after a real gap, and a new group trusted its first offset.

## Fix

One rule replaces the check of gaps and the second fetch of a corrupt batch: an event counts only once two fetches have shown it, with the same offset and value. The reader records the hashes of a partition's
events up to its end, or 100,000 events or 64 MiB, and seeks back. After a difference, the differing fetch is the new record, and a third decides. A new group seeks to the beginning, and commits nothing before that.

Detecting the batch's tail, which the next fetch repeats, was rejected: the offset may be committed by then, and librdkafka does not tell where the batch began. TLS protects only the link, and is optional.

## Cost

Twice the traffic from the brokers, and more in a long backlog, where each seek discards the prefetched messages. Against the mock, the reader alone takes 80,000 small messages a second instead of 118,000,
and a single message arrives after 0.17 to 0.27 s instead of 0.06 s. A corrupt batch takes up to 17 seeks instead of 16, because the messages after it are fetched twice too.
Damage to that field in the broker's own copy is the same in every fetch, and still looks like compaction or an aborted transaction.

## Tests

- `tests/consumer/test_pipeline.py::test_damaged_first_offset_of_a_batch_skips_no_message`
