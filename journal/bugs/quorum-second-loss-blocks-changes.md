# A machine that was lost during a removal blocked every later quorum change

If a second member of four was lost just after the first had left the members, the removal never finished. Two of the three
members ran, but no other change could start.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

In two of two runs, the change still reported "the ledger has not confirmed the change" after 60 s, while erasures worked.

## Cause

The Applied stage, which cannot be reverted, needed three of the four old ledger nodes at every step of its wait for the old
leases. That wait also began only once three of the four old grantors had reported.

## Fix

It suffices that the confirming members intersect every old majority, and a new majority does. The Applied stage now needs
the ledger only on a new majority. The Prepared stage still needs both majorities, which keeps a rolled-back disk from
reviving the old generation. The lease wait begins once the old grantors that have not reported are no majority. That differs
from before only for an even number of old members.

Storing the old members' confirmation was rejected: a loss before it would still have blocked the change.

The exhaustive model of the ledger passes with the new rule, also for two removals in a row. The model checker of the
lease rules, with the new wait and with four or two old members, found no violation in three exhaustive scenarios (237,007 states,
atomic rounds, no restarts) or in 1,291 random walks with combined faults.

## Cost

None. A second loss before managed etcd has dropped the first member still costs etcd's majority, as it does before the removal.

## Tests

The finder's script passes, and the first two tests failed before the fix.

- `tests/control/test_quorum.py::test_applied_removal_needs_the_ledger_only_on_a_majority_of_the_new_members`
- `tests/control/test_acknowledgment.py::test_half_of_four_old_members_ends_the_old_generation`
- `tests/control/test_quorum.py::test_no_interleaving_hides_a_confirmed_write`
