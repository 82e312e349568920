# The status identifies a purged user to `monitor_token`

The status showed each shard's last erasure, in every ensemble. The shards that shared one could identify its user among candidate ids.

Status: fixed.

## Found by

The independent test of the security guards.

## How it showed

After one erasure, one shard of each ensemble had that `erasure_sequence`, and a higher `training_count` than the others.

## Cause

Placement is a public hash, and `monitor_token` got the same status as the admin token. It is the cause of
[the same leak in a backup](backup-identifies-purged-users.md).

## Fix

For `monitor_token`, the gateway sets `erasure_sequence`, `training_count` and `last_trained_slice_count` to 0, and omits the shards of unpromoted
ensembles. The counters alone would not do, because two requests around an erasure show the changed digest in each layout. Nor would the
omission, because a promotion would reveal the counters of a second layout.

## Cost

Those fields, and the shards of an unpromoted ensemble, need the admin token. Its totals and errors do not. The token still shows which one
shard of the promoted ensemble is dropped, as the status page must.

## Tests

- `tests/system/test_monitor_privacy.py::test_monitor_token_cannot_link_the_shards_of_a_purged_user`
