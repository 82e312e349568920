# Versions of formats and of the protocol

## Problem

In 37dd66a one constant, `FORMAT_VERSION = 1`, was written into ten kinds of files and into the handshake of every
connection, and each reader compared for equality. Raising it for any one format would have made upgraded and released
nodes refuse each other's connections, and made every stored object unreadable. No format could change without a stop.

## Options

None of these has a cost worth measuring, so they were compared by their failure cases, and only the last was built.

| Option | Why not |
|---|---|
| Negotiate a version for each connection | It protects a message, not an object. A trainer writes a manifest that any store may read an hour later. |
| The operator raises the version by a setting | A second rolling restart, and a step that can be forgotten or taken too early. |
| The leader raises it when every node has reported it | Chosen. A node that is down delays it, as it delays a purge. |

## Decision

`src/expunge/format_versions.py` has one range for each format. Stores report their build's protocol version with their
heartbeat. The cluster's version is in the leader's header, and travels in jobs, ingest attempts and sweep views.

It occupies the header's first field, which 37dd66a reads as its format version. A released controller therefore refuses
to lead an upgraded cluster without any code having been added to it. Other released processes stop at `ProbeLeader`,
which they all send first and in which they state no version.

The price is that the last node's upgrade cannot be undone, except from a backup.

## Test

The rolling-upgrade test (deleted in 0.3.0) takes the released source from the git history, rather than from a vendored
copy that could drift. "No retraining" cannot be asserted of shards that are being erased from, so the traffic avoids one
shard, whose training count must not change, and whose released checkpoints must load afterwards.

## 0.3.0: an upgrade stops everything

Mixed versions cost twelve `is_legacy_protocol` branches, writers of manifest and delta format 1, and a second loader in every
predictor of a fused ensemble. Every change of a message also had to stay readable by 0.1.0, which ruled out replacing the leases
or the sums. "Delete the code that let old nodes run beside new ones" removes all that. The price is a stop.

| Concern | Decision | Why |
|---|---|---|
| Messages | One `PROTOCOL_VERSION`, in the RPC handshake | Both releases already compare that label, so they refuse this one without a change. |
| A node that starts too early | It probes its peers' stores, and exits | The handshake does not cover etcd. A new controller would have taken over and raised the stored format under the old nodes. |
| An old worker | The gateway refuses the enrollment | The worker's own check comes after decoding a configuration with keys that it may refuse. |
| The stored state | `CONTROL_STATE_FORMAT`, in the header's first field | Both releases refuse to lead above their own number in that field. |
| The migration | A flag in each shard's record, committed with the new format | In 0.2.0 it was a timer in the leader's memory, which a failover or a train job cancelled. So the shards of 0.2.0 are flagged too. |
| A voter of 0.1.0, which has no checksum | The rewrite job, or a backup's copy, stores it again | Adding a checksum to the same reference looked simpler, but predictors detect a changed voter by its reference. |

`journal/experiments/upgrade_outage.py`: three nodes with TLS on one machine, 300,000 records in 4 shards, from 0.2.0. One run each,
on 32 cores at a load average of 55. The time is from the last answer of any predictor to the first.

| | Stop, s | Without predictions, s | Kernels compiled during the stop |
|---|---|---|---|
| Without preparation | 2.4 | 38.9 | 69 |
| After `node --compile-only` | 2.3 | 7.2 | 2 |

The two were the JSON scanners, which no preparation imported. They are compiled with the others now. A later run, with
the new leases and at a load average of about 40, gave a stop of 0.5 s and 4.2 s without predictions. It compiled the sums' new
kernels late, and they were added too.

`check-model` was considered
in place of a new flag, but it compiles only the model's kernels, and not for the stored specification.
