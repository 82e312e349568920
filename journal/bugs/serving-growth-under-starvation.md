# On starved CPUs, a predictor can fall behind while many nodes join

Status: open. `tests/services/test_sum_distribution.py::test_late_changed_model_is_used_while_the_whole_sum_is_slower` scripts the delays that the logs show.

- **Found by:** [the lifecycle run](../decisions/lifecycle-run.md), in two of its three growths from 5 to 12 nodes. All twelve shared six CPUs with other workloads.
- **How it showed:** one or two of the old predictors answered 503 (`did not reach version`, `holds no lease`) for 4 to 12 s. The others answered, and the SDK had no failure. No answer was stale.
- **What the logs show:** the changed models of one version missed `CHANGE_TIMEOUT_SECONDS`, so the predictor asked for a whole sum. That needs the reducers of the seven new nodes, which were still starting. Each later
  version waited for that sum for 1 s, and then asked for another, until the reducers answered `4 other sums are in progress`. The predictor stayed at one version for 11 s.
- **On 32 idle CPUs** it did not happen, in one run.
- **Candidates, both untried:** keep waiting for the changed models beside the whole sum, or leave a node out of the sums until it is ready.
