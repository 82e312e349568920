# The fault harness rejects null counts while lost disks are undeclared

After `lose_most_disks`, the checker demanded counts of erasures that arrived before the lost disks were declared destroyed.

Status: fixed.

## Found by

The fault harness, with seed 2004 ([the runs](../decisions/stricter-checks.md#runs)).

## How it showed

24 erasures had null counts. All were sent in the 3 s between the start and the declarations.

## Cause

The check was wrong. The manual lets a recovery leave counts null, and names this case. An emptied disk cannot be told from an unmounted one,
which may hold records of the user that no job has counted.

## Fix

The history records each declaration. The checker excuses an erasure only if it was first sent in the restore's epoch, and before the last
declaration of a disk that this restore lacked. A disk's first confirmed declaration is final: a review found that a repetition, as after
a later rollback, extended the excuse. With a bucket, or without such a declaration, it excuses none. The seed, the workload and the limits are unchanged.

Three changes of the product were rejected. Reporting the counts at once brings back [the false receipt](receipts-absent-disks.md).
Delaying `retrained` makes `erase` wait for the operator. Filling the counts in later changes a final value.

## Cost

None.

## Tests

- `tests/faults/test_operator_campaign.py::test_counts_may_be_null_only_until_the_lost_disks_are_declared_destroyed`
- `tests/faults/test_operator_campaign.py::test_repeated_declaration_excuses_no_erasure_after_a_confirmed_one`
