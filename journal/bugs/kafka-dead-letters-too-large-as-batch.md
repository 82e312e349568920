# Dead letters that are too large as a batch end the consumer

A topic's size limit applies to a batch, and the consumer took it for that of each letter.

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

With a limit of 30 kB and 5,000 small invalid records, every start exited with 1. With 100 kB, 3,497 letters lost their content.

## Cause

Refused letters were sent again without content, again as one batch.

## Fix

Refused letters are halved until they fit. Only a letter that is refused alone loses its content.

## Cost

More requests, only after a refusal.

## Tests

- `tests/consumer/test_consume_command.py::test_letters_that_are_too_large_only_as_a_batch_keep_their_content`
