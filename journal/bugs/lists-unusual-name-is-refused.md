# `erase --file` refuses a request with an unusual name as a total

Among full names, a first or last request is refused as a total if its name has one word, is in lower case or is in a script without case. So is the only user name without a digit. Delete the row, and pass its id as an argument.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 1 for the last rows `500,ed fox` and `500,王伟`. 0.3.0 accepts the lists.

## Cause

`_find_column_form` requires several words, of which the last starts with an upper-case letter.

## Fix

An attempt accepted the row if its text was in a script that the headings and other rows lack, or if its id had the usual length, of at least five
digits. It [erased the numbers of footers](lists-footer-below-full-names-is-erased.md), and was undone.

Below full names, the request `Max,500` and the footer `Max,500` are the same bytes, and `500,ed fox` has the form of `500,to do`.
Below `4711,ann92` and `5120,bob_7`, the row `6033,max` is likewise either a request or a maximum.
Accepting them would erase user 500 for the footer, which cannot be undone, so the refusal stays.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erasure_lists.py::test_request_with_an_unusual_name_and_a_long_id_is_erased
- tests/cli/test_erasure_lists.py::test_last_request_with_an_unusual_name_is_erased
- tests/cli/test_list_regressions.py::test_last_request_whose_user_name_alone_has_no_digit_is_erased

## Fixed in 0.8.0

Such a list now needs `--count` or an answer at a terminal, and is then read as it is. With long ids, a name no longer matters.
[The grammar](../decisions/list-grammar.md) has the rule, and the cases that no program can decide.
