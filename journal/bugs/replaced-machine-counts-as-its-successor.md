# A replaced machine that returns counts as its successor, and an erased user is served

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

A member's machine was cut off, replaced under its name and DNS name, and became reachable again. With one more link cut, a predictor gave about 20 answers with an erased user's
score after the acknowledgment. If the old machine and one member formed a side of a partition, its predictor did so without a limit.

## Cause

Reports and grants named only the node. The old grantor had no grants, so it reported every version as enforced. Both machines were in one generation, so two majorities could share no grantor.

## Fix

From cluster version 2, each seat belongs to one disk, and only that disk's grantor gets updates and is counted. When the node's store runs on another disk, the leader raises
the quorum's generation. The successor gets updates once the members that have not reported that generation are no majority, and its reports count one lease later.
That wait also ends once the old disk is declared destroyed, so a member that is lost meanwhile does not block it for ever.

It cannot cover a majority of replaced machines that all run on, or a second machine on a copy of the same disk.

## Rejected options

A node that stops when its own address leads elsewhere does not notice that in a partition, or where its hosts file has its own name. A disk id in each grant would need every predictor
to compare it, while all releases already compare generations. A `start_id` in place of the disk id would add the wait to every restart.

## Cost

After an empty disk, a member's grantor needs both of two peers, or three of four, as its ledger does. Its reports count up to one lease later than before, and each such start takes a generation.
A grantor reads its disk's id once a second, in a thread. The control state has the new key `seat-disks`.

## Tests

- `tests/control/nodes/test_seat_disks.py::test_predecessor_is_in_no_majority_once_its_successor_is`
- `tests/control/nodes/test_seat_disks.py::test_successor_waits_for_a_member_that_can_grant_leases_with_the_predecessor`
- `tests/control/nodes/test_seat_disks.py::test_report_of_the_predecessor_acknowledges_nothing`
- `tests/deploy/test_replaced_seat.py::test_member_on_an_empty_disk_takes_its_seat_in_a_later_generation`
