# Empty disks applied an archive of 0.2.0 under the default id rules

After `node --restore` on empty disks, a plain start founded the cluster with `auto` ids. The archived erasures of a `string` cluster then need not match.

Status: fixed.

## Found by

A developer's review of the recovery paths after release 0.3.0.

## How it showed

The cluster led, and wrote `auto` into the archive as the rules of its erasures.

## Cause

An archive of 0.2.0 has no id rules, so empty disks must state `user_id_type`. Only the supervisor checked that, and only for an empty
directory. `node --restore` skips the check, and stores the defaults.

## Fix

No controller leads from an empty state if the key is omitted and an archive has erasures without rules. An empty member can therefore
start beside a running peer, and inherits the key. Without a peer, the supervisor still refuses early, before it has stored a wrong value.
Refusing in `node --restore` instead would also refuse restores whose backup states the rules.

## Cost

None known.

The original script passed with this fix. It now stops before its check, because it empties disks and waits for a purge without
[declaring the old disks destroyed](disks-unmounted-disk-counted-as-destroyed.md).

## Tests

- tests/system/test_cluster_identity.py::test_archive_without_id_rules_stops_a_cluster_that_has_stored_the_defaults
