# The features that a bucket must have

## Problem

The code had been tested against Garage and a mock of AWS. On a mock that [lists out of order](../bugs/s3-unordered-listing-omits-keys.md), the
archive read 1,312 of 2,500 keys without an error. On one [without DeleteObjects](../bugs/s3-delete-objects-is-assumed.md), the cluster started and
ingest failed. So every request in `storage/bucket/` and `storage/archive/bucket.py` was read for what it assumes.

| Assumption | If it is false | Now |
|---|---|---|
| Listings ascend by bytes | Keys are omitted silently | Checked at the start and on every page |
| `start-after` | The same, after the first page | The same |
| `delimiter` | A directory can count as absent | Checked at the start |
| A listing has each finished PUT | Archive entries or garbage are missed | Checked at the start, and by the probe of each listing of the objects |
| A read returns the last PUT | Objects count as lost | Checked at the start |
| A finished DELETE shows in reads and listings | `purged` is false | Checked at the start, and by a GET after each DELETE of a sweep |
| Continuation tokens | A listing of over 1,000 objects fails | The same. obstore cannot ask for smaller pages, so the start cannot check it |
| `Range` | Every read fails | Checked at the start |
| No versioning | `purged` is false | Checked every 10 s, as before |
| DeleteObjects | Every write fails | Not used |
| A DELETE of an absent key succeeds | A sweep never ends | Not assumed |
| An absent key gives `NoSuchKey` | It counts as an outage, which is safe | The start's check logs it |
| Path-style URLs, Signature Version 4, an ETag for each PUT | The first request fails | The same |
| A page that is not the last has 1,000 entries | Two error documents in a row can hide a directory | Unchanged: [see here](../bugs/s3-foreign-key-fails-listings.md) |
| No lifecycle rule, replication or backup | Objects are lost, or kept | Cannot be seen through the object API; documented |

A check at the start shows a service that is always late. It can miss one that is late only sometimes.

## Options

**Order.** Working without it was rejected. obstore parses an error document with status 200 as an empty last page, so a listing needs evidence of its end, and
an unordered one has none. Reading the raw reply would need a second S3 client with all four sources of credentials.

**DeleteObjects.** A fallback after `NotImplemented` would be a second path that few clusters run, and services differ in their error for it. Single
DELETE requests, 16 at a time, also removed the bisection that an absent key in a bulk request needed. Against a local Garage, in three alternate runs:

| Keys | DeleteObjects | DELETE |
|---|---|---|
| 5 | 7 to 18 ms | 7 to 10 ms |
| 200 | 0.60 to 0.84 s | 0.38 to 0.57 s |

That lost the result that DeleteObjects gives for each key. An independent test answered a DELETE with status 200 and an error document, and an erasure was
`purged` while four objects held its text. So a sweep now also reads each deleted key, which the table does not include.

On a remote service, 1,000 keys take 126 round trips in place of one; that was not measured. A sweep deletes by shard, usually a few keys.

## Cost

A start makes about 25 requests for each configured bucket. A versioned archive keeps their nine small versions.
