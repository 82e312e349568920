# After a move of the bucket, a node with the old endpoint uploads while its peers are silent

If the bucket was copied to another S3 server, a node that keeps the old endpoint acknowledges records that no other node can read (P7), if no
peer's supervisor answers from its start to its first upload. Copy its new objects to the bucket of the cluster.

Status: fixed.

## Found by

The independent check of [the fix for a moved bucket](s3-confirmation-outlives-a-move.md).

## How it showed

In three runs of three, the other supervisors were paused when the node started. Only the old bucket had the acknowledged record. Without the
pause, the node refused to start.

## Cause

`check_upload_endpoint` in `services/peer_storage.py` assumes that a peer without a report still has its recorded endpoint.

## Fix

The recorded probe counts only if a peer answers, or the node is the only member.

## Cost

A store's first upload after a start needs the supervisor of a peer.

## Tests

- `tests/system/test_bucket_confirmation_without_reports.py`
