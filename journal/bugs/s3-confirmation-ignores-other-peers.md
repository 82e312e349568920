# After a move of the bucket, a cached probe overrules a peer with the new endpoint

If two nodes kept the old endpoint, one of them acknowledged records that the cluster's bucket lacked (P7). Copy its new objects to that bucket.

Status: fixed.

- **Found by:** an independent test of release 0.7.0.
- **How it showed:** b and c had confirmed the bucket of d. After the move, c and d kept the old endpoint, and the supervisor of b was paused. Node a
  reported the new endpoint, and d still answered 200 for a record that only the old bucket had.
- **Cause:** `check_upload_endpoint` compared only the peers that `confirmed-bucket` named, and one of them sufficed.
- **Fix:** [a majority of the running members must have read a probe](../decisions/bucket-confirmation.md), before each upload.
- **Tests:** `tests/system/test_bucket_move.py::test_two_nodes_with_the_old_endpoint_do_not_confirm_each_other[b]`.
