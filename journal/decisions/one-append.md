# One ledger append for a wave

## Problem

At [`large`](large-time-breakdown.md), 0.9 s passed from the leader's receipt of a wave's first list to its first job. Ten concurrent lists of 50,000 ids became two or three entries, each
written after its parent's commit. The leader compressed each and sent it to four other members, which was 36 MB.

**The limit.** 500,000 user hashes with their shard indexes are 9 MB. They cross one link into each ledger node, which takes 36 ms at 250 MB/s, and are written once, which takes 69 ms at 125 MiB/s.
A lookup and a commit add two round trips. That is about 0.15 s, if the gateways end together and the leader's iteration costs nothing.

## The changes

1. **Packing.** Half of a user's tombstone is zeros. Entry format 2 stores a list of 4,096 or more users without them, and a gateway sends it so. The leader also keeps the encoded entry for the archive, whose
   file is built in a thread. Before, both ran on its event loop between the commit and the replies with the first jobs.
2. **Staging.** A gateway sends such a list to every ledger node while it sends it to the leader. The leader's append then holds only the other fields and a checksum. A node that cannot build those exact bytes within 0.25 s gets
   the whole entry, so nothing depends on a staged list. The node indexes the entry during the leader's commit, and not for the first job.
3. **Announcements.** A gateway tells the leader of a large body before it reads it. An announced list waits up to 0.3 s for the other announced ones. A lone list waits for nothing, and a single erasure overtakes the
   waiting ones. A gateway no longer puts a single erasure into a list's group.
4. **The gateway's time for each id.** It parses a flat body once, hashes no absent record ids, sorts keys that hold their row indexes, and tests all ids at once for a sigma.
