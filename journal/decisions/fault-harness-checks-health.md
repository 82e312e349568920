# The fault harness checks the health against the requests

## Problem

Every false verdict so far was found by a separate script or by reading. No fault run looked at the health, so none could fail for one.

## Decision

Each gateway is asked for its verdict once a second, outside the workload's random draws, so that existing seeds keep their requests.

| Verdict | Is false if | Allowance |
|---|---|---|
| `healthy`, three replies in a row | All erasures or all ingests at that gateway have failed | 13 s: `version_not_loaded`, the slowest problem, and a report's timeout |
| | All predictions at one listed node have failed | A lease and a report's timeout |
| `down`, every reply | Erasures, ingests and predictions succeed in both halves of the period, and no write there or SDK prediction fails | The same |

No allowance grows with the load. A stall can only remove evidence: 2 s without a call in progress ends a period of failures, and a period of successes needs calls that start and end within it.
The scenario `frozen_predictor` runs until the history rules out both verdicts, whatever they are, so its two planted bugs do not depend on timing.

| Tried | Result |
|---|---|
| The existing status calls | Their client gives up after 3 s, before the gateway's 503 with the verdict. |
| A status timeout of 2 s | On oversubscribed CPUs it gave `no_leader` in a cluster that had one. The check uses the default of 10 s. |
| Counting a synchronous erasure's timeout as a failure | Dropped before it fired: an acknowledgment may wait for a retrain in a healthy cluster. |

## Limits

A gateway that does not answer gives no verdict, and no other gateway reports it. A worker's predictor is not checked, since a lost worker is no problem.
Most faults of CI's campaigns end within the allowance, so there the first direction has little evidence. `--extra-seconds 18` gives it more.
