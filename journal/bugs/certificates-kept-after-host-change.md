# `init-certificates` keeps a certificate after its node's host has changed

After a node's `host` was edited, `init-certificates` reported success and kept the certificate of the old host, which peers then refused.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

A second run with another host wrote no certificate.

## Cause

The command looked only for the node's `key.pem`.

## Fix

A certificate that does not name its node's host is renewed.

## Cost

A `certificate.pem` that cannot be read beside its key is now an error that names the directory.

## Tests

- `tests/cluster/test_certificate_renewal.py::test_certificate_is_renewed_after_a_change_of_host`
