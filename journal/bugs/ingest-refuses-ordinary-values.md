# Ingest refuses values that data frames and common tools write

An empty `record_id`, `pandas.NaT`, a Polars categorical and a lone surrogate after many emoji were refused. A `.bz2` file with an empty stream ended in a traceback.

Status: fixed.

## Found by

The independent tests of the connectors and of the clients.

## How it showed

Valid input got 400, in two cases with the false reason that the body was malformed. Nothing was lost.

## Cause

| Input | Cause |
|---|---|
| An empty `record_id` | Only the file reader knew that it means none. |
| `NaT` | It is a `datetime`, whose `isoformat()` is "NaT". |
| A categorical | Arrow cannot decode a dictionary of string views. |
| The surrogate | Valid pairs used up the limit of 65,536 replacements. |
| The empty stream | Arrow's decompressor fails on it, with an exception class that the reader did not catch. |

## Fix

The rule for an empty id has moved to the shared validation. The SDK sends `NaT`, `pandas.NA` and a NaN record id as null. The gateway takes the 16-byte
views by index, because a cast of the dictionary would expand unused values beyond the size limit. One match of the surrogate pattern now covers all
text up to the next lone surrogate. The standard library's decompressor reads bzip2. `bz2.open` was rejected, because it silently ends the file at a later
stream with a damaged header.

## Cost

None is known. A body with more than 65,536 lone surrogates can still be refused. The tests use stand-ins for the types of pandas and Polars;
the libraries themselves were tried once, against the decoders.

## Tests

tests/data/test_ordinary_values.py has one test for each input.
