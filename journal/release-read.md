# Reading the whole tree before the release

The suite, the simulation and three checks of the promises had passed, and only part of the tree had been read again as a whole.
Six models that had not written it then each read one part in full, with its tests, and a seventh ran the
[multi-machine procedures](systemd-deployment.md#the-second-trial-the-documents-before-the-release). We expected names and dead
code. There was almost none of either, and there were the bugs below. Each was reproduced before its fix.

| Bug | Why the tests had probably missed it |
|---|---|
| [Two etcd members waited for each other](managed-etcd-rejoin.md#two-members-that-waited-for-each-other) | It needs two disks that are full or empty at once. |
| The wave benchmarks attached to the cluster in `EXPUNGE_GATEWAY_URLS` and erased its users with small integer ids. They now refuse a cluster that has records. | Operators export that variable; the tests attached on purpose. |
| The `s3` store confirmed bytes that did not match their digest. | The contract test had no such case. |
| One invalid certificate failed every SDK call that was routed to that node. | Tests had all certificates valid, or none. |
| A forked client skipped its first sync if the parent had seen only a status or an erasure. | The fork's test predicted first. |
| `Client.preview_erasure` iterated the caller's ids on another thread. | Tests passed lists. |
| Backup downloads that stalled took the gateway's threads from ingests and erasures. | No test had a client that stops reading. |
| A failed backup logged an unexpected exception's message, which may quote a record. | No known input raises one. |
| SIGTERM left the temporary file of an export, with records in it. | Tests interrupted with exceptions. |
| [Records above a CSV header, four date spellings, and an error that showed a row](file-import.md#where-the-reader-refuses-to-guess) | Resaved samples keep the header first, and use common dates. |
| Open Inference reshaped ragged rows, and the gateway counted a body towards the next pipelined head. | Stock clients send neither. |
| NumPy dates in nanoseconds were refused. | Tests used `datetime`. |

Most lie where two features meet, and none is in the state machine, which the simulation covers.

## Left as they are

- Eight stalled backup downloads hold all of a gateway's pins, so its previews and exports wait until they disconnect. Ingests,
  erasures and other gateways are not affected.
- Repeating `remove-node` after a change of leader answers "not found" if the node is no longer configured. The removal holds. A
  better answer needs a new stored key.
- A restore under `expunge up` replaces a metadata store that does not start within 20 s, even if the cause is transient. That
  store can then not reveal ledgers that were all rolled back; `docs/backup.md` says so.
- `status` briefly showed live stores as down just after a recovery with `--trust-disk`.
- The simulation has its own copies of the controller's admission and turn drivers. Only tests with real processes run the real ones.
