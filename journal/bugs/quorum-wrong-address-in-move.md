# A wrong address in a move stays in that node's quorum record

With your own etcd, if one node has a wrong address for a member at its first start after a move of the whole cluster, correcting its configuration has no
effect.

Status: fixed.

## Found by

The independent test of [the fix for edited addresses](quorum-configuration-moves-members.md).

## How it showed

After the correction and a restart, the cluster did not become healthy. That fix caused this: before it, any edit replaced the record on every node, which was
worse.

## Cause

The move keeps the record's generation, so no peer's record replaces it. The correction changes a single member, which the configuration may not do.

## Fix

[`node --moved`](quorum-moved-cluster-splits-archive.md) applies every configured address to the members, and raises the generation if one
differs. Another start with the flag therefore corrects the record, and the peers adopt it. Applying the edit without the flag was rejected,
because one node's outdated configuration would then replace the quorum everywhere.

## Cost

The flag must not stay in a unit file: with an outdated configuration, it would undo a later `quorum add` of a moved member.

## Tests

- `tests/cluster/test_quorum_keeper.py::test_wrong_address_in_a_move_can_be_corrected`
