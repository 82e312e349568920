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
