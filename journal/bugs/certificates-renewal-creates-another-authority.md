# `init-certificates` creates a second authority if `ca.secret` is absent

If `ca.secret` was absent, `init-certificates` silently created a second authority, and gave a new or moved node a certificate that no peer trusted.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

The command printed "Wrote 1 new certificates", and `a/ca.pem` then differed from `b/ca.pem` and `c/ca.pem`. Its message "No machine needs
ca.secret" suggests storing that file elsewhere.

## Cause

`write_certificates` creates a missing `ca.secret` without checking for certificates of an earlier authority.

## Fix

The command refuses to create an authority in a directory that holds certificates.

## Cost

Without the secret, every certificate must be replaced at once, which was already the case.

## Tests

- tests/cluster/test_missing_authority_secret.py::test_renewal_without_the_secret_leaves_one_authority
