# Rolling upgrades

## The problem

Every release so far raised the protocol's version, so an upgrade stopped every node, and predictions for 12 s. Yet from 0.6.0 to 0.7.0 the messages had not changed at all. Only a backup led back.

Most of a rolling upgrade is the later release's work. What 0.8.0 must already do is to tolerate that release, to say what it supports, and to stop once it is outdated.

## Where the committed version goes

| Option | For | Against |
|---|---|---|
| In the handshake of each connection | Catches every process | Each server must learn the version first, and open connections outlive a finalization |
| In the control state's header, with a check of each kind of poll | The leader alone decides | A predictor reads versions without a leader, and a restore may have no metadata |
| **In the catalog, checked when that is decoded** | It already reaches every role but the trainer, and backups, disks and the bucket. One check | An error from a decoder is a blunt way to stop, so `node` and `worker` also check at their start |

Finalization is a command, not a timer: a timer would end the time for a rollback without anyone having judged the release.

## What the test found

The later build appends a field to every positional struct, by rewriting the syntax tree. I expected digests of re-encoded structs to break, such as those of ledger entries and of voter
pages. None did, because each is taken over the stored bytes.

- **Configuration tables refuse unknown keys,** and a node stores its whole configuration. So any new key would have prevented a rollback, and old workers could not have enrolled. Omitting default
  values from the encoding was rejected: `up` resumes from the stored file, and a value that equals today's default would then follow a later one. The two readers drop unknown keys instead.
- **A leader of the old release answered `finalize-upgrade` with success,** since the version was already its highest. It now judges by the highest version that any process reports.
- **The test had no worker, and so missed three digests of whole structs.** An independent run found that a worker exited during the upgrade, because its relay token was derived from the encoded
  `ClusterIdentity`. A search then found the digests of voter sets and of the node list, whose mismatch would only have cost bytes. All three now cover named fields, and the test has a worker.

## Not covered

Real pairs of releases, since none exists yet. A later release must add its predecessor to `tests/compatibility/test_upgrade.py`, as a rolling upgrade.
