# The results of a group as one value

## Problem

A model is committed with one result for each erasure that it applies. With a key for each result, a wave of ten requests cost eleven keys a shard. At [`large`](large-time-breakdown.md),
a group's commit had 12,000 to 26,000 keys, and the leader dispatched nothing for 0.4 to 0.9 s.

**The limit.** A model brings about 400 bytes that do not compress: four digests in its record and in the history, and its results' counts. For the 2,849 last models of the traced uniform wave that is 1.1 MB, or
three writes to etcd, and a few milliseconds of encoding. Everything else is bytecode for each key: its name, its encoding, two hashes for the state's checksum, and the same again in each standby.

## Options

| Option | Judgment |
|---|---|
| One key for each erasure and commit, a *part* | **Chosen.** An erasure still owns its keys, so its purge deletes them without a count of references |
| One key for a whole commit | It saves nine keys of 2,860. A key would live until the last of its erasures is purged |
| Results outside the log, in the manifest or an object | The leader would have to read 4,096 objects before `retrained`, and a failover again. The sweep and every backup would have to keep them |
| A part as columns | Encoding takes 23 ms in place of 6, and saves a third of the compressed results |

Keys for single results stay readable, and cluster version 1 and a recovery write them. So `finalize-upgrade` converts nothing, and an erasure may have keys of both kinds.
One run on three real nodes started three lists under 0.8.0, changed the release at a quarter of the wave, finalized at a third, and killed the leader at two thirds. Each receipt had its 600 records.

**Wrong guess:** that fewer keys are fewer bytes. The commit grew from 2.1 to 2.8 MB, because the ten copies of a model's digest were no longer adjacent, and zstd's level 1 misses them at a distance of 360 kB.
Level 3 finds them in the same time. It also halves the wave's record in the archive, which always had that order.

## Gain

[`group_commit.py`](../experiments/group_commit.py) runs the real state machine and commit log for those 2,849 models. Three alternating runs on a shared machine, in CPU milliseconds:

| | Keys | The iteration | The commit | A standby | Stored, kB | The archive's record, kB |
|---|---|---|---|---|---|---|
| Before | 31,355 | 189, 184, 226 | 48, 53, 55 | 52, 54, 58 | 2,089 | 2,125 |
| Parts | 2,885 | 159, 182, 164 | 24, 26, 26 | 12, 18, 19 | 2,777 | 2,125 |
| Parts and level 3 | 2,885 | 167, 166, 171 | 25, 25, 29 | 18, 19, 19 | 1,950 | 950 |
