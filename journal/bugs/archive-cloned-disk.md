# A cloned disk at the same path writes its original's archive

With a shared ledger archive, an up-to-date block-level clone of the directory of `up` at the same path on another machine writes the original's archive.
A restore then applies its trial erasures, and so does the original's next start if both machines have one host name. Start a copy at another path.

Status: fixed in 0.8.0.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

By reading, and in the test below.

## Cause

A clone keeps its inodes, so it is the same as the original's volume in a new container.

## Fix

[Identity is declared](../decisions/declared-identity.md). A claim in the archive has the host name and the path, and a directory at any other location starts only with `--moved`, which stops the original.
A replaced container therefore needs a fixed host name. A clone with the same host name too is a stated limit.

## Earlier attempts

[The original refuses to start](archive-original-applies-clone-erasures.md) after a clone with another host name has run, and so does a clone
that is out of date. The rest cannot be decided.

- Stop a cluster on machine A, and start its disk on B. If the volume was attached to B, it must keep its archive. If it was cloned, it must not.
  B reads the same bytes and inodes in both cases. A boot id or a machine id differs in both too. A refusal would stop each replaced container.
- A backup of A that is restored afterwards must apply B's erasures in the first case, and must not in the second. It reads the same archive.
- With one host name, A's start after its clone has run is the same as that of a snapshot, which must recover by itself.

## Cost

None.

## Tests

- `tests/identity/test_directories.py::test_directory_at_another_location_needs_the_flag_once`
