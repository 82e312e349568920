# An authority expires without a warning, and a new certificate warns at once

Status: fixed.

## Found by

The independent, model-run tests of guards and of membership.

## How it showed

When a root or an intermediate expired, every new connection failed, and the health was `healthy`. With `--valid-days 28`, `certificate_expiring` was on from the start.

## Cause

`load_identity` read only the first certificate. Generated certificates start in 2000, which defeated the rule of a quarter of the lifetime.

## Fix

The health and the gauge use the certificate that ends first on the best path to a root, so a root that was renewed with the same key ends the warning.

The report proposed to backdate a generated certificate by one day only. A machine whose clock is further behind would then refuse its peers, and A3 promises that offsets do not matter.
So the start stays in 2000, and the time of issue goes into the extension `PrivateKeyUsagePeriod`, which no peer checks.

## Tests

- `tests/transport/test_certificate_checks.py`. Its two tests of the expiry were expected failures.

## Cost

`cryptography` 45 or later. A certificate that 0.8.0 generated still warns 30 days before its end.
