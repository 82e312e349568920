# A connection that a firewall had dropped was never replaced

After a firewall dropped an idle connection to a reducer, a predictor kept using it, and gave 503 at many later
versions.

Status: fixed.

## Found by

The independent test of serving.

## How it showed

Behind a firewall with a timeout of 35 s, six versions in 72 s each gave 503s, and their erasures took 4.5 s instead of
0.1 to 0.5 s.

## Cause

A connection was replaced only after a call's timeout or a failed ping. Pings use another connection, and hedging
cancelled the call long before its timeout.

## Fix

Internal connections send TCP keepalive probes after 10 idle seconds (on Linux; elsewhere at the system's interval). A
cancelled call also retires a connection that has been silent for 3 s, which covers a firewall with a shorter timeout.
Closing idle connections was rejected, because the first erasure after a pause would repeat every TLS handshake.

## Cost

One probe for each idle connection every 10 s. A peer that is too overloaded to answer for 3 s gets a new connection
after a cancellation, as it already did after a timeout.

## Tests

- `tests/transport/test_rpc.py::test_idle_connection_sends_keepalive_probes`
- `tests/transport/test_rpc.py::test_cancelled_call_replaces_a_connection_only_after_a_long_silence`
