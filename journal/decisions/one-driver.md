# One driver for production, the simulation and the planner

## The problem

The state machine had no I/O, but the order of ledger append, commit, commit watermark and reply was in its driver, and there
were three drivers. The simulation therefore tested a copy. It also had models in place of the ledger, the sweeper and the
restore.

## Options

| Option | Outcome |
|---|---|
| Run the asyncio driver on an event loop in simulated time | Not chosen for the leader: the planner would need the loop too, and the order would stay spread over six tasks. |
| Typed events and commands, as in raft's `Ready` | Chosen: `control/leader.py`. A driver is one `match` statement, and races can be scripted without a loop. |
| The same for the ledger and the sweeper | Not chosen. They are mostly I/O, so a loop of 100 lines (`tests/simulation/event_loop.py`) runs them unchanged, on in-memory SQLite. |

The simulation still models the standby's poll loop, repair, the object directory and the copying of shards. A restore is
rehearsed on the ledger's disks about four times in a seed, and its state is checked, but the run does not continue from it.

## What it catches

The first seed that fails, of `python -m tests.simulation.run --planted-bug NAME --seed-count 300`:

| Planted in the code that production runs | Seed |
|---|---|
| A reply before the commit | 0 |
| An acknowledgment before the commit watermark | 9 |
| The leader's lease timed from the commit's end | 38 |
| A ledger node that answers before it has caught up | 26 |
| An incomplete sweep that is confirmed | 31 |

Two of these passed 300 seeds at first. The lease bug needs a slow commit and a takeover within half a second of it. The checker
now fails whenever a standby *could* lead while a lease is held, whether or not one does. The sweep bug needed a new fault,
deletions that fail. The unchanged code passed 2,000 seeds.

## Costs

A seed has 5,400 events instead of 4,300. It took 160 to 190 ms of CPU instead of 62, but the machine was much busier in the
later runs, and the ledger archive was added in between. Three ledger nodes run in a quarter of the seeds, and one in the rest.

The planner used to forget purged erasures at once. It now defers that during a wave, as production always did, so its test of
starvation reads the age of the oldest unpurged erasure instead of the oldest tracked one.
