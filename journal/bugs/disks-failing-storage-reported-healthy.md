# The cluster was `healthy` although its storage failed

A store that nobody could call, a bucket that refused every request, a segment lost from the bucket and a quorum of two were all `healthy`.

Status: fixed.

## Found by

The independent tests of operations and of the guards.

## How it showed

`--wait-healthy` passed after a node had restarted with another host's certificate, and while 30 of 30 ingests failed on revoked permissions.
A failed export raised no `objects_lost`. `remove-node` cleared `quorum_too_small`.

## Cause

The leader judged a store only by its outgoing polls. Failed requests to the bucket were only logged, and with S3 nothing recorded a lost object.
`quorum_too_small` needed three current nodes.

## Fix

- Stores report the peers that do not answer their heartbeats, now with S3 too. One that most others cannot call is `store_down`.
- A failed upload, listing or deletion raises the new `bucket_failing`, until a check of the bucket succeeds 10 s after the last failure.
- A reader tells its store of an object that the bucket lacks, and so does each listing. The store reads the object if it is referenced, reports it as lost,
  and reads it again every 10 s.
- Removed nodes count towards the three. A first version used the quorum's generation, but that also rises when a small cluster changes its ports.
  A restore forgets removed nodes, so only the warning about two nodes remains after one.

## Cost

With S3, one heartbeat a second between each pair of stores. An idle cluster notices a failing bucket only at its next listing. Nothing scrubs the
contents of the bucket.

## Tests

- tests/control/test_health_verdict.py::test_store_that_polls_is_down_if_most_peers_cannot_call_it
- tests/control/test_health_verdict.py::test_quorum_of_two_stays_degraded_after_the_removal_of_the_lost_node
- tests/services/store/test_store_reports.py::test_bucket_error_is_reported_until_the_bucket_works
- tests/services/store/test_store_reports.py::test_object_that_a_read_misses_in_the_bucket_is_lost_until_it_returns
