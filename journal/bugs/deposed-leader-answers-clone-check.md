# A deposed leader makes its own cluster pass for a clone

Status: fixed.

## Found by

The independent, model-run test of the operator's tools, on five nodes in network namespaces.

## How it showed

The idle leader lost its link to its peers, and still reached the archive. The other four elected a successor, and then rebooted. All four answered `identity_conflict`
with the advice to delete their disks, also after the former leader was off. 0.8.0 has no clone check, so this was a regression.

## Cause

A commit waits for etcd without a timeout, so a cut-off leader stays in its term. It answered [challenges](clone-starts-beside-running-original.md) without any proof that it still led.

## Fix

The leader commits between its listing of the challenges and its answers. A leader of the challenger's own cluster thus changes the position that the challenger reads
after each listing, and a deposed one never answers. An answer with an unchanged position proves a second metadata store, so the refusal and its advice are safe.

## Rejected options

An answer that names its term fails if the followers reboot before they elect a successor: their last term is then the answerer's, as in a clone.

## Cost

One commit for each challenge. An original that cannot commit for the 7 s of a clone's check no longer stops that clone.

## Tests

- `tests/identity/test_clone_check.py::test_only_a_leader_that_can_commit_answers`
