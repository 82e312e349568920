# After a move of the bucket, two nodes with the old endpoint confirm each other

If the other supervisors did not answer, such a node acknowledged records that the cluster's bucket lacked (P7). Copy its new objects to that bucket.

Status: fixed.

- **Found by:** an independent test of release 0.7.0.
- **How it showed:** a and b moved, c and d did not, and the supervisors of a and b were paused. Node d answered 200 for a record that only the old bucket had.
- **Cause:** `check_upload_endpoint` skipped the probe if every peer that answered had this node's endpoint, however few they were.
- **Fix:** [a majority of the running members must have read a probe](../decisions/bucket-confirmation.md), before each upload. An earlier fix that still compared endpoints was dropped, because a change to an alias invalidated its result.
- **Tests:** `tests/system/test_bucket_move.py::test_two_nodes_with_the_old_endpoint_do_not_confirm_each_other[ab]`.
