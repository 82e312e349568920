# One bucket for all nodes

## Problem

A bucket that is copied to another server has the same name and contents, and one bucket has many endpoints. Release 0.7.0 compared the peers'
endpoints before a store's first upload, probed only if they differed, and cached the result in a file. Seven bug entries had each added a case.
Four more cases lost acknowledged records:

- [Two nodes with the old endpoint confirmed each other](../bugs/s3-minority-confirms-the-old-bucket.md).
- [The cached result overruled a peer that contradicted it](../bugs/s3-confirmation-ignores-other-peers.md).
- [A store that ran through the move was never checked again](../bugs/s3-running-store-misses-a-move.md).
- [The cluster switched to a copy that lacked its last records](../bugs/s3-outdated-copy-is-accepted.md).

All but the last come from one mistake: a result outlived the processes that it described.

## Options

| Option | Verdict |
|---|---|
| A declared marker in the prefix | Rejected. A copy has it too. |
| A random marker from each leader, committed to the metadata store | Rejected. A copy that is made during the term has it, so each store's start needs a new one. A leader with the wrong endpoint then moves the whole cluster to its copy, and only a vote prevents that. |
| A chain of markers in the metadata store, advanced by each store and read after each upload | Rejected. It has the same flaw, and a store that kept running can upload between the new leader's start and the first new marker. |
| The leader reads each batch before it commits | Rejected. It adds a request to the bucket to each ingest, and the next leader may have the other bucket. |
| Reports of most members' endpoints before the first upload | Tried on a branch that was not merged. It fixed the first two cases, but a change to an alias then invalidated the cached result, and the third case remained. |
| One probe for each leader term | Rejected. A leader can keep its term while the other two members restart. |
| **Before each upload, a majority of the members' supervisors, as they run now, must have read a probe of this node** | Chosen. No endpoint is compared, and nothing is cached across a restart of either side. |

The first guess was that a marker and the leader could replace the probes. They cannot: the evidence must be newer than the start of both
processes, and must come from more than one node.

The fourth case needs durable evidence, since all nodes then agree. Each node keeps the name of a marker on its own disk. The metadata store was
rejected for that, because a supervisor decides before etcd runs, and a restore would have to reset it. Markers are never deleted, because a disk may
return to a snapshot. That leaves three empty objects for each run of a node.

## Cost

- Each upload makes one call to each member, of which a majority must answer. While two of three supervisors are
  frozen, ingest fails. Letting a silent peer keep its vote was rejected: silence is what hid the first case.
- In the first version, a store asked its own supervisor, which alone probed. An independent test froze that one supervisor, and each ingest on its node
  waited 5 s for the hedge. So the store makes its own probes, at its first upload. At first it left the marker to the supervisor, and a test then had a
  node that uploaded and stopped before its supervisor's next check. So the store writes one too. Then the members stopped before theirs, and accepted
  an outdated copy. So each node of the majority now writes its marker before the upload, at the store's request.
- A start makes one PUT, GET and DELETE for each member. It waits for them for at most 2 s, and so does a stop for its marker.

## Limit

A copy that was made while the nodes ran, if they were then killed, has every marker. Only the absent objects show it, as `objects_lost`.
