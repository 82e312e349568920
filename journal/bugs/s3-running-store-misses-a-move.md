# A store that runs through a move of the bucket keeps uploading to the old one

If one node outside the quorum was not stopped for the move, it acknowledged records that the cluster's bucket lacked (P7).

Status: fixed.

- **Found by:** reading, during the fix of [a related loss](s3-minority-confirms-the-old-bucket.md).
- **How it showed:** a, b and c restarted with the new endpoint. The next record through d was only in the old bucket.
- **Cause:** a store checked its bucket once in the life of its process.
- **Fix:** [a majority of the running members must have read a probe](../decisions/bucket-confirmation.md), before each upload.
- **Tests:** `tests/system/test_bucket_move.py::test_node_that_runs_through_the_move_stops_uploading`.
