# The declared identity on connections, in the quorum record and in the bucket

## Problem

A test restore has its original's secrets, so its processes answered the original's. The supervisors guessed from `founding_members`, listed
addresses and running majorities which records were foreign, and [three](../bugs/quorum-empty-node-proposes-rehearsal.md)
[cases](../bugs/quorum-old-machine-does-not-join.md) [stayed](../bugs/quorum-resume-refused-beside-rehearsal.md) wrong. The guesses could not converge,
because a test restore and a replacement looked the same and need opposite answers. The [bucket prefix](bucket-ownership.md) was chosen from
addresses, inodes, peers' reports and adoption ids, and a node that had chosen wrongly restarted with another.

## Connections

| Option | Verdict |
|---|---|
| The id as a field of the handshake | Rejected. It changes 35 call sites, and does not cover managed etcd. |
| New secrets for a copy | Rejected. Each of its machines would need a new file before the restore. |
| **The internal token that processes get has the id appended** | Chosen. Every connection presents that token, and etcd's authority derives from it. A worker's relay token has the id too. |
| The incarnation in the handshake too | Rejected. An empty disk has none, and a replaced disk must connect to learn the new one. |

The incarnation is the first part of the quorum record's rank instead, which supervisors exchange every second. The leader commits it, and a restore
sends it. A replaced node adopts the higher record and restarts its processes, as after a rollback.

The first idea was to rank by the whole incarnation. But a cluster that is founded again on the same machines may get a lower token than a surviving
disk has, and that disk's outdated members would then win. So only the number counts.

One comparison of addresses remains: a record without a common node needs a replacement's number, or the same incarnation and a higher generation.
It keeps two clusters apart to which an operator has given one id and two archives. At first, a record without an incarnation accepted any. An existing test then
had an original that had stopped before its first leader, and it joined the other cluster.

## The prefix

Its name is a function of the key and the id, so nodes need not agree on it, and `adopt-prefix` is gone.

Relying on the archive's claims alone was rejected: two directories of `up` with one `secrets_file` have two default archives, and would sweep each
other's objects. So one object holds the claim of the highest incarnation, and `judge_claim` compares it with the leader's, which each sweep view carries.
A plain PUT suffices, because the archive decides races. If the loser writes last, the winner's next check, within 10 s, writes again.

The stored location is not updated when the quorum changes. That was the leader's task `maintain_prefix_owner`; the archive already does it, so an equal
incarnation passes here at any location.

Old prefixes stay in place, since copying a bucket can take hours. The first upgraded node checks the old owner record, and links the id to the name.

## Limits

- An empty node that reaches only another cluster with its own id and secrets joins that one. It gets the same answers from its own cluster.
- A test restore of 0.7.0 that is upgraded without an id is such a cluster too. While neither it nor its original has had a leader since the upgrade, a higher
  generation of it passes for a descendant, if the original lists its addresses.
- A node that was down for the upgrade, and all of whose members were replaced meanwhile, cannot be told from a node of another cluster. It joins once its
  `quorum.json` is deleted.
