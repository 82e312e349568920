# A node accepts TLS files that it or its clients cannot use

Status: fixed.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

1. A key with a passphrase hung every process of the node until a restart.
2. After a renewal with another host's certificate, new connections failed, and the health was `healthy`.
3. With a P-521 or Ed25519 key, every handshake of the gRPC port failed, and the health was `healthy`.
4. While the files were invalid, a restarted process lacked the last valid certificate.

## Cause

Four places read the files, each with its own check. None passed a `password`, so OpenSSL prompted on standard input. The strictest checked only that the key matched,
and with another library than gRPC's. The supervisor passed on only the last valid secrets.

## Fix

`transport/tls_identity.py` reads the certificate, the key and the authorities once, as one value, for HTTP, RPC, gRPC and etcd. It accepts the value only after a handshake in memory
with the node's own `ca_file` and `host`, which is what each peer will do. So an expired or not yet valid certificate, and a `ca_file` without the node's authority, are refused too.
A refused value is tried again each second, so files can still arrive in any order. The supervisor passes the last valid content to each new process.

Rejected: letting the supervisor copy valid files into the data directory. That puts the key on a second disk. `ssl` loads keys only from paths, so they go through a memory file.

The first version broke every worker without predictors, which had empty files for its certificate and key. Such a worker now makes a certificate that nobody uses.

## Tests

- `tests/transport/test_certificate_checks.py` and `tests/services/test_unusable_certificates.py`. The cases of the passphrase, the host and gRPC's key were expected failures.
- `tests/deploy/test_certificate_renewal.py` installed an expired certificate to get `certificate_expired`. It now requires the refusal and a restart with the last valid files, and then lets a certificate expire.

## Cost

A node no longer starts with files that its peers would refuse. A new `ca_file` waits while the certificate or the key is invalid.
