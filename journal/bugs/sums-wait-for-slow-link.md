# One slow link delays the whole sums of every node

Status: open.

## Found by

The measurements of [sums in rows](../decisions/sums-in-rows.md#open-a-slow-link-delays-whole-sums).

## How it showed

With one link of 20 Mbit/s, a whole sum takes about 1 s on all nodes, so a wave's versions are that much later. No prediction fails.

## Cause

The slow node's calls end before a substitute's would, so no caller avoids it.

## Why it remains

Three rules for each caller failed, and that page has their figures. A fix needs one decision for the cluster, such as a list of slow nodes from the leader.

## Tests

`tests/services/test_sum_distribution.py::test_slow_link_delays_only_the_first_whole_sums_of_the_other_nodes`, which is expected to fail: the fifth sum takes 190 ms of simulated time, and 7 ms without the slow link.
