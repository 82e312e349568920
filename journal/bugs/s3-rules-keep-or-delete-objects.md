# A bucket's replication rule keeps purged records, and its lifecycle rule deletes live ones

Status: fixed, where the service states its rules.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

On a mock with a replication rule and no versioning, a deletion was confirmed. Garage accepted a lifecycle rule that expires every object after 30 days, and nothing noticed it.

## Cause

Only versioning was checked, which replication needs on AWS and MinIO, but not on every service. The manual called both rules undetectable.

## Fix

**Wrong guess** of two earlier entries: that obstore cannot sign a request with a query, so that a second S3 client is needed. `obstore.sign` takes no query, but it signs that of its endpoint. With the endpoint
`HOST/BUCKET?lifecycle#`, the object's path becomes the fragment. `storage/bucket/s3_documents.py` sends that URL with aiohttp, for every source of credentials. This is not documented, so two tests have Garage verify the signature.

| Bucket | Replication | Expiration | When |
|---|---|---|---|
| `[cluster.s3]` | Refused | Refused | Before a store's writes and deletions, at most every 60 s |
| The ledger archive | Allowed | Refused, since a restore would miss erasures | At a node's start |
| Backups | Refused | Allowed | In each run |

A rule counts if it is enabled, names no tag, and its prefix overlaps the keys. Ceph's reply does not say whether deletions follow, so the operator declares that with `bucket_replicates_deletions`.
I first put that key into `S3Config`. That struct is stored in the ledger and refuses unknown fields, so 0.8.0 could not have read it during an upgrade.

| Option | Verdict |
|---|---|
| botocore | Not built. Its credential chain would have to be restricted to the five configured sources a second time. |
| The headers `x-amz-expiration` and `x-amz-replication-status` of a probe | Not built. They need no permission, but miss a rule for a longer prefix or for larger objects. |
| Refusing a bucket that does not answer | Rejected. The policy in the manual of 0.8.0 lacks both permissions, so every such cluster would stop. |

## What remains

A service that refuses the request, or a copy that a tool such as `rclone` makes, shows nothing to any client.

## Cost

Two GETs a minute for each store that writes, for which its writes wait, at most 5 s. A signer takes 20 ms to create, once for each query. A bucket with such a rule stops ingest and purges until the operator acts.

## Tests

- `tests/storage/bucket/test_bucket_replication.py`
