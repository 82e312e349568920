# The consumer's lag omits messages behind an open transaction, or in a new partition

Status: fixed.

## Found by

The model-run comparison of 0.8.0 with the sources of its outside services.

## How it showed

By reading librdkafka's fetcher, and with a stub, because its mock cluster has no open transactions. Both gauges were 0 while messages waited behind one. A new partition was neither read nor measured for up to 300 s.

## Cause

The probe took the end of a partition for the absence of messages, but that event comes at the last stable offset. `topic.metadata.refresh.interval.ms` had its default.

## Fix

The probe compares the event's offset with the high watermark, and dates the hidden messages by when it first saw them. The metadata is refreshed every 30 s.

The consumer still cannot read past an open transaction, since it may be aborted.

## Cost

Ten times as many requests for metadata. The lag also counts the open transaction's own messages.

## Tests

`tests/consumer/test_lag.py`. No real broker has run.
