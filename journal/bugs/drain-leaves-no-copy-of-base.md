# `drain` exits 0 while no remaining node has the pretrained base

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

Three new nodes downloaded a base of 400 MB at 32 Mbit/s. Their gateways were ready, three drains exited 0, and the old disks were deleted. Every prediction got 503.

## Cause

A base counted neither as a missing copy nor in the catch-up. A draining store refused to serve it, and no member knew that store's address.

## Fix

An absent base is a missing copy, and a gateway is not ready while its store downloads one after a start. The sweep view names the draining stores as sources. Such a
store reports that it holds objects until three members, or the bucket, have each of its bases. That covers `remove-node` and the policy for replaced volumes too.

## Rejected options

A refusal of the drain until the others have the base would leave `remove-node` of a running node unprotected.

## Cost

One `stat` for each base in a heartbeat. The health has `copies_missing` while a node downloads a base.

## Tests

- `tests/services/store/test_draining.py::test_removed_store_is_not_empty_until_the_member_has_its_base`
