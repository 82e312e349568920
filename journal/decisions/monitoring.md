# What the on-call engineer sees, and what it costs the leader

The status page, the alerts and the logs all need the leader's state, and the leader is the one process that a wave
saturates. Costs below are thread CPU time, the range of 7 calls, on a heavily shared 32-core machine.

## Where the charts' history comes from

An engineer opens the page after the alert, so the page must show what happened before it was opened.

| Option | Cost | Verdict |
|---|---|---|
| The browser polls `/v1/status` and keeps the history | Nothing while no page is open. | The charts start empty, exactly when they are needed. |
| Each gateway polls the status once a second | One status is 0.04-0.17 ms at 16 shards, 4.2-5.9 ms and 995 KB at 4,096, and 8.8-12.7 ms with 50,000 queued erasures, plus a commit. That is for each gateway. | It grows with shards times nodes. |
| The leader keeps the history | One sample a second. | It is lost with the leader, which is the event that one wants to see. |
| **The leader takes one small sample a second, and each gateway keeps an hour of them** | 0.01-0.13 ms a second when idle, and 3.9-5.2 ms with 50,000 queued erasures, for any number of gateways. No commit. | Chosen. |

Only the last was built; the others were priced from the cost of one status. An open page still needs the full status for
its grid, so it polls every second up to 1,024 shards and every four seconds at 4,096, and not while its tab is hidden.

The acknowledgment histogram and the one log line a second are computed from the feed of status changes that the leader
already keeps for the gateways. All 150,000 changes of a wave of 50,000 erasures first cost 49-58 ms in total; without a
`Counter` over `get_state()` they cost 36-38 ms. A histogram of the gateway's request times would have been free for the
leader, but wrong: the SDK asks for 202 and polls, so no single request spans a long wait.

Predictors report a rate over their last second, not a counter. The leader then keeps no baseline for each registration,
and the prediction path is unchanged. Wave recovery and predictions a core were not timed again for this change.

## Found by looking at screenshots

- After a change of leader, the prediction rate fell to 0 for one sample, although no prediction had failed: the new
  leader had not yet heard from the predictors. That sample is now left out.
- On the retrain-first path, a wave on 16 shards showed 16 voters and no retraining, so the cluster looked stuck. "Voting,
  retraining" is now a category.
- Plain elements are enough for 4,096 cells of about 5 pixels. No canvas was needed.

## A quorum hides its first failure

The status knew about stores, trainers and predictors, but a dead etcd member, standby controller or ledger node showed
nowhere. A rolling restart also had nothing to wait for: a gateway is ready as soon as it reaches any leader, even while
its own node's etcd member is still rejoining. Each controller now probes all nine members once a second, with calls that
only a caught-up member answers. `status --wait-healthy` requires four clean seconds, because the leader takes up to three
to notice a node that has just stopped.

## Who may scrape

The predictor accepted any token for `/metrics`, and the gateway only the admin token. "Any token" on both is the
simplest rule, but Prometheus would then hold a token that can predict, ingest or erase. A fifth token that can only read
is one more field in the secrets.

## Draining

The gateway closed its port on SIGTERM at once, so its readiness probe could never report the drain, and waiting
requests lost their connections. It now serves through `drain_seconds` and answers those requests with 503. The
`asyncio.timeout` around each handler that makes this possible costs 3.4 µs a request.

## Found by following the documents on an installed wheel

- With two of three nodes down, `expunge status` said "no leader answered: a is a standby". The standby now adds which
  members are silent.
- `expunge up` did not mention the status page, and `expunge report`, which an alert's first step named, needs another token.
- Every clean stop of a store logged an error with a traceback. The rolling-restart test found this, and now allows no error line.

## etcd versions

The tests of managed and existing etcd, of node loss and of the metadata contract ran on 3.4.23 (Debian 12) and 3.5.16
(Debian 13), and needed no change for 3.5. The conda-forge mirror in use offered nothing above 3.4.16, so 3.6 is untested.
