# An original ignores a claim that it cannot read

If the file of a replacement's claim was damaged, or belonged to another user, the running original kept serving the users whom the replacement erased. That broke P2.

Status: fixed.

## Found by

An independent test of `restore --replace` as root, beside an original that ran as a service user.

## How it showed

The original answered 200 for the 30 s that were watched after the replacement's acknowledgment. Its health named only `archive_lagging`.

## Cause

`find_replacement` listed the higher name, and then failed to read the file. The monitor took that for an outage of the archive, which stops no prediction.

## Fix

The name alone fences. The content gives the location for the message, and lets a cluster at rest tell its own rolled-back disks from a replacement.

The first fix applied that only to a controller that had left its rest. A second independent test killed the controllers between the claim and their next listing. The grantors ran on, and the new controllers, being at rest,
again took the file for an outage: 200 for all 30 s. With a readable claim the same happened if the ledgers were frozen, since a new controller read its incarnation from them before it listed anything.

The rule is now that **a check needs only the listing**. Every controller takes the same path to it, and falls back on a file with its node's last incarnation if the ledger takes over 0.8 s. The read of the claim has the same timeout, since a third test made it hang. That file needs no sync, because it matters
only while the node's grantor survives. A verdict at rest is still not stored. In the three combinations, the last answer came 7.0, 7.7 and 7.8 s after the claim; a replacement waits 10.5 s.

Assuming incarnation 1 without the ledger would need no file, but would tell a moved or copied cluster that it was replaced while its ledgers start.

The timeout changed the simulation's schedules, and its first 100 seeds no longer showed the planted bug `short pause ignored`. Of 400 seeds, 20 show it without the timeout and 17 with it, but only one of them had been below 100.
The search for the planted bugs and the test of the real code now both run 300 seeds.

## Tests

- `tests/identity/test_starts.py::test_replacement_is_remembered_without_the_archive`
- `tests/identity/test_starts.py::test_restarted_controller_notices_a_replacement`
