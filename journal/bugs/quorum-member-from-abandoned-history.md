# A member that was added after the snapshot damages the recovered cluster

After a rollback of every disk, a machine that joined the quorum after the snapshot imposed its old quorum when it started. The cluster lost its
fault tolerance or stopped, and etcd could crash at every start.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

In each case a, b and c had recovered by themselves and were serving, until the later machines started with their disks.

| Before the rollback | Result |
|---|---|
| d was added | d is a member again, and its etcd never answers. |
| d replaced a | a leaves the quorum, so two etcd members remain. In one of two runs, a restart then made c's etcd panic with "member unknown" at each start, and every request got 503. |
| d and e replaced a and c | Every request gets 503 with `metadata_rolled_back`, predictions included. |

## Cause

`QuorumKeeper` adopted the record with the highest generation, and the generations of two histories are unrelated.
The start counters did not mark d's disk as old either, because the rolled-back peers knew no counter for it. Its etcd member therefore started
with the other history's log and the same cluster id. It probably published its attributes, which the members that never added it could not apply.

## Fix

Records are ordered by `(history_number, generation)`. As with the start counters, the clock lets a new history overtake an abandoned one: each start of a
managed etcd member commits the current time as the history number. The commit compares with the stored record, so within one history the order is that of
the commits, whatever the clocks say, and a change that was committed but not yet published is kept. With an existing etcd, the leader commits the epoch.

- A node that adopts a lower generation, or another record with its own, restarts its processes and deletes its start counters, so its etcd member must rejoin.
- For up to 5 s after its etcd member starts, a node waits for that commit before it adopts other members from a peer.
- A starting member asks the other configured nodes once, because all the members that it knows may be from its own abandoned history.

Two designs were rejected before they were written:

| Design | Why not |
|---|---|
| A recovery raises the generation | No controller runs under `node --restore`, whose nodes start one after another. A higher generation also confers the ownership of an archive and a bucket prefix. |
| The leader commits the time in each term, with an existing etcd too | `--moved` changes the record without a commit. A leader that is elected during the preceding stop could leave a higher number with the old addresses. |

## Cost

Each start of a managed etcd member takes one more commit, one write of `quorum.json` on each node, and up to 1 s longer if a configured node that is not a member
does not answer. `quorum.json` and the protocol have one more field, which is 0 in older records.

A later disk that runs before the rolled-back members have started still wins, as in any rollback of only some disks, and the cluster then needs a restore.
Without a ledger archive, a later disk that returns afterwards no longer stops the rolled-back cluster.

## Tests

- `tests/system/test_member_from_abandoned_history.py`
- `tests/cluster/test_quorum_keeper.py`
