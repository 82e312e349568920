# `missing_copy_count` was 0 before the repair

The count stayed 0 after a node had died with its disk, or had lost its files while running. An operator who waited for 0 between disk losses
lost records.

Status: fixed.

## Found by

The independent test of unsettled alarms.

## How it showed

With six nodes, three losses within a minute left a shard without a copy, and every count was 0 before each. After a wipe under a running node,
`status --wait-healthy` passed too.

## Cause

The status gave 0 wherever nobody had counted: a dead node kept its last report, and a store reported 0 before its first pass and between a change of
members and its next pass. The count also used an index in memory, which only a read or the slow scrub corrected.

## Fix

A report names the nodes among which it divided the copies. The leader shows at least 1 for a store without a count for the current members. It does
so for a node that is down too, until three or more others have all counted without it. `copies_missing` still concerns running stores only,
so `--ignore store_down` works as before.

Each repair pass first lists the groups whose directory has a new modification time. A file that is gone is repaired. An unknown one is indexed, so
that the sweep covers files that were copied back.

Rejected: the exact number of a dead node's copies, which neither a new leader nor the other stores know.

## Cost

One `stat` for each group every second, in a thread. It was not measured. A loss still takes up to 3 s to show, and damage within a file still needs a read
or the scrub. A store's start shows `copies_missing` for about a second.

## Tests

- tests/control/test_health_verdict.py::test_missing_copy_count_is_zero_only_once_every_copy_is_counted
- tests/services/store/test_store_reports.py::test_deleted_copy_is_repaired_and_added_garbage_is_swept_without_a_scrub
- tests/services/store/test_store_reports.py::test_count_names_the_nodes_among_which_the_copies_are_divided
