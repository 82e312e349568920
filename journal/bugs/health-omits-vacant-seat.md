# The health does not name a vacant seat of the quorum

Status: fixed.

## Found by

A developer, from the code.

## How it showed

A quorum of five that had removed a member, and lost its successor before the addition, had no problem in the status once the lost nodes were removed.
It tolerated one failure in place of two. With three members, `quorum_too_small` appeared.

## Cause

The status omitted `Quorum.vacancy`.

## Fix

`quorum.vacancy` has the removed member's name, and raises the notice `quorum_seat_vacant` while no change is in progress. It is a notice because the
remaining members still tolerate a failure, and an operator may mean to keep fewer.

## Cost

One more field in the status.

## Tests

- `tests/control/status/test_false_health.py::test_vacant_seat_is_named`
