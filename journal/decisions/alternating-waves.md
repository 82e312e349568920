# 0.8.0 and 0.9.0 alternately, on the same machines

## The question, written before the run

**What do this release's changes to the admission, the jobs, the control log and the sums gain together, where each node has its own cores, disk and link?** `fleet` has no data and no links, and `medium` has 128 shards on four nodes.
Neither has 4,096 shards' fixed costs on 48 unequal machines. Sets of hosts [differ by 44%](large-time-breakdown.md), so only runs that alternate on one set can show a gain.

The smallest cluster with that shape has 48 nodes in three zones, most of them with 4 cores, and a fifth of `large`'s records. A wave [took as long there](large-runs.md) as at full size.
