# A Kafka message for one record erases the whole user

`{"user_id": "u0", "records": [{"record_id": "m0"}]}` erased all of `u0`.

Status: fixed.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

Four such forms each erased a whole user. Three were dead-lettered afterwards, and one was not.

## Cause

The single fields were merged into the lists.

## Fix

A message that mixes the two forms is invalid before any request. So is one whose `user_ids` stand beside a record without a user, and a `user_id` with only an empty or null `records`.

## Cost

A producer that sends an empty or null `records` with each `user_id` must omit the field.

## Tests

- `tests/consumer/test_delivery.py::test_malformed_erasure_message_erases_nothing`
