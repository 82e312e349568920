"""The removed nodes that may still run. They accept the tokens of their own secrets file, so `wait-secrets` names them.

The names are in the state, so a node that is paused stays known through a failover and a gateway's restart.
"""

import math
from collections.abc import Mapping

from expunge.control.nodes.membership import Membership
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.control.versions.predictors import PREDICTOR_TIMEOUT_SECONDS, PredictorRegistry

# A removed node that has been silent for a shorter time may only be paused.
REMOVED_NODE_TIMEOUT_SECONDS = 60
RUNNING_REMOVED_NAMES_KEY = "running-removed-names"
RUNNING_REMOVED_NAMES_CLUSTER_VERSION = 2


class RemovedNodeTracker:
    def __init__(
        self,
        write_batch: WriteBatch,
        stored: Mapping[str, bytes],
        membership: Membership,
        predictors: PredictorRegistry,
        now: float,
    ) -> None:
        self._write_batch = write_batch
        self._membership = membership
        self._predictors = predictors
        self._saved_names = next(load_values(stored, RUNNING_REMOVED_NAMES_KEY, tuple[str, ...]), ())
        # By node name, when it last had a predictor. Members are included, because a paused node can be removed.
        # The previous leader's times are not stored, so any member may have had one until this term began.
        self._seen_times = dict.fromkeys((*self._saved_names, *membership.members), now)
        self._sample_time = -math.inf

    def list_running_names(self) -> tuple[str, ...]:
        if not self._membership.count_removed_nodes():
            return ()
        return tuple(sorted(filter(self._membership.is_removed, self._seen_times)))

    def update_names(self, cluster_version: int, now: float) -> None:
        if now >= self._sample_time + PREDICTOR_TIMEOUT_SECONDS / 4:
            self._sample_time, min_time = now, now - REMOVED_NODE_TIMEOUT_SECONDS
            self._seen_times = {name: time for name, time in self._seen_times.items() if time > min_time}
            self._seen_times |= {item.poll.node_name: now for item in self._predictors.list_predictors()}
        names = self.list_running_names()
        if names != self._saved_names and cluster_version >= RUNNING_REMOVED_NAMES_CLUSTER_VERSION:
            self._saved_names = names
            self._write_batch.save(RUNNING_REMOVED_NAMES_KEY, names or None)
