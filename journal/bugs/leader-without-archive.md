# A leader that alone has lost the ledger archive keeps leading

If only the leader's machine loses its mount of the ledger archive, erasures stay `queued` past their deadline, although the other members can write to the archive.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

After `umount --lazy` on the leader's machine, an erasure was enforced, and neither acknowledged nor purged. Once that controller was paused, another
one acknowledged it within 2 s.

## Cause

An acknowledgment waits for the archive, and the leader repeated a failed write for ever. It asked the other members about the archive only while it
could use the archive itself.

## Fix

While its writes fail, the leader asks the other members every 2 s to write a file into the archive, and then tries the same write
(`services/controller/archive_probe.py`). It resigns after three consecutive rounds in which a member succeeds and it fails. A member with an old
copy of the archive, or another configured location, refuses.

Rejected: resigning after any long failure, or when a member can merely read. An outage of the archive, a full disk or a long back-fill would then
restart the jobs every few seconds.

## Cost

The request `ProbeArchiveWrite`, and the file `settings/probe` in the archive. During an outage, each member makes a few more requests every 2 s.
A leader keeps leading if that file is writable and only others are not.

## Tests

- `tests/system/test_leader_connections.py::test_leader_resigns_only_once_another_member_can_write_to_the_archive`
