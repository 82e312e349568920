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

For a running cluster, the name alone fences. The content only gives the location for the message. A stopped cluster still needs the content to tell its own
rolled-back disks from a replacement, and does not start without it.

## Tests

- `tests/identity/test_starts.py::test_replacement_is_remembered_without_the_archive`
