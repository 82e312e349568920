# Swapped addresses deadlock the automatic replacement

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

Two of five members restarted at each other's advertised address. One was removed, and nothing followed. One more stop ended all predictions.

## Cause

The successor had the other dead member's address, and no member was removed during a vacancy.

## Fix

The dead member that holds the successor's address is removed too. `Quorum.next_vacancy` remembers its seat.

## Cost

A leader of 0.8.0 drops the field, so the quorum may then stay at four members.

## Tests

- `tests/control/quorum/test_replacement.py::test_members_with_swapped_addresses_both_get_their_seats`
