# The store on an ordinary day

In the second run of [the large profile](large-runs.md), one store took 76% of a core, and a record needed 40 s to reach the vote.

`experiments/store_day.py` gives one real store the views and the writes of that profile, with eight views a second. The two versions ran at the same time, three times.

| | Share of a core |
|---|---|
| Before | 18.2, 17.4, 18.6% |
| A view no longer hashes all 4,096 shards, and the scrub no longer sums all files for each shard | 14.5, 14.9, 14.8% |

So **the 76% was not reproduced**. In the third run, still without these changes, a store took 28%. Synced writes, deletions and the hand-offs to their threads were half of its profile, and views 8%. What remains is the cost of the jobs' files.

The 40 s are not the store's. At the 111 ingest jobs a second that the leader started, 4,096 shards take 37 s.
