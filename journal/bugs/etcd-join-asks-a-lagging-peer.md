# A node with an empty disk exited while one etcd peer lagged

Status: fixed.

- **Found by:** [the lifecycle run](../decisions/lifecycle-run.md), in the fifth replacement of a machine.
- **How it showed:** etcd failed five times in 5 s with `member count is unequal`, and the supervisor exited with `etcd did not start`. An earlier run had one such failure, and went on. Nothing was lost.
- **Cause:** an empty etcd member asks the first peer that answers, in the order of their URLs, for the member list. That peer had applied the removal of the old member, and then nothing for 6 s. The supervisor had
  read the list from any peer, so it believed that the addition was visible. Why the peer stalled is not known: the machine was starved, and the removed member's address dropped every packet.
- **Fix:** the supervisor reads every peer's list, and starts etcd only once the peer that etcd will ask has the new member. An entry that has already run does not count, since it is the old member's.
- **Tests:** `tests/cluster/etcd/test_join.py` has the rule. No test forces the stall on real members.
