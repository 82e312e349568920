# Leases from memory, and versions that are active only once they are loaded

## The problem

In 0.2.0 a lease was a read of etcd through consensus, and took effect only at the newest committed version. Safety needs neither.
Two tests of `tests/system/test_uninterrupted_predictions.py` show it, with a lease of 2 s:

| Fault | 0.2.0 | Now |
|---|---|---|
| Every etcd member frozen for 12 s | 503 on nodes and on a worker | Every request answered, with and without a token |
| An erasure commits a version whose models no process has | 503 once the lease ends | The last version is served, and the erasure stays `queued` |

## The design

`docs/architecture.md` describes it. A grantor on each member of the quorum holds `min_version`, `max_version`, a countdown and
the grants, in memory. It replaces the syncs, the registrations in etcd, the leader's own lease and its version checks. The rules
had been model-checked within small bounds before any code was written. What follows is what that model left open.

### Which version the predictors load

A version becomes active when half of the predictors hold exactly that one. "That one or a later one" would let a predictor that
holds only a later version propose it, which stops everybody else if only it can load that.

But a loader skips the versions that arrive during a load, and each predictor skips different ones. `measure_longest_wait` in
`tests/control/test_activation.py` commits a version every 20 ms for 30 s, with load times within 50% of a mean. The longest wait
for an activation, in simulated seconds:

| Predictors | Mean load | Every version is offered | One offer, replaced after 0.25 s | One offer, and the 0.25 s double |
|---|---|---|---|---|
| 3 | 0.1 s | 0.86 | 0.16 | 0.16 |
| 16 | 0.02 s | 0.04 | 0.04 | 0.04 |
| 16 | 0.1 s | 10.2 | 0.15 | 0.15 |
| 100 | 0.1 s | never | 0.13 | 0.13 |
| 16 | 0.5 s | never | 3.35 | 0.72 |
| 16 | 2 s | never | never | 5.03 |

So the leader offers one version at a time. It cannot wait for ever for an offer, because the next version may drop the very model
that nobody can read. Holding back groups of models would not have been enough, since fences are committed at once.

### One `min_version` at a time

A grant needs `confirmed_version >= min_version`. If the leader raised that with every activation, a predictor that is always one
version behind in a stream of erasures would never be granted anything, although every acknowledgment waits for it anyway. The leader
therefore requires the next version only once the last is enforced, or near a deadline. The cost is one more round trip to the
grantors, and only when two enforcements overlap.

### What clients took for granted

A request without a token used to get the committed version. It now gets at least every earlier reply's, which is all that P3
says. But programs wait for `retrained`, `is_settled` or the reply to a promotion, and then predict; and the SDK sends the status's
`version` as its token, which would fail its requests exactly when that version cannot be loaded.

- `retrained` waits until a predictor has applied the version. A majority of the grantors then has it.
- Replies to status requests and to changes of the catalog are held until then, for 1 s at most.
- A status that has waited in vain has `is_version_served` and `is_settled` false, and the SDK does not take its version.

The first attempt reported the active version in the status. The fault harness rejected that as a breach of P5: the shards' digests
in the same reply were those of the committed version.

### Polls beside the commit

The leader applies no request during a commit. The path from a commit to its acknowledgment passes the leader twice more than it
did (loaded, enforced), and each pass would have waited for up to two commits. The polls of predictors and grantors change nothing
durable, so they are answered from a snapshot of the last commit at any time.

### Restarts

- A restarted grantor reports nothing for 1.05 leases. That counts from when it bound its port, and not from its first update: its
  predecessor held the port. A starting cluster spends most of that time starting.
- `lease_seconds` may have been lowered. The leader commits each grantor's setting before it may grant, and returns the old one.
- A worker outlives its cluster. If the cluster returns with lower versions, that worker's proposal would raise `max_version` for
  ever, and its confirmed version would get it a lease. A grantor refuses a predictor that uses a version above the committed one
  that it knows, unless that predictor already has one of its grants. Refusing it always is the design in which only the leader raises `max_version`.

### A new port

Every released port belongs to a process that blocks on a disk (supervisor, store, ledger, controller, etcd), or computes for tens of
milliseconds (reducer). Passing connections from one of those to the grantor would make each reconnection depend on it. So the
grantor has port `base_port` + 9, and the upgrade has a step for it. `cluster.json` lists grantors apart: the SDK of 0.2.0 refuses an
unknown role, and under `controller` or `store`, a script that stops that role everywhere would now stop predictions.

## Costs

The machine's 32 cores were at a load average of 33 to 190, so these only rule out a large change.

`experiments/tokenless_predictions.py 30000`, old and new alternately, twice. The new code also has this release's other changes to
the predictor. CPU microseconds for each request:

| | 0.2.0 | Now |
|---|---|---|
| One predictor at or near saturation, with a token | 29.0, 34.2 | 23.6, 37.5 |
| The same without a token | 27.0, 33.3 | 22.9, 30.6 |
| Three predictors, without a token: the predictors | 62.3, 40.2 | 66.0, 39.3 |
| The same: controllers, etcd and grantors together | 20.6, 28.6 | 23.2, 14.3 |

A round for a request calls only the majority that last answered first, and all grantors if that has not admitted it in 10 ms.

One erasure at a time on three nodes with etcd, 60 each, in two clusters side by side, at a load average of 190:

| Median | Before this change | With it |
|---|---|---|
| Acknowledged | 55 ms | 69 ms |
| Retrained | 137 ms | 164 ms |

From the commit, an acknowledgment now takes seven messages in a row and took two: offer, loaded, active, proposal, its reply,
confirmation, report. They run beside the writes of the watermark and the archive, and none waits for a timer. Two could be saved by
confirming a version with its proposal. The predictor would then have to refuse requests until the grantors answer, so that was not built.

## The simulation

`tests/simulation/serving_checker.py` requires an answer from every predictor to which no exception of `docs/guarantees.md` has applied
for 2 s. The new faults are stalled disks, slow links, an isolated zone, models that at most one predictor can read, restarts of
grantors, a deposed leader that still answers, and changes of the quorum. `planted_lease_bugs.py` has 29 bugs that it detects.

## Mistakes

- A new leader activated the committed version at once, loaded or not. "No erasure is due" was version 0, and "nothing is active"
  was -1. 2,000 seeds missed it, because the checker excused every predictor for a while after a failover. A scripted test found it.
- Deleting the registrations also deleted the way in which a controller that finds a forked archive stopped the predictors. The
  erased user was then served for ever, which an existing system test showed. Grantors now stop granting when the controllers refuse to
  lead, and require the first version of a new epoch.
- The refusal of unknown predictors first looked at the proposed version. A grantor that restarted and then lost the leader refused
  every predictor that was switching versions, for good. The availability check found it, in a run with an unrelated planted bug.
- An offer was replaced at once while most predictors reported any unreadable model, also one of an unpromoted ensemble, which no
  activation needs. Every version was then offered, and in `measure_longest_wait` none became active in 30 s.
- Loading a version and applying it became two steps, but between them the predictor still closed the ensembles that the *applied*
  catalog had deleted. If a restore promoted such an ensemble, a worker that had outlived the restore discarded the load, confirmed the
  version, and answered from its old model for ever. The simulation has its own predictor around `Lease`, so only reading found it.
- The first checker saw a trap only when a predictor happened to ask at the right moment, and 300 seeds missed three traps of P6 and
  one of a lowered lease. It now asks, after each update, whether any majority *would* grant too much.
