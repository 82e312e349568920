# Too many single erasures are delayed, and get no 429

If single erasures arrive faster than the leader can process them, its queues grow until 500,000 erasures are unpurged. Until then none is refused, and acknowledgments can take a minute or more.

Status: [fixed](#fix) at the gateways. A first limit, in the leader, made the overload worse.

## Found by

`benchmarks/fleet.py --predictors-per-node 1 --erasure-rate 3000 --waves`, in which acknowledgments took up to 45 s ([the node agent](../decisions/node-agent.md#overload)).

## Where the time goes

That command at 200 nodes, without the idle and tokenless phases, on 6 CPUs of a machine with a load average of about 160. The leader printed its queues and its stage totals
every second. There was one run of each build, so small differences mean nothing. The figures are those of 51 s after the first erasure. A stage's mean covers only the erasures that had passed it.

| | Unchanged | With the limit below |
|---|---|---|
| Queued for the ledger | 45,945 | 4,000 |
| Age of the entry in progress | 17.7 s | 7.1 s |
| Mean of the stage `ledger` | 6.5 s | 3.4 s |
| Sum of the means of the later stages of an acknowledgment | 30.7 s | 31.9 s |
| Of that, `enforcement` | 11.6 s | 13.3 s |
| Age of the oldest unenforced erasure | 41 s | 48 s |
| Admitted | 97,711 | 88,766 |
| Acknowledged | 25,635 | 22,753 |
| Admitted a second, over about the last 20 s | 1,600 | 720 |
| Refusals | 0 | 108,335 |
| Elections | 0 in 70 s | 1, after about 53 s |

There are two queues, and the longer wait is after the admission.

- **After the admission,** an erasure waits for a retrain, because the vote has a floor. The other stages took 19 s together. Each needs one or more iterations, and an iteration took 1 to 2.5 s.
- **Before it,** an entry holds 4,000 erasures and needs its own iteration. So the queue grows once entries are over 1.3 s apart. With 50 nodes and 1,024 shards, that began after
  about 40 s, and the wait was 14 s after 80 s. In that run, predictors were also stopped for 0.36% of the steady phase (P4). Whether the erasures or the machine's load caused that is unknown.

The earlier note that the queue levels off did not hold on this busier machine.

## What failed

The leader counted as overloaded once its entries had been full for 3 s since a submission waited over 3 s. Until an entry was not full or the queues were empty, it then refused what the next entry could not hold.
Bulk requests were exempt. So were repeats, for which each refusal waited for its lookup in the ledger. The stand-ins repeated a refused request after 1 s, as the SDK does.
Unit tests of the state machine passed: the queue was bounded, and a stall or a wave caused no refusal. On the cluster:

- The stages after the admission were as long as before.
- The refused requests came back every second, on top of the new ones. The leader refused up to 9,000 a second, admitted half as many as before, and lost its leadership.
  Predictors were stopped for 4.3% of the steady phase. That the refusals caused this is inferred from the counts, without a profile.
- The overload ended whenever the queue was briefly empty, and the waiting retries then filled it with 11,716.

## What a fix needs

- **A refusal must cost the leader nothing.** The leader could publish its overload in the erasure feed, and the gateways refuse. They can look up a repeat without a submission.
- **The signal must include the stages after the admission,** except the wait for a retrain. The duration of an iteration is a candidate, since it grew with the unfinished erasures.
- **A measurement through real gateways.** A stand-in sends one call for each erasure. A real gateway groups them and has at most 16 calls open, so it costs the leader less, and part of the delay is in its own queue. That was not measured.

## Fix

A gateway refuses an erasure while its oldest one has waited 0.5 s for its admission, and its share of 2,000 requests is waiting, or 32 if that is more (`services/gateway/admission_window.py`).
An admission takes about three iterations, so its delay rises with the work of every later stage, and not with the wait for a retrain. The leader publishes nothing, and never sees a refused request.
The window keeps a stall or an election from refusing ordinary traffic. A repeat is refused like any other request.

`benchmarks/erasure_overload.py` offered 3,000 a second for 20 s to three real gateways, with the leader on a quarter of a CPU. It ran once, on five CPUs that others used too, and not on the old code.
27,235 got 200 (p50 8.1 s) and 33,212 got 429. There was no election, every acknowledged erasure suppressed its records, and no refused one did. **The 429s took a median of 1.2 s**, probably because the gateways were starved too.
In the 10 s after the last reply, acknowledgments took 0.97 s against 0.28 s before, while the backlog was purged.

## Tests

- `tests/services/test_admission_window.py`
