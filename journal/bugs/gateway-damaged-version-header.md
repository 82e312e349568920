# A flipped bit in the version header ends all gateways

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

With user ids of ten digits and one flipped bit in the metadata store, one `export --user-id` ended all three gateways, repeatedly.

## Cause

The gateway decoded the header for its epoch without verifying the checksum, and did not expect a decoding error.

## Fix

Gateways and predictors share one function that verifies the header. If it is damaged, the gateway takes the epoch from the leader. Failing the request was
rejected: only a new version replaces the header, and the refused erasures would have been what starts one.

## Cost

One more key in the read. While the header is damaged, each such read asks the leader for its voters.

## Tests

- `tests/services/test_damaged_id_check.py::test_damaged_version_header_is_replaced_by_the_leaders_version`
