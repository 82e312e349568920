# A PUT that outlives its store

## Problem

A store sweeps its own uploads, and lists the bucket at its start and every five minutes. A PUT that is applied after the
restarted store's listing therefore outlived `purged`. One run of each build, on one node, with the mock S3 server holding a
batch's PUT for 20 s while the store got SIGKILL, and the batch's user then being erased:

| | `purged` after | The text is in the bucket afterwards |
|---|---|---|
| Release 0.1 | 2.6 s | yes |
| Now | 31.5 s | no |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Conditional writes | Garage ignores them (`s3-object-store.md`). |
| Multipart uploads that a successor aborts | obstore cannot list them, and an abandoned part holds text too. |
| Wait for the signature to expire | 15 minutes without a purge after every crash. |
| Only list more often | The text would still follow a signed `purged`, for a shorter time. |
| **Wait 30 s and list, then list frequently for 15 minutes** | Chosen. The guarantees state the bound. |

The wait follows a PUT that failed without a definite refusal, a start without the marker of a clean shutdown, and the removal
of a node. It costs 30 s of purge latency in each case, and once in an upgrade. Acknowledgments do not wait.

- obstore's retries hid a first attempt that had timed out, so PUTs are retried outside it.
- A single "no confirmation until 30 s after the last failure" would stop purges under a steady rate of errors. A sweep
  waits only for the failures before it.
