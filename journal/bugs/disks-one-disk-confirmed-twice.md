# One disk confirmed a write twice

A replacement with a new name at the old address answered for both names until `remove-node`. With the other stores stalled, its disk alone
acknowledged records, which were lost with it.

Status: fixed.

## Found by

The independent test of operations.

## How it showed

Node d took the address of the lost c. With the stores of a and b paused, an ingest got 200. After the loss of d, about 300 of its 400 records
were gone. Until then, every `missing_copy_count` was 0.

## Cause

Writers counted names, and no call said which node it was for. Repair also took d's heartbeats and confirmations for those of c.

## Fix

A store answers a write with its name, and the writer counts only the name that it called. Confirmations and heartbeats name their target, and
any other store refuses them. A store has one name and one directory, so this counts disks without sending disk ids to every writer.

Rejected: refusing a second member at one address. Two spellings of a host defeat the comparison, and repair would wait for `remove-node`.

## Cost

Until `remove-node`, a write for the old name makes one useless call.

## Tests

- tests/services/store/test_store_reports.py::test_store_with_two_names_confirms_a_write_once
- tests/services/store/test_store_reports.py::test_store_does_not_answer_for_the_previous_node_at_its_address
