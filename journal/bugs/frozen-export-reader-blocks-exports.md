# A frozen reader of a very large export gives other exports 429

Status: open.

## Found by

It was admitted as a cost of [the bound on a gateway's memory](memory-has-no-bound.md).

## How it showed

While a client reads nothing of a reply above 512 MiB, or 1/16 of the node's memory, every other export of that kind at its gateway waits for 5 s and gets 429.
That ends after 60 s, when [the connection is closed](gateway-slow-clients.md). Other gateways answer meanwhile.

## Cause

A reply is built in memory, and its size is unknown before that. So no export starts while the unsent replies exceed their budget.

## Why it remains

| Option | Result |
|---|---|
| Leave the largest unsent reply out of the budget | Tried. The test below passes, but the bound is lost. Beside one frozen reader, eight further exports of 2 GiB raised the unsent replies of the limiter to 8 GiB, in place of 2 GiB. A node that runs out of memory is worse than a 429. |
| Close the frozen connection once another export waits | Not tried. A client may pause for 60 s, and its export would fail after 5 s. |
| Write the reply to a file | Not tried. A purge would have to find that copy of the records. |
| Stream the reply from the segments | Not tried. A frozen reader would hold its pin, and so delay purges. |

## Tests

`tests/services/test_concurrent_exports.py::test_frozen_reader_of_a_large_export_does_not_block_a_small_one`, which is expected to fail
