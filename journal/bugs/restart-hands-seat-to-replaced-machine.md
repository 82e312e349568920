# A member's restart hands its seat to the machine that it replaced

Status: fixed.

## Found by

The independent, model-run test of the membership fixes. In 0.8.0, the successor returned.

## How it showed

A replaced machine ran again under its successor's DNS name, where no node reached it. The successor restarted, and was refused from then on. With one more of the three members down, every prediction failed.
With `replaced_volumes_are_destroyed`, an erasure became `purged` while the running successor kept its text.

## Cause

The leader accepted a superseded disk once the member's store had been silent for 5 s, as it must after a disk was only unmounted. The replaced machine could call the leader, so it became the member and took
the seat. The successor's disk was then the superseded one.

## Fix

From cluster version 2, a superseded disk returns at the member's address only with a confirmation: its store asks the quorum's members which supervisor they reach there, and one must reach its own.

## Rejected options

A longer timeout only needs a longer restart. A check before every poll would add calls from every node. The leader's own lookup may go through the hosts file of the replaced machine.

## Cost

A returning disk joins one round of calls later, at most 2 s. A refused store repeats that round up to five times a second.

## Tests

- `tests/control/nodes/test_membership.py::test_superseded_disk_returns_only_with_a_confirmed_address`
- `tests/services/store/test_address_check.py::test_superseded_store_joins_once_a_peer_reaches_it`
