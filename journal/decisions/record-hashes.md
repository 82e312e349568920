# Hashes of users and records

## Problem

Tombstones must be keyed by a secret, so that the ledger does not reveal who was erased. Weights must not depend on that
secret, so that a second cluster reproduces the digests (I1). Both kinds of hash are computed for every ingested record,
and a Python call for each would hold the GIL.

## Decision

One Numba kernel computes SipHash-2-4 with 128-bit output over a whole Arrow column, optionally after fixed prefix words.
A test compares it with three of the reference vectors. No other hash function was measured.

| Value | Key | Message |
|---|---|---|
| User tombstone | derived from the secret | user id |
| Record tombstone | derived from the secret | user tombstone, record id |
| Shard and undated slice | the seed | user id, or its block number |
| Identity and order | the seed | hashes of both ids, timestamp, label, whether it is dated, then the text |

Fields of variable length enter as hashes, apart from the last, so no two records share an encoding. The seed is public
and SipHash is not designed for a known key: a user who found a collision could make two records count as one. The
tombstones, on which erasure depends, use the secret.

## The tombstone index

A trainer must apply exactly the tombstones through its job's sequence while the event loop appends later ones. The
index is an append-only array with an open-addressing table of first positions. A reader treats any position at or above
its own limit as an empty slot, so it needs no lock and no snapshot. Matching a medium shard (236,607 records) against a
few thousand tombstones takes 3 to 4 ms. Record ids are hashed only for users who have a record tombstone.
