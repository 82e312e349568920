# Behind nginx, a long request whose second gateway freezes too waits for an hour

Status: open.

## Found by

The entry of [the fix for one freeze](nginx-frozen-gateway-holds-long-requests.md), which named this case.

## How it showed

With a stub for the gateways that holds two requests, nginx sends no third.

## Cause

The second try has a timeout of an hour, because an audit may be silent for a whole retrain. nginx cannot tell that from a frozen gateway.

## Why it remains

More tries with short timeouts would start each slow audit several times, and the last could still freeze. A fix needs a gateway that sends bytes while it works, or audits that are polled. Neither was built.

## Tests

`tests/deploy/test_nginx_chunked_bodies.py::test_request_whose_second_gateway_freezes_too_reaches_a_third`, which is expected to fail
