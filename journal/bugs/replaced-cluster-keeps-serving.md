# A replaced cluster keeps serving purged users

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

The original's controllers were frozen, or it was cut off from the archive. `restore --replace` exited with 0, and after a purge in the replacement, 30 of 30 replies of the original had the old score.

## Cause

The restore wrote a claim and waited. Only a controller that reaches the archive sees a claim, and the grantors go on without one.

## Fix

The restore calls the members of the claim that it replaces. A member has stopped if its ports refuse connections, or if its controller refuses to serve and its grantor grants no lease.
Under `up`, a directory of this machine without a lock has stopped too. Unless [every member](returning-member-revives-replaced-original.md) has, the restore refuses until the operator passes `--original-stopped`. It then still waits out the leases.

While the original runs, the restore first writes a provisional claim, which stops the original and lets nobody lead. Otherwise a repeated restore would find its own claim as the highest, and call nobody.

Rejected: letting the grantors list the claims, which does not help without the archive; and a bound on serving without the archive, which makes its outage stop predictions.

## Cost

A replacement of machines that do not answer, or without the archive, needs one more flag. Beside a running original, it takes up to 3 s longer.

## Tests

`tests/identity/test_original_stop.py`, `tests/system/test_replacements_and_copies.py::test_replacement_is_refused_while_the_original_has_no_running_controller`
