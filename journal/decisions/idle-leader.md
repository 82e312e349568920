# An idle leader that writes nothing, and outlasts a stalled etcd

## The problem

Three idle nodes on etcd wrote 942 KB/s: 818 by etcd, 122 by the ledgers. An idle cluster sent about 26 entries a second through
etcd's log, because every read through consensus is one:

| Source | Entries a second | Now |
|---|---|---|
| The leader's heartbeat commits. Each sweep round then wrote the new commit number to the ledger. | 4 | None while every standby hears from it |
| Two standbys, which read the commit number | 10 | They call the leader |
| The health probes of three controllers to three members | 9 | An ordinary linearizable read |
| The predictors' syncs and registrations | 3, and more for each request without a token | [Gone](leases-from-memory.md) |

The counts follow from the intervals in the code; only the bytes were measured.

## Options

- **Slower heartbeats.** A standby can notice a dead leader only after missing several, so failover would slow by the same factor.
- **Calls alone.** A standby whose link to the leader is broken would depose a working leader, and an idle leader would never learn
  that it has been deposed.
- **Calls, and commits whenever a call fails.** Each standby says in its call whether its previous one was answered. Unless all
  say so, the leader commits four times a second as before, and the standby reads etcd as before. So every fault ends up in the old
  protocol. This is the one in use. Its cost is that a cluster with a dead standby writes heartbeats.

A standby's two seconds now count from the leader's last answer, and need only three unchanged reads. They therefore overlap etcd's
own election when one machine had both leaders.

## A stalled etcd

A leader used to step down after 10 s without a commit. That helps nobody: a standby that reaches etcd takes over by itself, and
otherwise the election only follows the stall. The leader now waits. After 2 s it stops answering probes, predictors and grantors, so
that they look for a successor.

etcd's own election timeout stays at 500 ms. An election there moves its leadership off a slow disk, and a longer timeout would
delay every commit after the loss of that machine. This was reasoned, not measured.

## Results

Three nodes of `up` on etcd, on a busy machine. Bytes are `write_bytes` of all processes over 20 s, one run each.

| | 0.2.0 | Now |
|---|---|---|
| Idle writes | 942 KB/s | 21 KB/s, of which 18 by the stores |
| Idle CPU of etcd | 0.29 cores | 0.14 cores |
| First status after a freeze of the leader's controller; of its whole node | 2.26 s; 2.24 s | 2.12 s; 1.99 s |
| Elections after three freezes of every etcd member for 13 s | 3 | 0 |
| A waiting erasure is acknowledged, after the end of such a freeze | 7.5 s | 0.12-0.18 s |

The last row is also the work of the grantors: the old predictors had lost their leases.
