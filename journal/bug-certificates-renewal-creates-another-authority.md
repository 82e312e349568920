# `init-certificates` creates a second authority if `ca.secret` is absent

If `ca.secret` has been moved out of the output directory, `init-certificates` after a change of a node's host overwrites that node's files with
those of a new authority, and exits with 0. The other nodes do not trust them. Put `ca.secret` back before the command.

Status: open.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

The command printed "Wrote 1 new certificates", and `a/ca.pem` then differed from `b/ca.pem` and `c/ca.pem`. Its message "No machine needs
ca.secret" suggests storing that file elsewhere.

## Cause

`write_certificates` creates a missing `ca.secret` without checking for certificates of an earlier authority.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cluster/test_missing_authority_secret.py::test_renewal_without_the_secret_leaves_one_authority
