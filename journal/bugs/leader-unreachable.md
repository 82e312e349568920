# A leader that nobody can call is never replaced

If a firewall drops only the incoming connections of the leader's machine, no standby takes over. Erasures stay `queued`, and the predictors
stop at the deadline.

Status: fixed.

## Found by

The independent tests of operations and of recorded histories.

## How it showed

Both other gateways answered 503 for over 100 s, while their standbys reported that the leader did not answer. With both directions
dropped, the erasure was acknowledged after 5 s.

## Cause

A standby that cannot call the leader watches its commits, so that one broken link causes no election. This leader still committed
heartbeats through its outgoing connections, and had no rule to resign.

## Fix

`control/reachability.py` counts how long each member's grantor has been silent. Without a majority for 4 s, the leader removes its key and
waits 2 s before it stands by, so another controller wins.

- Silence is counted in checks, not in time, and not during an overdue commit. A paused leader or a stalled etcd is no evidence.
- A member whose standby still calls gets 20 s. Its grantor is probably starting or down, and needs a leader's commit to start.
  Ignoring such grantors for ever was rejected: a firewall may keep the standby's old connection and drop the grantor's new one.
- The leader stays while no other controller answers its probe, since nobody could take over and the status would be lost too.

Letting a standby take over despite the heartbeats was rejected, because one broken link would then cause endless elections.

## Cost

While a majority of the grantors is down and their controllers run, the leader changes every 20 s.

## Tests

The scenario `unreachable_leader` of tests/faults/test_planted_bugs.py runs real nodes behind such a firewall. Without the fix, its erasure is never
acknowledged. tests/control/test_reachability.py has the timeouts.
