# A clone's trial erasures reach its running original

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A cloned machine with the same host name, path and archive starts as the cluster. The original applies the clone's erasures at its next start.

## Cause

The clone has the location in the archive's claim, as a snapshot of the original has, and a snapshot must recover by itself.

## Proposed fix

Let the leader write a heartbeat with a nonce of its start, and refuse a start that sees it advance. Every start would wait for one interval. While the original is stopped, no fix is possible: the clone and a rollback have the same disks and the same archive.

No fix was attempted, for lack of time.

## Tests

- `tests/identity/test_undetected_histories.py::test_clone_writes_no_erasure_into_the_archive_of_a_running_original`
