# Behind nginx, the status page blames the gateway when there is no leader

Behind `deploy/nginx.conf`, the status page of a cluster without a leader said "No gateway".

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

With every controller frozen, the page said that the gateway does not answer, and `expunge status` that no gateway answered. A gateway's own page said "No leader".

## Cause

nginx repeats a 503 on three gateways, each of which waits for a leader: 5 s for the page, and 10 s for the command. Those time out after 9 s and 15 s.

## Fix

nginx passes a status request to the next gateway only within its first 4 s.

## Cost

A gateway that alone is cut off from the leader gives its 503 to the client, which asks again.

## Tests

- tests/deploy/test_nginx_long_polls.py::test_status_page_behind_nginx_reports_a_missing_leader
