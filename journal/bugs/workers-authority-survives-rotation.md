# No rotation revokes the certificates of workers' predictors

Status: fixed.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A holder of `worker_token` gets a certificate for any host, valid until 2100. After `retire`, `worker_ca_certificate` still verified it, and one that was forged from a leaked secrets file too.
With it, a machine on the path could pose as a worker, and read or answer predictions.

## Cause

The authority derived only from `tombstone_key`, which cannot be replaced.

## Fix

Each token that the relays accept has its own authority, and `worker_ca_certificate` has all of them. A certificate is therefore valid exactly as long as the token that obtained it, be that a named or an admin token.
A worker enrolls again when its token file changes, and replaces its certificate and key in one rename.

| Option | Verdict |
|---|---|
| One authority from `internal_token` | A leaked `worker_token` would stay useful after its retirement. |
| One authority from `worker_token` | Revoking a named token would revoke nothing. |
| Short-lived certificates | The leaked file would still forge new ones, and workers would need a gateway to keep serving. |

A gateway of 0.8.0 lists only the old authority. So until the finalization, gateways issue from that one and list all, and a worker repeats its enrollment each second.
In one upgrade of a node of 0.8.0, workers of both releases were verified, and one had its new certificate 1.3 s after the finalization.

## Cost

A load balancer needs `worker_ca_certificate` again during the upgrade and each rotation. The SDK uses other predictors for the seconds until it has the new list. The list has two certificates by default, where it had one.

## Tests

- `tests/system/test_worker_secrets.py::test_retiring_a_token_revokes_its_certificates_and_the_worker_renews_its_own`
- `tests/services/test_worker_authorities.py`
