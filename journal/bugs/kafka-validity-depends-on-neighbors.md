# A Kafka message's validity depends on its neighbors

The check for rounded ids compared the ids of unrelated messages.

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

A list of rounded ids beside one exact id was committed without a dead letter. Three valid ids that end in zeros were all dead-lettered.

## Cause

Messages share a request, and the gateway compares the ids of a request. Records had the same fault.

## Fix

A list with an id that may be rounded has a request of its own. A message of one item that a shared request calls rounded is sent again alone. Changing the gateway was rejected: the comparison protects the lists of other callers.

## Cost

A topic in which every id looks rounded takes one request for each message. Rounded ids that arrive one in each message are accepted, as they are in single requests.

The independent test of this fix found that a list of ids rounded to doubles, which need not end in zeros, was still valid beside an exact id. Any list with a run of 16 digits now has a request of its own.

## Tests

- `tests/consumer/test_delivery.py::test_result_of_an_erasure_does_not_depend_on_its_neighbors`
- `tests/consumer/test_delivery.py::test_exact_neighbor_does_not_make_a_rounded_list_valid`
- `tests/consumer/test_delivery.py::test_ids_that_look_rounded_only_together_are_erased`
- `tests/consumer/test_delivery.py::test_records_that_look_rounded_only_together_are_stored`
