# Two ids that `cat` has joined are erased as one

If a list without a final line break is joined to another, two addresses or UUIDs form one id. `erase` exits with 0, and both users stay.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The joined id was listed as `no_match`. So was `bob@example.comEmail` below the heading `email`.

## Cause

Only a joined heading in the same case was checked.

## Fix

An unknown id stops the list if it has two addresses, or twice the length that all other ids have, from 16 characters on. A heading in another
case stops it if a known user precedes it. Short ids that are joined, such as `12` and `34`, are the same bytes as another id.

## Cost

Such an id of a user without records must be passed as an argument.

## Tests

- `tests/cli/test_joined_ids.py`
