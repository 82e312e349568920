# The deadline without a leader, and what else belongs to a version

## Problem

A predictor renews its lease from the metadata store alone. With a bulk erasure `queued` and two ledger processes frozen,
no controller led, leases kept renewing, and the users were still served at 926 s.

## Options

None was timed; the choice is about which clocks must be trusted.

| Option | Why not |
|---|---|
| Renew leases only under a leader | Every election would stop predictions, also with no erasure queued. |
| Predictors drop the overdue shards themselves | One version would give two scores. |
| Store the absolute deadline, and compare it with the predictor's wall clock | A clock that is behind serves past the deadline. One that is ahead stops serving in every wave. |
| A key of its own | A leader of the first release would never clear it. It does replace the header. |

**Chosen:** the header also carries the seconds that remain, and the leader rewrites it four times a second, in commits that
it makes anyway. A countdown that one sync finds and the previous did not was committed after the previous one started, which
bounds its end on the predictor's monotonic clock. A new process has no such bound, so it waits for the next rewrite.

The countdown ends an eighth of the fence margin early, for the commit's own latency, and allows 5% for drift. With the
defaults and no leader, predictions therefore stop between about 846 s and 890 s. A lease from before the erasure's admission
is not shortened, which matters only if `lease_seconds` exceeds the margin.

The simulation pauses all controllers for up to a deadline, and checks each answer against the deadlines. It detects both
planted bugs: an ignored countdown, and one that restarts at each sync.

## The threshold

The leader's `threshold` is in the header, and a leader with another value commits a new version with the same voters. The
first leader after an upgrade or a restore does so too.

## Paused machines

`kvm-clock` stops with its guest. A predictor's lease clock now adds every forward step of the wall clock, read at each use,
and of the hardware clock, read four times a second in a thread. The leader's waits keep the plain clock, because there a
forward step would acknowledge early. This is tested with fake clocks, not with a hypervisor.

## The retrain limit

An erasure may wait for a running job and then for its own, and the fence comes a margin before the deadline. The limit is
thus half of the deadline less the margin: 420 s, not 450 s. With a 40 s deadline and a wave every 7 s, an 18 s retrain empties
the vote and a 14 s one does not.
