# A managed etcd member that returns with an old or empty disk

Raft assumes that a member never forgets. Take a write that only members 0 and 2 hold, stop everything, put back an older
copy of member 2, and start 1 and 2. With the check below disabled, they elected a leader and served the old value in 3
of 3 runs. With it, member 2 does not start until member 0 is back, then rejoins, and the write survives
(`test_old_member_does_not_form_a_quorum_with_a_lagging_one`).

## Options

| Option | Result |
|---|---|
| Rely on etcd's own refusal | It notices only when a running leader remembers more of the member's log than the member has. It missed the case above. Kept as the second line: tests with a current counter and missing data, old data, a corrupt log and a corrupt database all end in a rejoin. |
| Keep the start counter in etcd | Not built. After a full stop, no member answers until a quorum has started, and the check must come before the start. |
| A counter that changes only at a start | Not built. A copy taken from a running member, such as a disk snapshot, has the current value. |
| A counter in a file, exchanged between supervisors on their own port, that also advances every second and at exit | Chosen. It costs each quorum node three small fsyncs a second. |

## Rules

- A counter is durable locally before it is reported. A peer that knows a higher one therefore proves a loss, and a
  power failure never causes a false alarm.
- A member that is behind is removed, added and wiped. The removal commits only through the other two, which then hold
  every committed write. The counter is written last, so an interrupted rejoin is repeated. When etcd refuses its data,
  the supervisor resets the counter, which leads to the same path.
- A member without data waits for both peers. Otherwise two empty members would found a second cluster.
- A member with data also waits for both peers. It accepts one, after 2 s, only if this supervisor wrote the counter last
  (a restart of the process alone) or with `--trust-disk`. At first any member with data accepted one, so that two machines
  could restart while the third is gone for good. That [lost acknowledged erasures](fault-harness-findings.md) when the
  one peer had been away since before the copy was taken. We had expected the ledger to catch this, but it is on the same
  disk and asked the same peer.
- The periodic updates overwrite one sector in place. They create no file in a directory that is being replaced, and
  they stop if the file is not the one that was written last.

The tests with one rejoin took 7 to 11 s in all. etcd accepts a new member only after the others have been connected for
5 s, which a freshly started test cluster has to wait for.

## A copy from the last second

A copy made less than a second before a machine loses power can hold the last counter. We first listed that as an
assumption. It loses an acknowledged write, though: with member 1 lagging, such a copy of member 2, and member 0 slow to
start, members 1 and 2 elected a leader and served the old value
(`test_copy_with_the_current_counter_does_not_outvote_the_member_with_the_write`, before the fix).

| Option | Result |
|---|---|
| Ingest waits for a ledger mark of its commit, as an erasure does | Not built. It only detects the loss, after the new term has overwritten member 0's log, and it adds an fsync to every ingest. |
| Advance the counters before each acknowledgment | Not built. The leader does not know which members hold the write, so it would wait for all three. |
| Treat every unclean stop as an old disk | After a power loss of all machines no member could start. |
| Order the starts by the length of the Raft logs | Chosen. It costs nothing while the cluster runs. |

Raft elects the longest log of the majority that votes, so it is enough that the first majority includes the longest log
of the three. A member under a new supervisor starts at once if its peers have a leader, or if no log is ahead of its own.
Otherwise only one of the two that are behind may run until a leader exists: the one that already runs, or else the
longer one. A member that must rejoin counts as empty, so nobody waits for it.

etcd reports no last index without a quorum (`Status` gives the commit index), so the supervisor reads it from the
write-ahead log. It skips a torn last record and does not verify the CRC, for which Python has no standard function.

## Two members that waited for each other

Two symptoms appeared within minutes. A trial of the runbook for etcd majority loss never got past `--restore`. And
`test_full_disk_refuses_writes_and_recovers`, which had passed in the earlier runs of the suite, timed out on an erasure. Its
logs were on a private tmpfs, so the scenario was repeated in 14 to 30 copies at once, with the logs copied out of any run whose
erasure hung. All three such runs showed two supervisors that kept logging "its Raft log is behind".

A member that is behind waits if the other one that is behind is *exempt*, that is, runs or starts without regard to the order.
Exemption was computed apart from the decision to start, and the two disagreed twice:

- `--restore` trusts the disk, but an empty disk is never trusted.
- The supervisor noted a new counter before writing it. After `ENOSPC`, the file no longer matched, so the disk was not trusted.

In both cases two members waited and reported themselves exempt. Nothing was lost, but the cluster had no quorum until the
nodes were restarted. Now one function decides trust for both uses, and the counter is noted after its write.

| The full-disk scenario, at load averages of up to 180 | Passed | Timed out |
|---|---|---|
| Before | 114 | 55 |
| After | 160 | 0 |

53 of the 55 timed out in one of the test's waits, and their logs were not kept; they vanished with the fix. Two tests script
the two event orders, and both failed before it. The fault harness had missed this because `fill_disk` fills only one disk to
the last byte, and the deadlock needs two.

## What it does not cover

If all three disks go back to the same moment, the counters and the ledgers agree, and nothing notices. With two members
behind there is no quorum to rejoin; they stay down, and the log names `expunge restore`.

## A copy from a history that was rolled back

Snapshot every member, restart twice, snapshot member 2, roll all back to the first snapshot and start, and then put the
second snapshot on member 2. Its counter was higher than its peers knew, so it started with a Raft log from another history. If
all three were stopped, its file also declared both peers old, and nobody started
(`test_copy_from_a_history_that_was_rolled_back_rejoins`, before the fix).

| Option | Result |
|---|---|
| A random id for each run, and a list of its own runs in each member's file | Not built. It detects the fork without a clock, but both sides then accuse each other, so it needs a vote, and an absent peer that remembers a run from before a rejoin forces another rejoin. |
| The counter advances at least to the machine's Unix time | Chosen. It orders the two histories, and changes no rule. A member's counter is compared only with its own, so offsets between machines do not matter. A clock that was set back to before the abandoned copy gives the old behavior. |
