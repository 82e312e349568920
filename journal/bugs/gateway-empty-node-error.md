# An empty node that starts without a leader answers 500

A new node that started during an outage, with other defaults than the cluster's, gave its clients an error that they do not retry.

Status: fixed.

## Found by

Tests during development after 0.3.0.

## How it showed

A request waited at the new node's gateway for a leader, and then got 500 `invariant_violated`, although the other gateways could serve it.

## Cause

Until it restarts with the cluster's specification, such a node fails the identity check, which raised `InvariantError`.

## Fix

The check raises the subclass `ForeignNodeError`, which the gateway answers with 503. Everything else still treats it as a violated
invariant.

## Cost

None.

## Tests

- tests/cluster/test_empty_node_without_leader.py::test_empty_node_that_starts_without_a_leader_answers_with_an_error_that_clients_retry

It got 500 without the translation in the gateway.
