# Behind nginx, an ingest can get 502 while a node is down and no controller leads

With one node down and no leader, an ingest through nginx can get nginx's own 502 page in place of a gateway's 503. Repeat it.

Status: fixed.

## Found by

The independent test of the fix for [an isolated gateway](nginx-ingest-fails-on-isolated-gateway.md).

## How it showed

Of 31 refused ingests, 11 got 502. With the `nginx.conf` of 0.6.0, all 12 got 503.

## Cause

nginx now repeats the 503, and returns the result of its third try, which can go to the dead gateway.

## Fix

If the last try gets no reply, nginx sends the ingest once more, and then returns the first reply of any gateway.

## Cost

Such a refusal comes 4 s later. An ingest that no gateway answers gets six tries in place of three.

## Tests

- `tests/deploy/test_nginx_ingest_refusals.py::test_ingest_gets_503_without_a_leader_if_the_last_gateway_is_down`
