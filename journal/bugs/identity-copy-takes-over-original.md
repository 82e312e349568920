# A copied data directory took over the running original

A copy of the directory of `up`, started on other ports, gave the original its quorum. The original then followed the copy's leader, applied its erasures and deleted its own records.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

The original's `quorum.json` had the copy's ports. Once the copy was deleted, the original had no leader, and its manifests were gone.

## Cause

A start on other ports raises the quorum's generation. The copy's leader sent that record to the members in its state, which still had
the original's addresses until the copy's stores had polled. The original accepts the same token, and the highest generation wins.

## Fix

A leader takes the addresses of the stores of `up` from its configuration when it loads the state. A supervisor of `up` also refuses a
quorum whose members are not its own nodes. By reading, that second check alone is not enough: the copy's processes would still be told to
write objects to the original's stores until their own had polled.

## Cost

None known. An original that has already adopted a copy's quorum is not repaired.

## Tests

- tests/system/test_cluster_identity.py::test_copy_on_other_ports_leaves_the_running_original_alone
- tests/cluster/test_copied_directory.py::test_leader_of_a_copy_lists_no_store_of_the_original
- tests/cluster/test_copied_directory.py::test_original_ignores_the_quorum_of_a_copy
