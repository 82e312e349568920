# A replacement that shared a name or an address misled `quorum add`

With a new name at the old address, `quorum add` never ended and `quorum remove` was refused. With the old name beside the running old machine,
it reported a false success, and `status` said to delete the new directory.

Status: fixed.

## Found by

The independent test of operations.

## How it showed

The addition waited with "etcd has not started on d". In the second case the member's record alternated between the two machines at every poll.

## Cause

Any supervisor at a member's address counted as that member, and etcd has one peer URL for both. Any store with a member's name replaced it.

## Fix

A supervisor's report has its name, so the lost member no longer seems to answer, and can be removed. `quorum add` refuses a member's address, and names
that removal.

A store with a member's name at another address joins only once the member has been silent for 5 s. Meanwhile the health has `duplicate_node`, and
`quorum add` says to stop one of them.

Rejected: letting the newer disk win. The running old machine would get a newer disk id as soon as the operator deleted its directory.

## Cost

The change broke eight unit tests, whose nodes all had the default address, until they got hosts of their own.
A node that moves to another address waits up to 5 s. The manual has the order of the commands for both cases.

## Tests

- tests/deploy/test_replacement_at_old_address.py::test_new_name_at_the_old_address_joins_the_quorum_after_the_lost_member_has_left
- tests/control/test_membership.py::test_second_store_with_a_name_joins_only_once_the_first_has_stopped
