# A node accepts TLS files that it or its clients cannot use

Status: open.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

1. A key with a passphrase hung every process of the node until a restart.
2. After a renewal with another host's certificate, new connections failed, and the health was `healthy`.
3. With a P-521 or Ed25519 key, every handshake of the gRPC port failed, and the health was `healthy`.
4. While the files were invalid, a restarted process lacked the last valid certificate.

## Cause

`load_identity` passes no `password`, so OpenSSL prompts on standard input. It checks only that the key matches, and with another library than gRPC's. The supervisor passes on only the last valid secrets.

## Proposed fix

Pass a `password` callback that raises. Before using new files, do a handshake in memory against `ca_file` and the node's host, and refuse those key types if gRPC is on. Pass on the last valid TLS files.

No fix was attempted, for lack of time. The fourth has no test.

## Tests

- `tests/transport/test_certificate_checks.py::test_encrypted_key_is_refused_without_a_prompt`
- `tests/services/test_unusable_certificates.py::test_new_connections_succeed_after_an_unusable_renewal`
