# One flipped bit in a Kafka batch erases another user

The consumer did not verify the checksums of record batches.

Status: fixed.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

A batch for `u1234` with one flipped bit erased `u1235`. The offset was committed, without a dead letter.

## Cause

librdkafka's `check.crcs` is off by default.

## Fix

It is on, and cannot be turned off. A batch that fails is fetched once more. If it fails again, its range gets a dead letter without content, which raises an alert, and the partition goes on.

Exiting was rejected: every restart would meet the batch again, and stop all later erasures and records. librdkafka does not tell where a corrupt batch ends, and its own skip lands at a wrong byte, so the reader finds the end by a binary search of fetches.

The independent test of this fix broke its first version twice:

- That passed one offset with each fetch, 10 a second, so a batch of 10,000 would have held later erasures past their deadline. The search takes 16 fetches.
- A flipped bit in a batch's first offset, which the checksum omits, made librdkafka skip 16 of 40 erasures, and all were committed. A gap now counts only once a second fetch has shown it. Checking every gap was rejected: each
  transaction leaves one, and a fetch takes 0.1 s. So after a real gap the check pauses for 10 s. In that pause, or if the broker's own copy is damaged, nothing tells such a gap from an aborted transaction.
  [A later fix](kafka-lowered-offset-skips-erasures.md) has replaced that check.

## Cost

One checksum for each batch. Each step of the search waits for the fetch in progress, so `fetch.wait.max.ms` is now 100. Damage to the other bytes of a batch's header that the checksum omits can still end the process, without a commit.

## Tests

- `tests/consumer/test_pipeline.py::test_corrupt_batch_erases_nobody_and_is_dead_lettered`
- `test_corrupt_batch_of_any_size_takes_few_fetches` and `test_flipped_bit_in_the_offset_of_a_batch_skips_no_message` beside it
