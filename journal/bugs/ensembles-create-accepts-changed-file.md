# `ensemble create` accepts a changed file for an existing name

After a key was removed from the file, the command exited with 0, and the ensemble kept the removed value.

Status: fixed.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes.

## How it showed

`next` was created with `logistic`. The same command without `[model]` succeeded, although that file means the promoted `subword`.

## Cause

Omitted keys came from the existing ensemble of that name, so that a request can be repeated after a promotion.

## Fix

They come from the promoted ensemble unless a promotion has followed the creation. After a promotion or a restore, the gateway
cannot tell a repeat from a changed file, and still takes the request for a repeat.

## Cost

One more call to the leader for an existing name.

## Tests

- `tests/system/test_ensemble_replies.py::test_creation_of_an_existing_name_takes_omitted_keys_from_the_promoted_ensemble`
