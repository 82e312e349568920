# Erasures that the topic has deleted are skipped in silence

After a backlog beyond the topic's retention, the consumer went on at the oldest remaining message.

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

4 of 12 erasures were never applied, and the lag was 0 messages.

## Cause

`auto.offset.reset` moved the position, and only librdkafka logged it.

## Fix

The reader follows each partition's position from its committed offset, through messages and ends of the partition. A gap below the start of the log gets a dead letter, a count and an alert. The deleted content cannot be recovered from Kafka.

The end of a partition is committed too. So an empty partition has an offset to compare with, and a transaction's marker that expires is no gap.

## Cost

One request for the committed offset of each assigned partition. A group without any commit cannot know what was deleted before its start, and compaction is indistinguishable from an aborted transaction.

## Tests

- `tests/consumer/test_pipeline.py::test_messages_that_the_brokers_delete_unread_are_reported`
