# Slow large uploads refuse each other on every retry

Two uploads that each took over 10 s and together exceeded the ingest budget were read completely, and then got 429.

Status: fixed.

## Found by

The independent test of the fixes to gateways, the SDK and predictors. No release had this bug.

## How it showed

Two SDK clients each sent 140 MiB at 100 Mbit/s. Nothing was stored after 70 s and 984 MiB.

## Cause

The fix in bug-gateway-slow-clients.md ends an upload's reservation after 10 s. The other upload then took it for 10 s, but the complete
body waited only 5 s. Its retry did the same to the other upload.

## Fix

A complete upload waits for 20 s: 5 s for the preceding waiters, 10 s for their reservations, and the usual 5 s. The same applies when it
reserves its decoded size. The original case stores both bodies, with 292 MiB sent. Admitting a complete body without a reservation was
rejected, because decoding takes four times its size.

## Cost

Under overload, a complete body stays in memory for up to 15 s longer at each reservation before its 429.

## Tests

- tests/services/test_gateway_slow_clients.py::test_complete_body_waits_until_the_reservation_of_a_later_upload_expires
