# After a crash of 48 nodes, predictions return only after 52 s

Status: open.

**Found by** [a run at full size](../decisions/large-runs.md#a-crash-of-all-nodes-under-load), which checked the [fix of cold sums](serving-saturated-reducers-never-finish.md) on separate machines.

**How it showed.** All nodes were killed and started under load. A leader ran after 17 s, and 4,024 of the 4,096 shards voted. The first predictors answered 35 s later. The runbook promises 503 for 10 s, or until the first shard is retrained.

**Cause.** Not found. The first sum reads all 4,096 models, and all predictors got theirs within a second of each other. Before that, reducers avoided many others as slow, and the leader committed about ten versions a second.

No fix was attempted, for lack of time. It has no test: 12 local nodes need 13 to 18 s after the leader, and CI has no larger cluster.
