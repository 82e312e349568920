# The erasure feed

## Problem

A team that sends 300,000 erasures a day had to keep each id and poll it until `purged`. It needs every change of state, at least once, across restarts and failovers.
The leader's thread is the cluster's scarcest resource, and a flood can be 500,000 erasures of one user each, or 2,000,000 changes.

## Options

| Design | Why not |
|---|---|
| A stored log of changes in the ledger | Four more replicated items for each erasure, written by the leader, for ever, and whether or not anyone reads them. It needs a place in backups, archives and recoveries. |
| A cursor of time | A state's time is committed before the archive has it, and reported afterwards, so changes become visible out of their order. Two leaders' clocks differ too. |
| Four positions in ledger order, one for each state | It stores nothing and repeats nothing. But one erasure whose shard's jobs fail would hold back `retrained` and `purged` of every later one. |
| The ledger nodes' own order of insertion | It differs between nodes, and only purged erasures are there. |
| **Ledger order, and the leader's list in memory** | Chosen. |

The leader already keeps its last 100,000 to 200,000 changes, for the gateways' waiting requests, and the ledger already orders all erasures. A reader visits each
erasure once in ledger order, and gets every state that it has by then: a status has the time of each, so the earlier ones can be derived. Later changes come from the list.

The cursor has the position in the list, the last visited sequence, and the sequence through which the reader has seen everything purged. If the list cannot serve the position, the
reader visits again from that sequence. So the repeats after a failover are bounded by the oldest unpurged erasure, and a reader that has seen everything purged gets none.

## Details that were easy to get wrong

- The finished sequence may advance only when the reader has reached the end of the list. Otherwise a `purged` that still waits in the list is lost in the next failover.
- A term's number can repeat after a rollback of every disk, so the position also has the leader's start time.
- A recovery renumbers erasures and reopens purges. It starts an epoch, and a cursor of another epoch starts at the first erasure. That is a long replay, but recoveries are rare, and anything shorter would need their history.
- A page ends with a whole ledger entry. A position within an entry would need a second rule for the changes of its unvisited erasures.
- The cursor is signed. That of another cluster, or a damaged one, would otherwise skip changes silently.
- There is no long poll. The SDK duplicates a long poll to other gateways, and each would poll the leader. A reader's poll needs no commit, so two a second cost less.

`tests/services/test_state_feed.py` runs the real state machine with random failovers, overflows, lost replies, and changes between the two calls of one request.

## Cost

The leader's thread spends 0.11 microseconds on each change that it lists and encodes, and 1.0 on each erasure that a reader visits (CPU time, three runs of 200,000, without the transport). That is 0.7 s for each
reader of a flood of 500,000, which itself took four minutes. A visit is a linearizable read, so it costs a commit if the leader is idle.

`journal/experiments/erasure_feed_flood.py` sends that flood to three nodes on 6 shared CPUs, and kills the leader in the middle. These are single runs, and each delivered all 2,000,000 changes.

| Version | Items delivered | Until the last |
|---|---|---|
| Each page visits new erasures | 3,426,736 | 239 s |
| A page visits only once the leader's list is read to its end | 2,008,000 | 231 s |

In the first version the visits ran ahead of the list, which then repeated what they had returned. A replay from the start took 56 s, with 12 s of CPU time in the gateways. The ledger and the controllers were scrubbing the archive
meanwhile, so their share is not known. The first run of this experiment found [a stall of the leader](../bugs/archive-scrub-costs-elections.md) that has nothing to do with the feed.
