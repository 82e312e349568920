# After stale DNS, peers call the wrong node for good

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

Two nodes returned with each other's IP address, and DNS followed 20 s later. 90 s later `store_down` still named both. A review showed that one ledger could count as two
members in the same way.

## Cause

The handshake named no node, and a connection to the wrong one stayed open. Only the object store's requests had a name.

## Fix

A connection's second frame has the host that the client meant, and a process of a node with another host closes it before any call. The next call looks the name up again.
A supervisor refuses only the other members' hosts, because a seed may be an alias. Workers' connections are not checked.

## Rejected options

A name in each request would repeat the check in every protocol. A changed first frame would be refused by 0.8.0, which answers the second with an error that no client awaits.

## Cost

One small frame for each connection, and no round trip.

## Tests

- `tests/transport/test_rpc.py::test_connection_that_reaches_another_node_is_closed_before_any_call`
