# Receipts and reports that stay true

## Version checks across a restore

A check compared an erasure's sequence with that of a past version's voter. After a lost ledger the sequences restart: two
lost erasures, sent again as one, got sequence 1, and the receipt denied that a version with only the first of them had
included the second user. A test on a real cluster reproduced this.

Storing a ledger digest with each voter would be exact, but existing histories have none, and two forks can also share version
numbers. So the voters of an earlier epoch are no evidence. The cost: a version from before a restore that is older than the
first clean version is always "could have included", even if the user's shard did not vote in it.

## No match

A page is verified by rendering it again, so its words cannot change within a format version. Only receipts with an erasure
that matched nothing get version 2. Giving it to all would have broken every recipient's verifier for no gain.

## Where the deadline and `requested_at` are stored

The first plan put both in the ledger entry, where they would survive a lost metadata store. But msgspec 0.23 writes appended
defaults of an array-like struct even with `omit_defaults`, so encoding an old entry again would change its digest. They are in
the erasure's status instead, which reaches the ledger with the purge.

## 50,000 receipts

The released code recomputed an erasure's counts for each receipt, in time proportional to its ids times its shards. A request
now takes 20,000 users, reads each erasure once, and finds a user in it by bisection. Requests are that large because, with
`user_id_type = "string"`, each one also searches the shards for damaged spellings.

`expunge receipt --file`, 600,000 records in 64 shards on three nodes, on a shared 32-core machine at a load average of 39 to
70. Every 100th receipt was verified, and its count compared with the source file.

| The 50,000 users were erased | `auto`, three runs | `string`, one run |
|---|---|---|
| In one erasure | 22.9, 18.5 and 13.9 s | 28.2 s |
| In 50,000 erasures | 22.3, 21.4 and 18.2 s | 22.2 s |
