# An upgraded node did not start with a full `objects` mount

If `objects` was a mount of its own without free space, the first start after the upgrade failed with "store did not start". No release had this bug.

Status: fixed.

- **Found by:** a review of the restore fixes.
- **How it showed:** `up` exited on a directory without the two id files of 0.6.0, whose objects were on a full tmpfs.
- **Cause:** `load_disk_id` had to write `objects/.directory_id` and `first_objects_id` before the store could sweep.
- **Fix:** a node that has a `disk_id` and no `first_objects_id` starts under that id, and retries the writes with each heartbeat.
- **Cost:** until they succeed, a restart does not detect an unmounted `objects` directory. As in 0.5.0, a start needs room for `cluster.json` in the data directory.
- **Tests:** `tests/cluster/test_objects_directory_faults.py::test_upgraded_node_starts_with_a_full_objects_mount`.
