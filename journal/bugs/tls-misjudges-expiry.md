# An authority expires without a warning, and a new certificate warns at once

Status: open.

## Found by

The independent, model-run tests of guards and of membership.

## How it showed

When a root or an intermediate expired, every new connection failed, and the health was `healthy`. With `--valid-days 28`, `certificate_expiring` was on from the start.

## Cause

`load_identity` reads only the first certificate. Generated certificates start in 2000, which defeats the rule of a quarter of the lifetime.

## Proposed fix

Use the earliest end in the chain up to its root. Backdate a certificate with a lifetime by one day only.

No fix was attempted, for lack of time.

## Tests

- `tests/transport/test_certificate_checks.py::test_expiry_of_the_authority_counts_if_it_precedes_that_of_the_certificate`
- `tests/transport/test_certificate_checks.py::test_new_certificate_of_28_days_is_not_expiring`
