# Behind nginx, erasures hang on a frozen node, and one client's 503s fail the others

With the shipped nginx configuration, a third of the erasures hang while one node is frozen. If some requests get 503, most others get 502.

Status: fixed.

## Found by

The independent test of clients and connectors.

## How it showed

With one node stopped by SIGSTOP, 4 of 12 erasures had no reply, and their users stayed. With full disks, ingests got 503 and 66 of 67 erasures
got 502. One client with a version token that was too high made half of another's predictions fail.

## Cause

A kept-alive connection to a frozen gateway had only the read timeout of an hour. And nginx counts each status in `proxy_next_upstream` as a
failure of the server, so a request that every node refuses marked all of them as down. An earlier fix had changed the status of one such request.

## Fix

- Each server is listed again as a backup that is never marked as down. `max_fails=0` alone [was a regression](nginx-silent-node-not-avoided.md).
- Connections to gateways are not kept alive, so a frozen one fails its TLS handshake after 1 s. TCP keepalive would not do, because the kernel
  of a frozen process answers it.
- A gateway can also freeze with an erasure that it has read. After 10 s without a reply, nginx sends the erasure to the next one. A wave may
  rightly take longer, so after the last gateway nginx sends it again and waits for a whole deadline. One shorter timeout alone would give 504 in a slow wave.

## Cost

Each gateway request takes a TLS handshake, which was not measured.
An erasure that waits 30 s reaches the gateways four times. Another request that is open when its gateway freezes still waits for the hour.

## Tests

These fail with the old configuration:

- tests/deploy/test_nginx.py::test_refusals_of_one_client_do_not_fail_the_requests_of_others
- tests/deploy/test_nginx.py::test_requests_avoid_a_frozen_gateway_that_has_answered_before
- tests/deploy/test_nginx.py::test_erasure_without_a_reply_is_sent_again_and_still_gets_its_acknowledgment

The three original cases pass. In a first rerun of the one with full disks, a node had not started after 200 s. The machine was overloaded and
kernels had changed, so it was probably compiling them; its log was not kept.
