# The etcd client: consensus reads, hedging and mutual TLS

Figures are from etcd 3.4.23, three members and the client on one shared 32-core virtual machine. Each cell lists
alternating runs of 300 to 1,000 sequential calls. The runs differ by up to 50%, so smaller differences mean nothing.

## A read must go through Raft and add no revision

A predictor's sync must not be stale, and older etcd releases can serve a stale read-only request after a pause.

The plan was to add the deletion of an absent key to the transaction. That takes one of the 128 operations. etcd decides
that a transaction is read-only by looking at both branches, so the deletion now sits in the failure branch of a
transaction without comparisons. It never runs and takes no operation from the reads. On real etcd, 20 such reads raised
the Raft index by at least 20 and left the revision unchanged (`test_read_goes_through_raft_and_adds_no_revision`).

## A frozen member

With a deadline and rotation alone, a frozen member costs each client one whole deadline, and requests without a version
token wait for it. A read is idempotent, so it is hedged instead: it goes to the next member after four times the mean
latency (20 to 150 ms), and again while nothing answers, because a follower drops the proposals that it forwarded to a
frozen leader. The member that answers first gets the next call. A background probe returns to the node's own member.

Back-to-back reads for 3 s after SIGSTOP of the preferred member, three runs; no read failed:

| Frozen | Slowest read | Second slowest |
|---|---|---|
| A follower | 30, 31, 34 ms | 11, 15, 10 ms |
| The leader (an election) | 746, 752, 755 ms | 17, 14, 8 ms |

A write is sent once, with a timeout of 1 s that doubles to 4 s while writes time out. After a failure, or on a channel
that is not connected, a hedged read selects the member first.

**A write that timed out really does land later.** The first frozen-leader test failed by reading `2` after it had
written `3`, which looked like a stale read. It was the test's own unconditional write of `2`: a follower had forwarded
it to the frozen leader, the client had timed out and retried, and the old leader forwarded it when it resumed. The
first attempt to reproduce this sent the write straight to the frozen leader and showed nothing in 18 tries. Through a
follower, the key's version rose by one after SIGCONT in 12 of 16 tries. Every write therefore needs a comparison that
a later commit makes false. The test's write now has one.

## The cost of a call

| Call | p50, ms | Client CPU, ms | Of which on the event loop | CPU of the three members, ms |
|---|---|---|---|---|
| Read, mutual TLS | 3.2, 3.8, 4.3 | 1.3, 1.6, 1.9 | 0.65, 0.82, 0.98 | 5.7, 7.0, 7.5 |
| Read, plaintext | 3.8, 3.6, 3.8 | 1.8, 1.7, 1.8 | 0.89, 0.82, 0.90 | 7.0, 6.4, 6.8 |
| Read, mutual TLS, bare gRPC call without hedging | 3.9, 3.2, 3.8 | 1.5, 1.2, 1.4 | 0.68, 0.54, 0.68 | 7.6, 6.1, 6.9 |
| Write, mutual TLS | 4.2, 3.0, 4.2 | 1.7, 1.3, 1.6 | 0.81, 0.60, 0.80 | 7.8, 5.8, 7.7 |
| Write, plaintext | 3.3, 2.7, 3.9 | 1.5, 1.3, 1.6 | 0.73, 0.63, 0.78 | 6.4, 4.9, 7.1 |
| SQLite read, in a thread | 0.13, 0.15, 0.16 | 0.13, 0.15, 0.15 | 0.06, 0.07, 0.08 | |
| SQLite write, in a thread | 0.52, 0.73, 0.29 | 0.34, 0.42, 0.21 | 0.08, 0.09, 0.08 | |

Two guesses to lower it were wrong. Both were measured while the machine's load rose from about 5 to 25.

- **etcd's JSON gateway through aiohttp**, which avoids gRPC's threads. Client CPU fell (1.2, 0.6, 1.3 ms against 1.9,
  1.4, 1.6), but the event loop's share, which is what delays predictions, did not (1.03, 0.53, 1.06 against 0.98, 0.70,
  0.81), and etcd's rose (9.6, 6.2, 10.7 against 8.2, 6.4, 7.2). gRPC stays.
- **`GOMAXPROCS`**, in case idle Go threads were spinning. etcd's CPU for a read was 7.3, 5.0, 6.5 ms at 1 and 7.2, 7.6,
  9.0 ms at 2, against 8.2, 6.4, 7.2 ms at 32. It is left alone.

So one client that syncs back to back takes about a quarter of its event loop and almost two cores of etcd. The lever is
the number of syncs, not the client: bound their rate, and share one among a machine's predictors.

## Managed members refuse strangers

On loopback, an etcd without authentication lets any local user rewrite the voters. etcd's own users and passwords need
a bootstrap step during which the cluster is open, and leave the peer port open. Mutual TLS covers both ports from the
first start. The authority's key is derived from `internal_token`, so every process issues its own certificate and
nothing more has to be distributed or renewed. In the table it is within the noise for reads, and costs 7 to 26% of the
latency of a write. It is always on.

## Compaction

The leader compacts to the revision that it had written before its previous call, so a paged range read has seconds to
finish. Compaction is global in etcd, so it is skipped on a user's own cluster.
