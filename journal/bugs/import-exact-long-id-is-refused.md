# An exact long JSON number is refused if its file has no other

A directory with one file a day was refused as rounded, although the same rows in one file passed. The id `1515402039390240768` is a multiple of 256, and so a double.

Status: fixed.

## Found by

A test with the ordinary exports of databases.

## Cause

Only the numbers of the same block could show that their writer keeps all digits.

## Fix

A block that cannot decide reads the other blocks and files of the command, until one such number appears.

## Cost

A rounded input is read once more before it is refused. A file from a writer that rounds passes beside one from an exact writer, as their rows would in one file.

## Tests

- `tests/files/readers/test_whole_input_checks.py`
