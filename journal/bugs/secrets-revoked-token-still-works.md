# A revoked or retired token still works

Status: fixed.

## Found by

The independent, model-run test of guards, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| Of eight `token revoke` commands at once, one exited 0 and left its token valid. | Each read and replaced the file without a lock, under one temporary name. | Every command that changes the file goes through `change_secrets`, which holds `flock` on its directory. The file itself cannot hold the lock, since it is replaced. |
| With one node down, a worker kept running on a retired `worker_token`. With a long lease it still accepted the retired `predict_token` after 45 s. | It needed a refusal from each of the three relays that it asks. | Two refusals suffice, and it does not wait for the third. One does not, since that node may only lack the new file. |
| `wait-secrets` reported success, while a drained node that still ran exported and erased for the revoked token. | The report lists the members, and a removed node's gateway and predictors stay in service. | The leader tells the gateways which removed nodes still poll it, and `wait-secrets` names each until it is stopped. |

The independent test of this fix paused the removed node for 4 s. The leader forgot it, and `wait-secrets` exited 0. A gateway now names it until it has been silent for 60 s. After a longer pause it could still be missed.

## Rejected

A gateway that answers 503 once its node is no member. `drain` follows its own progress through a gateway, which may be that one, and the node's predictors would need the same rule.

## Cost

`wait-secrets` fails beside a removed node that runs, even if that has the new file: the cluster has forgotten its address. A leader of 0.8.0 names none.

A worker with a long lease that reaches no node still accepts the tokens that it last knew, for that lease. Nothing can tell it otherwise, and answering while cut off is the lease's purpose.

## Tests

- `tests/system/test_revocations.py`
- `tests/services/test_relay_client.py::test_only_a_final_error_is_not_reported_as_unavailability`, which had pinned the old rule
