# The predictor's lease and version loading

## Problem

I5 and I7 describe one sync at a time against a store that never goes back. Real syncs overlap, the leader pushes
versions between them, loading takes time, and an operator can roll the metadata store back. `control/lease.py` holds
the resulting rules without I/O. Each shortcut that breaks a promise is the override of one method:

| Shortcut | Method |
|---|---|
| Timing the lease from the reply | `compute_expiry` |
| Granting it without registration | `is_sync_valid` |
| Skipping the lease check | `is_held` |
| Skipping the sync, or reusing an earlier one | `has_synced_since` |
| Ignoring the token | `has_reached` |

## Decisions

These were settled by reasoning and by scripted tests, except where a figure is given.

- **A sync's version is compared with the highest one seen when it started.** Comparing at its end looks stricter, but
  during a wave a push overtakes most syncs, and the lease would lapse on a healthy cluster.
- **A renewal must be read and applied before the old lease ends.** Two deadlines (one for the registration, one for
  serving) would let a predictor that cannot load a model stay registered, and delay every acknowledgment by a lease.
  With one deadline it releases its id, and registers again only after it has loaded the current version. A new id has
  the same deadline for its first sync, because a process can freeze right after it registers.
- **A version is confirmed only when it is applied.** Confirming earlier requires refusing requests until the load ends.
  The leader's prefetch already removes the load from the common path.
- **The loader keeps up to 16 pending versions and applies the newest complete one.** With only the latest as its
  target, it would never finish while new models arrive faster than one loads.
- **A superseded poll is not cancelled.** The first version cancelled the long poll to report progress at once. But
  the leader client looks for a new leader only when a call stays unanswered for 0.7 s. With the old leader frozen and
  syncs bringing versions more often than that, the predictor would never have found the new one.
- **Syncs run back to back**, at most 1,000 a second for a process and 5,000 for the cluster. A sync that is unanswered
  after 50 ms is followed by another, and a later sync admits every request that an earlier one would have.
  Requests without a token now try a [version check](version-checks.md) first.
- **Up to two changed voters are swapped on the event loop**, and more in a thread. Unmapping happens later, in a
  thread, so it is not on the path of an acknowledgment.

## Measured

From the arrival of a pushed drop to the poll that confirms it, with an in-memory leader and the logistic model, 50
drops each, on a shared machine at a load average of about 40. Two runs:

| Shards | Median, us | Maximum, us |
|---|---|---|
| 16 | 713, 576 | 1,860, 2,098 |
| 1,024 | 516, 691 | 879, 1,241 |
| 4,096 | 709, 765 | 1,105, 1,274 |

The time hardly depends on the shard count, which suggests that copying and updating the summed vector dominates.
