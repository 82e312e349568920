# `erase --file` missed a user whose id was joined to a lower-case heading

After `cat` of two lists without a final line break, `erase --file` erased `bob@x.comemail` as one id, so `bob@x.com` kept all records.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The command exited with 0, and reported one id without a match. Under the heading `Email`, the list was refused.

## Cause

`_check_no_joined_heading` required a digit before a lower-case heading, because such a heading can end a user name.

## Fix

Without that digit, the line is refused if the text before the heading is a known user and the whole line is not. If neither is known,
the line [has two valid readings](lists-line-has-the-form-of-another-kind.md).

## Cost

Under `id`, an unknown user `david` must be given as an argument if `dav` is a user.

## Tests

- tests/cli/test_list_regressions.py::test_stored_id_with_a_joined_lower_case_heading_is_refused
- tests/cli/test_list_regressions.py::test_user_name_that_ends_like_a_lower_case_heading_is_erased
