# One owner for each bucket prefix

Release 0.8.0 replaced the owner records with [a declared identity](identity-of-connections-and-prefixes.md).

## Problem

The prefix was the fingerprint of the tombstone key, and a restore needs the same key. With release 0.1 against the mock
S3 server, a restore in a second directory left 0 of the running original's 24 segments, 6 s after its start.

A wrong guess: that any second cluster with the same secrets would do this. An empty one left all 24, because attempt
ids above its own count as open. A restore starts a new epoch, which closes all of them.

## Options

| Option | Verdict |
|---|---|
| A random id in the data directory or the metadata | Rejected. A copy has it too, and a cluster that lost its directory would never sweep its old objects. |
| A prefix derived from the current hosts | Rejected. Adding a node would change it. |
| A lease in the bucket | Rejected. A rehearsal while the original is stopped would take it. |
| A copied directory gets a new prefix and copies the objects | Rejected. A move looks the same, and would leave records that no purge reaches. |
| **A record in the bucket that names the hosts or the path, and follows gradual changes** | Chosen. A copy refuses to start, and `adopt-prefix` declares a move. |

- Under `up`, the owner includes the machine's name, since a rehearsal on another machine may well use the same path. The
  cost: a machine that is renamed needs `adopt-prefix`. A renamed directory is recognized by its inode.
- The supervisor resolves the prefix once and caches it, so a node still starts while the bucket is down. Stores read the
  records again, at most every 10 s, before they write or delete.
- A directory of release 0.1 claims the fingerprint prefix, and so does a wiped node whose peers run without a record. A
  one-node cluster of that release, restarted with this one, kept its prefix and digests and passed its four audits.

## What remains

Release 0.1 recorded no path. Under `up`, a copy of such a directory is refused only while the original runs, or once the
original has started with this release.

## S3 as AWS documents it

- obstore has one timeout for a client, so each transfer now has its own: 20 s plus 1 s for each MB. The hedge of an
  upload grows with the size too, or it would halve a slow link after 5 s. With the mock delaying its response to match
  5 MB/s, 128 MiB took 28 s and one PUT.
- obstore reports NoSuchBucket and NoSuchKey as one exception type. The error code is on the second line of its text,
  which the old code dropped.
- Without keys, obstore falls back to EC2's metadata address. The configuration must instead name one source and its
  endpoint. obstore 0.12.1 documents `sts_endpoint` but refuses it; `aws_endpoint_url_sts` works.
