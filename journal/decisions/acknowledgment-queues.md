# The queues in front of one acknowledgment

## Problem

On 48 machines one erasure took 0.6 to 0.75 s on an ordinary day, where [the roofline](acknowledgment-path.md) is 0.11 to 0.17 s. On 12 local nodes it took 0.68 s under ingest and 0.11 s without.

## What a trace showed

Six real nodes with 1,024 shards shared four CPUs, under 2,000 records and 3.5 erasures a second. The leader logged each commit, offer, activation and enforcement, and the predictors each load.

- An erasure causes two versions, its fence and its model, so with the groups of new records there are seven to eight a second. The leader offered one at a time. A fence that was committed during an offer waited 60 to 160 ms
  for it, and so did the announcement of the next fence.
- Records of erasures went to the archive one write at a time. An erasure has three, so at 60 ms a write in a bucket that one lane is busy for most of the time. A `retrained` record that waited for its version also held the acknowledgments beside it.
- A predictor fetches the same model again for each combination of changes that it loads.

## Offering a fence at once: reverted

In 8d966000 a version that an acknowledgment waited for was offered beside the open offers, up to three. The first measurements favored it, and the alternating ones did not.

| The acknowledgment's p50; p99, ms | One offer at a time | At once |
|---|---|---|
| [The model](../experiments/leader_model.py) of 48 nodes, with 80 ms for a fence's load, two seeds | 230; 340 and 230; 340 | 230; 290 and 230; 290 |
| [Four real nodes](../experiments/single_acknowledgments.py) with 256 shards, twice | 126; 288 and 109; 234 | 120; 308 and 110; 254 |
| The six nodes of the trace, once | 450; 1,224 | 387; 853 |
| The same on later code, alternately in two checkouts | 240; 448, 333; 840 and 246; 499 | 350; 897, 364; 758 and 374; 999 |
| The same in one checkout, in both orders | 224; 472, 215; 574 and 232; 747 | 286; 775, 242; 566 and 265; 600 |

**Wrong guess:** that the wait behind an offer is idle time. The model's loads of changed models use no processor. On saturated CPUs every stage grew, the ledger's too, probably because the predictors load and apply versions that they would otherwise have skipped.
The means of offering beside the open offers stays for the announcement of a group.

## Records are archived concurrently

Up to four writes of records are in progress, each of other erasures, and one at most with purged ones. A `retrained` record that waits for its version has a write of its own.

In the model, with the reverted offers on both sides, 60 ms for a write and 20 ms for a commit, the stage `report` fell from 90 to 82 ms with both seeds, of which 80 are its one write and one commit. The acknowledgment's p50 fell from 230 to 220 ms, and its p99 from 290 to 250 and 260.
It was not measured with a real bucket. The cost is more and smaller files, up to one for each state of an erasure, until their block is compacted.

## What stands in the way

**Wrong guess:** that versions of new records cause most of the wait. Twelve real nodes with 1,024 shards on twelve CPUs of a virtual machine, under 3,000 records and 3.5 erasures a second, alternately without and with the reverted offers:

| The virtual CPUs waited for the host, in a run of 56 s on 32 | Without: p50; p99, ms | With |
|---|---|---|
| 1 to 4 s | 79; 191 and 69; 152 | 71; 184 |
| 254 to 334 s | 276; 776 | 383; 1,437 and 449; 1,054 |

So with ingest and CPUs to spare the target of 0.15 s is met, and a host that withholds a sixth of the time multiplies the acknowledgment by four to six. In `fleet.py`, which ran beside them,
it went from 0.47 s to 0.9 or 1.0 s, and the stages `ledger`, `commit`, `leases` and `report` all grew two- to threefold.

An acknowledgment is a chain of about twenty wake-ups and five durable writes on several machines, and `leases` ends with the slowest machine of all. These would shorten it, and were not built:

| Option | Why not |
|---|---|
| A predictor confirms a version in the round that proposes it, which saves a round | It would have to stop answering until that round ends, and for a whole lease if the grantors are gone (P4) |
| Reply before the last commit, or write the record beside its commit | [Each breaks a promise](acknowledgment-path.md#the-six-durable-steps) |
| Commit a group only when every predictor has it, and not after 1 s when half do | A later fence waits for the slowest whole sum, which took 1.2 to 1.7 s in a wave on 48 machines. But it enlarges a wave's last commit, and no local run has such stragglers to measure it with |
| A predictor keeps the last models that it has fetched | Not tried |
| A status waits while a wave is being reported, since the first after its last commit replaces most rows | It would gain a few tens of milliseconds in some waves, which no run can show, and delay a status by up to 1 s |
