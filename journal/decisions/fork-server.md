# Forking the roles from one preloaded process

## Problem

Each role started a new interpreter. A gateway, trainer, predictor or reducer spent 0.7 to 1.1 CPU-seconds on imports, most of it in
Numba and Arrow, and then loaded its kernels. A three-node start took 24 CPU-seconds to its first prediction, while an erasure takes 0.15.
In a sample of the test suite, a role lived 6.5 s at the median, and roles, supervisors and model preparation used 81% of the CPU time.

The supervisor also parsed the machine's TCP table for each process, to tell its listener from another program's. With 9,800 sockets
that cost 2 CPU-seconds for each start, and the cost grew with the number of clusters on the machine.

## Options

| Option | Result |
|---|---|
| Fork from the supervisor, as a worker does | Rejected. It has threads (gRPC, the executor), an event loop, sockets and every secret when it restarts a role. |
| `multiprocessing`'s fork server | Rejected by reading. It is one global server that preloads only modules, and a killed server makes each child look dead. |
| A server that forks twice, with the supervisor as subreaper | Rejected. It needs Linux, and the supervisor would have to reap every orphan of a plug-in. |
| A server that stays the parent and reports each exit | Chosen. |

## Design

- The server imports the roles of its deployment and loads the built-in model's kernels. It has one thread. Importing Arrow starts a
  jemalloc thread, which a variable turns off. Importing gRPC starts none.
- A request has only descriptors. The child reads its settings from its own socket, so the server never holds a secret.
- The child joins the supervisor's process group, and sets its title, priority and allocator. The `MALLOC_*` variables are read only
  at exec, so it calls `mallopt`. A worker's processes now run the same function, and so get the allocator settings that they lacked.
- The model's preparation is a fork too. It was a second import of everything, before the first role could start.
- If the server is killed or frozen, no exit status arrives. The supervisor therefore also polls each pid twice a second, and starts a
  new server for the next restart. The roles keep running, because their standard input comes from the supervisor.
- A frozen server at first blocked every restart of its node, silently. A timeout cannot tell it from one that compiles kernels, so
  the supervisor sends it SIGCONT while it waits for a start.
- The server imports with the garbage collector off, which cut its start from 1.9 to 1.4 CPU-seconds on a busy machine.
- It loads only the kernels of the configured model, and freezes its objects without a collection
  ([measurements](ci-duration.md#after-the-models-of-080)). If the cache lacked a kernel, it also compiles those of the other built-in
  models, so that a predictor that loads an ensemble of another model later reads them from the cache.
- A role writes each port that it listens on to that socket. etcd reports nothing before it has a quorum, so it keeps the table check.

## What the children share

| State | Effect |
|---|---|
| `random`, Numba's generator | Both reseed after a fork. |
| NumPy's global generator | It does not, so each role reseeds it. |
| The seed of `hash` | The same on one node until its server restarts, and still secret. The conformance checks start an interpreter with another seed. |
| The code | A restarted role runs the code that its server loaded, even if the files have changed since. A plug-in is loaded after the fork. |
| Memory | Resident size counts the shared pages in every process. Use PSS or USS to compare processes. |

## Result

Three nodes with two slots each, on four cores, from the start to the first prediction:

| Metadata | CPU-seconds | Wall seconds | PSS of all processes |
|---|---|---|---|
| SQLite | 2.6 | 2.2 | 675 MiB |
| etcd | 4.3 | 3.5 | 874 MiB |
