# A cluster's identity is declared

## The problem

A backup or a copied disk can become a second cluster with the same secrets. A replacement's erasures must bind the original's backups and snapshots
(P2), and a test restore's must never reach the original (P7). The commands, the disks and the archives were the same in both cases, so the code inferred
the difference: from shared addresses, host names, paths, links, inodes, the distance between epochs, and records of what other archives held while a
cluster ran. Each review found another wrong inference, and three had no solution:
[a cloned disk](../bugs/archive-cloned-disk.md), [an empty volume beside a copy](../bugs/archive-empty-volume-applies-rehearsal.md) and
[an original that starts after its replacement](../bugs/archive-snapshot-misses-replacement.md). The last entry already concluded that only a mandatory
declaration could separate the cases.

## The decision

The operator declares it, with `restore --replace`, `restore --copy` or `--moved`. A cluster has an id and an incarnation, the archive has a claim for
each incarnation, and `judge_claim` in `identity/claims.py` compares them. Fork records, split archives, superseded and detached archives, the search by
address, `--include-archive` and `--ignore-archive` are gone.

### Where empty disks get the id

| Option | Result |
|---|---|
| A random id in `secrets.json` | The file that operators saved under earlier releases has none. A copy under `up` often shares `secrets_file` with its original, so the restore could not write the new id. Not built. |
| A random id in the archive or the metadata | Empty disks must then choose among the ids in the location, which is the old inference again. A node would not know its id before its first connection. Not built. |
| A name in the configuration, `primary` by default | Chosen. The tombstone key already separates unrelated clusters, so the id only has to separate copies. An upgraded cluster and an empty node know it without a peer. A copy under `up` gets a random one. |

### Fencing without conditional writes

Some S3 services ignore `If-None-Match`. A claim is therefore a file with a name of its own, `NUMBER_TOKEN`, and the highest name wins. Two claimants that
choose the same number are ordered by their tokens, and the lower is replaced like any other cluster. No step needs to be atomic:

- A leader writes, lists the claims, and then acknowledges. A replacement claims, and then reads. So the leader sees the claim, or the replacement the write.
- A restore has a random token. A start derives its token from its location, because its three controllers claim at once, and would fence each other.

The replacement waits *before* it reads the archive, and not only before its first acknowledgment. That needs no timer in the leader and none that survives a
failover. It also lets the read include the original's last writes, which would otherwise fork the chain, and keeps the original's stores from sweeping
the objects that the restore writes to a shared bucket. It costs about 10 s once. The wait uses the longest `lease_seconds` of any claim, since the
original's may differ from the replacement's.

Every controller checks the claims, and not only the leader, because grantors grant leases without one. That is one listing in 3 s for each. The fork
records took two listings in 5 s on the leader, and more for each copy.

A paused leader can still write one entry after it was replaced. It never acknowledges it. The archive may then have a fork, which
`restore --from-disks` merges. A directory for each incarnation would avoid that, but a replacement would copy the whole archive before its first
acknowledgment. A leader whose last check is 10 s old checks before it writes, which leaves only a pause between that check and the write. [A later test](identity-test.md) ran that case.

### The location

A raw copy has the id and the incarnation, so one exact check of the location remains. Under `up` it is the host name and the path. The earlier rule
accepted a new host name with the same inode, to spare replaced containers a flag, and that was the hole for a cloned disk. A container now needs a fixed
host name or `--moved`. A renamed directory needs the flag too: that the old path is absent does not show that the original is gone.

`--moved` does not override `cluster_replaced`. Otherwise a flag that was left in a unit file would take the archive back at the next reboot.

### Old archives

They stay in place, and a link gives one of them the id. Copying them would have needed a rule for merging several. With several archives the start asks,
even if the ledger names one. The first design continued the named one without a question. But a test restore also names its own, so whichever was upgraded
first would become `primary`, and `--moved` on the original would then apply the trial erasures.

## Wrong guesses

- "A higher incarnation than the archive's is always current." Two clusters that were founded apart both have number 1, and the tokens order them by
  chance. One that later got the other's `ledger_archive` would have fenced it by a mere start. Only a number above 1 has precedence now.
- "A running cluster that sees a higher claim at its own location was rolled back." Disks are rolled back only at rest. The claim is that of a replacement
  with the same addresses in another network, and the cluster stops.
- "The ledger always has the incarnation." A majority of the ledgers can be emptied under a running leader, which then took its own claim for a
  replacement's. A controller keeps the highest that it has read.
- "Empty disks without an id are `primary`." A cluster with a configured id keeps running after the key is dropped, because its disks remember it. Once they
  were emptied, it was founded anew as `primary`, without its erasures. The default id now founds nothing at the location of another id's claim.
- "A replacement need only read the archive again after its wait." With the `s3` object store, the original also ingests until it is fenced. A replacement
  that had listed the bucket before had 0 of 22 acknowledged records, so it lists again.
- "The newest record in the ledger wins." A returning member's record can have a higher rank and a lower incarnation, so the rank starts at the number.

## Simulation

`tests/simulation/test_replacements.py` runs the product's restore, start, archive session and periodic check in simulated time, for an original and three
claimants, on an archive whose calls are delayed by up to 0.4 s. Three in ten clusters are also cut off or paused for up to 30 s. In 100 seeds, which take
about 5 s, no acknowledged erasure is lost, no connected cluster holds a lease while it lacks one, no mere start writes a claim, and the highest claim leads.
Over a fifth of the seeds have two claims with one number. It finds four planted bugs: no wait, a wait without the lease, no check after a write, and a
check every 20 s. In 100 seeds they show 45, 20, 5 and 31 times, and 1,000 seeds of the real code have no violation. With independent pauses alone,
the third showed about once, and was missed when a change added two calls. A cut-off cluster now often stalls at another's claim. It models the grantors as a delay of 0.6 s, and has no ledger entries. The system tests cover those.

## What no program can decide

- **An original that is cut off from the archive** cannot tell a replacement from an outage, and an outage must stop no prediction. It acknowledges nothing,
  but serves. Leases that need the archive would close this, at the price of making every prediction depend on it.
- **A clone with the same location and archive** reads the same bytes as a snapshot of the original, which must recover by itself.
