# On a slow link, models and new writes leave repair too little

Status: open.

## Found by

The reproduction of [the trainers' delay](store-trainers-delay-catch-up.md), with 15 records a second and a link of 8 Mbit/s.

## How it shows

With 64 shards, a replaced node needs 298 s for 21 MiB. With 8, whose segments are larger, it had under 1 MiB after 119 s. Nothing is lost.

## Cause

The link is too slow for the ingest's models. In those 298 s, the node's predictor and reducer received 140 MiB and still refused requests, and its store 48 MiB. TCP divides the link by connections, and only the disk has a scheduler.
A pull has 15 s and is hedged almost at once, so a large segment probably never arrives.

## Attempts

Idle trainers and [four other changes](store-ingest-starves-repair-and-sweeps.md) ended the stall with 64 shards. With 8:

- After a late failure, the next pull of a key got eight times as long, and a later hedge. The store reached 12 MiB, and then fell back to 0, presumably as ingest replaced the segments. It was not ready after 330 s.
- A second run also kept the trainers idle below 16 missing copies, and never exceeded 1 MiB. So both changes were dropped: a pass could have lasted 10 minutes, without a repeatable gain.

The rest needs a predictor that loads nothing while its store catches up. That was not built: on a normal link it would stop a working predictor for the whole repair.

## Tests

`tests/services/store/test_slow_link.py` is expected to fail. It shows one part: a pull times out although its bytes keep arriving. It scales the timeout to 1 s, and passes with 60 s.
The models' share of the link has no test, since it needs a limited link and several minutes.
