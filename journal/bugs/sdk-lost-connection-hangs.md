# `erase --file` hangs after a gateway's machine resets

If a gateway's machine lost a connection without closing it, and then refused new ones, a preview, import, export or backup waited for ever.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

A TCP proxy took the preview of `erase --file`, left that connection silent, and refused new ones. After 90 s the command still ran and had
erased nothing, although two gateways were reachable.

## Cause

A long-running call has no timeout, and relies on liveness probes. Only a silent probe counted as a failure, because a draining gateway
refuses probes and still answers. A refusal was therefore tolerated without a limit. A gateway that had restarted would also answer the
probes of a request that it had lost.

## Fix

- The attempt ends after 10 s without an answered probe, whatever the reason. A gateway answers or aborts its requests within 2.5 s of
  closing its port.
- Every connection of the SDK has TCP keepalive, so a restarted machine resets a lost connection after 5 s.

A read timeout was rejected, since an audit may be silent for 30 minutes. So was a process id in the probe's reply, since a load balancer
sends probes to other gateways.

## Cost

The SDK needs aiohttp 3.12, for `socket_factory`. An idle connection carries one probe every 5 s.

## Tests

- tests/client/test_silent_servers.py::test_long_running_call_leaves_a_silent_connection_whose_gateway_refuses_probes
- tests/client/test_silent_servers.py::test_connection_of_a_pending_call_has_tcp_keepalive

Both failed without the fix. The second checks only the socket's options: no machine was restarted. In the original script, the command now
ends after 14 s with its erasure.
