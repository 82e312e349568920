# A plug-in trains in its own process

## The problem

Plug-ins ran in the trainer's threads, which Python cannot interrupt, and shared its GIL and its global generators. Twelve bugs had that
cause, and each got its own remedy: a watchdog, heartbeats to the supervisor, a report of blocked trainers to the leader, reported poll delays,
a lock for warm-ups, and a wait for the threads of other plug-ins. Three stayed open, and their remedies contradicted each other:
[an import](../bugs/jobs-plug-in-import-runs-at-once.md) must wait for other plug-ins, and [nothing may wait](../bugs/jobs-hung-constructor.md) for it.

## Options

| Option | For | Against |
|---|---|---|
| A whole trainer for each ensemble | No new protocol | The leader would need slots that several processes share, and a hung one still misses its polls |
| The whole job in the child | No records cross | The child needs the tombstones, the object store and the leader, so a second RPC layer with futures |
| A proxy for `Model` | The job's code stays | The state crosses twice for each slice: 542 MB for a full fine-tune of MiniLM |
| **A proxy for the state** | Records go in and encoded checkpoints come out, which the job writes anyway | The job may no longer see an array |
| A fork of an imported plug-in for each job | A kill costs no import | Threads and CUDA do not survive a fork, and each job would repeat the warm-up |

`TrainingState` has the operations that touch arrays. A built-in model uses the local implementation directly, and the child runs the same class,
so both write the same bytes. Rewrite and copy jobs need no model: their only use of it was a migration that never applied to a plug-in.

## Details

- **One job at a time is in a child.** With two, a kill would lose the other's state. The next job's reads and the last job's writes still overlap.
- **A kill comes 0.25 s after the cancellation**, and only if the job is still in the child. A fast plug-in's call ends first, and saves a start.
  Waiting as long as a start takes would be 2-competitive in time, but would keep a core, a device and an erased user's state for seconds.
- **A start belongs to no job.** Otherwise erasures every 4 s starve [a warm-up of 12 s](../bugs/jobs-slow-warm-up-restarts-trainer.md).
- **The child dies with its trainer** through the shell guard that supervisors use. A thread in the child needs the GIL, and `PR_SET_PDEATHSIG`
  misses descendants and macOS.
- **A payload of 256 KiB or more is a memory file**, written once and mapped by the receiver. For a durable checkpoint or a model that write replaces
  the join of its parts, so the copies are as many as before. A slice's records are copied once more.
- **P8.** A finished job's files go with their last view. After a failure a traceback can keep a view, so the trainer punches out the pages, once the
  job can start no write. The child does the same to inputs that a plug-in has kept.
- **Replies are MessagePack.** Unpickling a plug-in's exception would import it into the trainer.
- One rule of the watchdog remains: a thread that outlives its cancellation by 30 s, as on a stalled disk, restarts the trainer.

## Cost

One trainer against a scripted leader, with objects in memory, on four cores of a busy machine. Each cell has the median job of three alternating runs.
The weights are equal before and after.

| Model | Job | Before | After |
|---|---|---|---|
| `logistic` | 24 slices of 500 records | 23, 18, 19 ms | 18, 19, 22 ms |
| `subword` | The same | 28, 23, 27 ms | 24, 28, 25 ms |
| The linear example | The same | 49, 40, 59 ms | 50, 68, 48 ms |
| A state of 270 MB that only adds to itself | 2 checkpoints and a model of 90 MB | 1.5, 1.6, 2.2 s | 2.1, 2.1, 2.0 s |

The built-in models are within the noise. The large state takes 2.4 CPU-seconds against 1.8 to 2.2. That was not profiled; a memory file's small pages are the
likely cause. A first job waits 0.9 s for a NumPy plug-in's start, and 2.5 s more with the large state, for its probes.

## The other places that load a plug-in

| Place | Now |
|---|---|
| Predictor, reducer | They [use a child too](plug-in-serving-processes.md). |
| Supervisor, worker, `ensemble create` | They already used a child. A hung import delays that start or that command, which the operator sees. |
| Gateway | It needed the plug-in only to copy checkpoints into a backup, which no longer has any. |
