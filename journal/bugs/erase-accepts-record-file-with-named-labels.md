# `erase --file` erases every user of a record file with named labels

A file with `labels.spam`, `labels` or a bare label name passed for a list of requests. So did `user_id,message_id`.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

`erase --file --yes` exited with 0, and erased 60 of 60 users.

## Cause

The check knew only the heading `label` and a fixed list of similar ones.

## Fix

`files/lists/record_columns.py` knows every heading of a label, and recognizes a bare label name by its values. `message_id` and its like count as `record_id`.
A table with only one kind of record column needs `--count`.

Asking the cluster for `label_names` was rejected: `erase_token` may not read them. The heading `Labels` counts only above JSON objects, because ticket systems export it.

## Cost

A list with a column `text` or `label`, or with a comment beside a column of yes and no, needs `--count`. A list with `message_id` must lose that column, unless it holds the ids of mails. A record file with unknown headings for both texts and labels is recognized only by its repeated users.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- Lists of requests with `Text,Verified` or a mail's `Message-ID` were refused despite `--count`. They now need only the count, as `text,scam` does, which looks alike.
- The fix missed `review,abuse`, and words as labels. A column such as `body` beside one of 2 to 5 words now needs `--count`. `comment` does not, because tickets have it beside a status.

## Tests

- `tests/cli/test_record_files_as_lists.py::test_file_of_records_is_refused_despite_a_count`
- `tests/cli/test_record_files_as_lists.py::test_table_with_some_record_columns_needs_a_count`
- `tests/cli/test_record_files_as_lists.py::test_texts_with_word_labels_need_a_count`
