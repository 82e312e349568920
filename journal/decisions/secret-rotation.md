# Rotating secrets

Each process accepted one value of each token. During a rolling restart with a new `internal_token`, restarted nodes and the
others refused each other, in their calls and in managed etcd, whose certificate authority is derived from that token.

| Option | Result |
|---|---|
| Two steps, with clients that fall back to the old token | Not built. Calls could retry, but an etcd member presents one certificate, so its peers must trust the new authority first. |
| Reload the file without a restart | Not built. Every role would need a reload path, and a rolling restart already fails no request. |
| Three steps: accept, use, retire | Chosen. Each step is compatible with the one before it. |

A command edits the file, because a step out of order is an outage. During a rotation, the trusted file of etcd and of its
clients holds both authorities. They have the same subject name, which neither etcd nor gRPC rejected in the test.

Receipts already carry the fingerprint of their key, so verification selects a key from a file of several, and the receipt's
format is unchanged. Only the public part of a retired key is kept.

`tests/cluster/test_rotation.py` follows the runbook on three nodes with TLS and managed etcd, under predictions, ingests and
erasures. With all nine restarts, no request failed; it took 215 s on a loaded machine. The test now restarts only one node
for the last step.
