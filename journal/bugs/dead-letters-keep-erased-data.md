# A dead letter keeps its user's data after the erasure

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A dead letter has its message's key, value and headers, and no erasure reaches it.

## Cause

The manual promises that content, so that an operator can correct a message after its source has expired.

## Attempt

I changed `DeadLetterWriter` to write only the position and the reason. The test below then passed, and the three tests of that promise in `tests/consumer/test_consume_command.py` failed.
The change also erases nothing sooner while the source topic has the same bytes. Once that has expired, the letter is the only copy: of an invalid erasure, whose user can then never be erased, or of a record whose offset is committed.

## Why it remains

To keep the promise, a letter must be written whole, and removed at its user's erasure. No consumer can do that:

- An unparsable message, as in the test, names no user.
- Kafka deletes only a prefix of a partition, which would take other users' unmet erasures with it. Compaction deletes by key, and a letter has its message's key, or none.
- Encrypting the value under a key for each user needs that user too, and breaks every reader of the topic.

So the choice is between two promises, and the released one was kept. The topic's retention bounds the leak, as that of the source does.

## Tests

- `tests/consumer/test_dead_letter_content.py::test_dead_letter_holds_no_text_by_default`, which is expected to fail
