# Stored ids are scanned once

## Problem

Release 0.1.0 stored `2201.0` beside `2201`, and 0.2.0 imported `'@ann` from its own export. To find them, each erasure guessed up to 25 spellings and read their shards. When that search failed or timed out, the reply
[was still 200](../bugs/ids-damaged-spelling-search-is-partial.md), and spellings outside the guesses were never found. A new cluster of type `string` paid for the search too, although it can store no such id.

A second case was silent in every default cluster: one month's file had `+15035550143`, the next had lost the sign in a spreadsheet, and the erasure of the first left the second. Both are valid ids, so no check of one id can refuse either.

## Options

They were compared by reasoning. Only the chosen ones were built.

| Option | Why not |
|---|---|
| Keep the guesses, and answer 503 if they fail | One unreadable shard would withhold every acknowledgment for ever, and uncommon spellings would stay hidden. |
| Make `check-ids` a step of the upgrade | An operator who skips it gets the old silence. |
| Refuse `+DIGITS` under `auto`, unless a pattern declares it | My first plan, since it needs no state. It would refuse the erasures of every existing cluster of phone numbers after the upgrade. |
| Search for the other sign in every erasure | Every cluster with numeric ids of seven digits would read a shard for each erasure, and all user hashes for each list of a wave. |
| Erase both spellings | It is permanent if they are two users, and doubles the shards that retrain. |
| Keep the findings in the leader's state | It saves a read, but every path of a recovery would have to carry or reset them. |
| Scan once, and record the signs at ingest (chosen) | See the costs below. |

## The design

A new cluster has `has_checked_ids` in its specification, which is the one value that every disk, backup and restore already carries. It is never searched for damaged ids. `verbatim_ids` can still store `7.0`, but that is the caller's statement
that the id is real. Rescanning after each such ingest was rejected, because `import` always sends the flag, and a cluster whose real ids look damaged would scan without end.

In an older cluster, the gateways read every stored id once, turn each damaged one into the ids that it may stand for, and store keyed hashes of those under one metadata key for each shard. An erasure compares its ids with the hashes in memory,
and reads a shard only on a match. Going from the stored spelling to the id needs no list of guesses, so it also finds `b'2201'` and `Decimal('2201.0')`.

Under `auto`, an ingest writes a key for each sign that its phone numbers have, before it commits. An erasure looks for the other spelling only if that sign's key exists. So a cluster with one form reads no record.

Both results hold for one epoch, because a recovery may bring records back without their metadata. After it, a new cluster looks up the other sign directly until a scan has finished, and an older one waits for the scan.

Whenever a search is needed and does not finish, the reply is 503, and says that the erasure is durable. The SDK still sends the search as a second request, so that slow searches cannot keep other erasures from being submitted.

## Costs and limits

- After the upgrade and after each recovery, an older cluster of type `auto` or `string` acknowledges nothing without `verbatim_ids` until all shards have been read once. Enforcement and the deadline do not wait. The scan was not timed at full scale.
- Under `auto`, erasures of numbers with 7 to 15 digits add one metadata read, which concurrent requests share.
- The keys of the signs are never deleted. A cluster that has once stored both forms reads a shard in each such erasure, and these reads are no longer grouped.
- `1.29E+18` and `NULL` name no user, so only `check-ids` lists them. The scan logs a warning only for ids that it can attribute.
- A tombstone still matches one spelling, so `15035550143` can be stored after `+15035550143` was erased. The type `phone` prevents that.
