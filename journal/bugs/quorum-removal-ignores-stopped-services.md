# `quorum remove` could remove the majority of etcd or of the grantors

With one machine of five lost and etcd or the grantor stopped on another, the removal of a healthy member was accepted.
Erasures then failed, and without the grantors so did predictions.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

Two of two runs for each service, although `unreachable_services` named both faults. Without etcd's majority there was no
leader, so `quorum add` could not undo the removal.

## Cause

A member counted as answering if its supervisor did. The later stages checked the new majority only for the ledger.

## Fix

The leader probes the controller, ledger, grantor and managed etcd of every member. The new members need one controller and a
majority of each other service. A removal that fails this is refused, with the service and the nodes. Every change waits for the check
before it is applied, when it can still be reverted. That covers the grantor of a joining node too.

The health's stored probe results were not used: they are up to 3 s old, and lack the joining node.

## Cost

A request and the Prepared stage each take up to 2 s longer while a service is frozen. A service that stops after the last
probe is a failure of the new quorum.

## Tests

The finder's script passes for both services. The first test fails with the refusal disabled.

- `tests/deploy/test_quorum_changes.py::test_removal_that_would_stop_a_service_is_refused`
- `tests/control/test_quorum.py::test_change_must_not_stop_a_service`
