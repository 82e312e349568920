# A cluster starts on a copy of its bucket that lacks acknowledged records

If the cluster ran between the copy and the change of the endpoints, it went on without the records of that time (P7).

Status: fixed.

- **Found by:** asking what happens if the two nodes that keep the old endpoint are the majority, and are corrected later.
- **How it showed:** four nodes started on such a copy without an error.
- **Cause:** the nodes compared their buckets only with each other.
- **Fix:** [each node names a marker on its disk](../decisions/bucket-confirmation.md), and refuses a bucket without it.
- **Tests:** `tests/system/test_bucket_move.py::test_copy_from_before_the_last_stop_is_refused_until_it_is_repeated`.
