# `--encoding` garbles the ids of a UTF-8 file

In a directory with both encodings, the flag that the error advises stored `josé@` as `josã©@`.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

A record stayed after its user's erasure was `purged`. In a list, the byte order mark joined the first id.

## Cause

Only the mark of UTF-16 overrode the flag, and nearly any bytes are valid cp1252.

## Fix

The mark of UTF-8 overrides it too. A file that is valid UTF-8, and not only ASCII, is refused under another encoding. Standard input uses the same code.

Reading such a file as UTF-8 was rejected, because a short file can be valid in both. A file that mixes both encodings is not detected.

## Cost

Under the flag, a file is also decoded as UTF-8, up to its first invalid byte. Ids that are already stored garbled are not found.

## Tests

- `tests/files/readers/test_damaged_id_columns.py::test_legacy_encoding_does_not_apply_to_utf8`
- `tests/cli/test_record_files_as_lists.py::test_legacy_encoding_does_not_apply_to_utf8`
