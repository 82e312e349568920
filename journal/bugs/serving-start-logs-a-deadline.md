# A predictor logs "an erasure is at its deadline" at a plain start

Status: fixed.

**Found by** [a run at full size](../decisions/large-runs.md#a-crash-of-all-nodes-under-load), in its logs.

**How it showed.** Just before its first answer, a predictor logged that no leader had enforced an erasure at its deadline. None was near one. After one crash, 25 of 48 predictors did so.

**Cause.** The grantors refuse a predictor's first round with a loaded version, because it has confirmed none yet. That reply lets it apply the version, and the next round gets the lease. In between, `describe_lapse`
compared the required version with the one that was applied by then, found no lag, and gave the last remaining reason. Only the message was wrong.

**Fix.** The reason comes from the version that the refused round had confirmed.

**Test.** `tests/control/quorum/test_lease.py::test_refusal_of_the_first_round_is_not_attributed_to_a_deadline_once_its_version_is_applied`. No log of the 48 nodes had the message afterwards.

**Cost.** None.
