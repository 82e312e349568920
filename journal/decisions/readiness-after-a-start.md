# A gateway is ready only once its node has caught up

## Problem

An orchestrator sees only probes. Five nodes each got an empty volume in turn, each after both probes gave 200, behind links of 40 Mbit/s.
They were ready after 8 to 15 s with 2 to 7 MB of about 130 MB, and [35 objects were lost](../bugs/nodes-ready-before-repair.md).
`remove-node` likewise printed "Removed" before its drain had begun.

## Options

| Option | Result |
|---|---|
| A third probe, or a flag | The default would still lose data. |
| Ready while the health is `healthy` | After an empty disk that needs an operator, and one failed node would make every gateway unready. |
| Ready while `missing_copy_count` is 0 | It is 0 before the first count, never 0 beside a lost object, and flickers with each third copy in flight. |
| Put the condition on the predictor too | It would stop predictions, which need no copies. |
| The store decides once for each group, and the gateway reports it | Chosen. |

## Details that a simpler rule got wrong on paper

- **A failed pull does not show that no peer has the copy.** On a slow link it times out. After a pass, the store asks each peer that answers
  a heartbeat whether it holds any of the rest.
- **An absent manifest hides its segments.** On a busy cluster, peers sweep a replaced manifest before a slow node has read it, which looks like a
  loss. A key counts as unavailable only if a view that was requested afterwards still references it.
- **No pass of a busy cluster need be complete.** Each group has to be complete once. Later writes reach the store directly.
- **A peer that was down may return.** The store keeps checking until every group has been complete, so the gateway becomes unready again.
- **The ledger and etcd are copies too.** A member waits for the probes behind `quorum_member_down`, on its own node.
- `missing_copy_count` was 0 between the pull of a manifest that had not been read and the next pass. `remove-node` could have ended then.

## Cost

- Each gateway asks its store four times a second. On a member with managed etcd, it also imports gRPC.
- A gateway is unready for about a second after its store has restarted, and for as long as a full disk refuses a missing copy.
- A store that is catching up pulls a copy at once, without waiting one interval for a write in flight.
- `Client.remove_node` still returns at once: a program may call it inside a request with a deadline.
