# Slots with a device and threads

At the customer's size a slot must be 10 to 39 times as fast as one core, and a slot had no device or thread count. A cluster may also mix CPU nodes with GPU workers, whose bits differ.

## Who decides the environment

| Option | Outcome |
|---|---|
| The slot alone has a device, and the ensemble's pin takes that of the first slot | Rejected. A node's CPU slot nearly always reports first, so the GPU workers would never get a job. Two clusters with one configuration could also get different weights |
| **The specification says what the model needs, and the slot what it has** | Built. The weights still depend only on the specification, and `check-model` and `audit --records` use the same device and threads without a flag |

A slot passes its GPU on as `CUDA_VISIBLE_DEVICES`, which every library obeys, so a model sees only `cuda`. A PyTorch plug-in uses exactly `thread_count` threads, since they can change its sums.

On a CPU the pin compares only results on probe inputs, so that a new Python patch release stops nothing. On a GPU it also compares the GPU's name and the library versions as text: kernels are selected by shape, and four short inputs
show little. That is reasoned. No two types of GPU were compared.

## Scheduling

The fair queue assumes that any free slot can run any job. Making its counts specific to each ensemble would have touched credit, preemption and locality. Instead, a shard that the queue selects while no suitable slot is free
waits outside it. When such a slot frees, each class returns one shard, and the queue decides among those as usual. A class keeps its due time meanwhile, so a build still gets a GPU under endless erasures
(`tests/control/scheduling/test_slot_resources.py`). If all slots are alike, the cost is one length check for each job.

The price: a retrain does not preempt a build on the only GPU while CPU slots are free, so it can wait for one job.

**If no slot is suitable, the job goes to any slot and fails there.** Letting it wait was the first idea, but an unpromoted GPU ensemble without a GPU would then have blocked every purge. Failed training already has rules
that reset such shards, an `error` in the status, and a refusal of audits.

A slot that differs from the pin fails a job at once, and so is always free: it kept taking the jobs while the matching slots were busy. It now reports the ensembles that it refuses, for 30 s, and the same rule applies.

## Limits

No GPU was available, so the adapter's CUDA path has never run. The cluster test uses a plug-in that records its device, and computes on the CPU.

A worker lacks the key for an audit, so an ensemble that only workers can train cannot be audited. The error says so.
