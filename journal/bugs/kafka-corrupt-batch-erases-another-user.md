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

It is on, and cannot be turned off. A batch that fails is fetched once more. If it fails again, each of its offsets gets a dead letter without content, which raises an alert, and the partition goes on.

Exiting was rejected: every restart would meet the batch again, and stop all later erasures and records. librdkafka does not tell where a corrupt batch ends, and its own skip lands at a wrong byte, so the reader seeks one offset further with each fetch.

## Cost

One checksum for each batch. Each message of a corrupt batch delays its partition by one fetch, so `fetch.wait.max.ms` is now 100: a batch of 60 took 11 s on the mock cluster. Damage to the bytes of a batch's header that the checksum omits can still end the process, without a commit.

## Tests

- `tests/consumer/test_pipeline.py::test_corrupt_batch_erases_nobody_and_is_dead_lettered`
