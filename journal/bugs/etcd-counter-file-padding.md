# Long node names corrupt the start counters

With node names of about 60 characters, replacing one of five members corrupts `start-counters.json`. The other members then cannot resume after a restart.

Status: fixed.

## Found by

A reading of the supervisor after 0.3.0, and on real nodes the independent test of the core.

## How it showed

Four of five members read their counter as 0, and `quorum resume` did not help.

## Cause

The file is overwritten in place, padded to 512 bytes. Six long names exceed that, and the next, shorter write left the old end behind.

## Fix

A write is padded to the file's size. Replacing the file was rejected, because the write must work on a full disk.

## Cost

None. Such a file still spans two sectors, so a power loss can tear it; the member then rejoins as if its disk were damaged.

## Tests

tests/cluster/test_start_counters.py::test_counters_survive_the_removal_of_a_member_from_the_largest_file reads 0 without the fix.
