"""Admits all predictions of one event-loop iteration with one lease check, or makes them wait for a version.

The clock and the round number are read after the requests were (I5, I7). The applied version never falls, so a request
stays admitted while it waits in the scoring queue.
"""

import asyncio
import functools
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

from expunge.control.quorum.lease import Lease
from expunge.errors import ExpungeError, NotFoundError, OverloadedError, UnavailableError
from expunge.services.clock import read_lease_clock
from expunge.services.predictor.metrics import PredictorMetrics
from expunge.services.predictor.refusals import RefusalPacer
from expunge.services.predictor.request_groups import Encoder, RequestGroup, Responder
from expunge.services.predictor.responses import UnpromotedEnsembleError
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.scoring_queue import NO_LEASE_ERROR, ScoringQueue
from expunge.services.predictor.versions import VersionLoader

# A predictor whose requests have all waited this long for a newer version stops delaying acknowledgments.
PROMISE_DELAY_SECONDS = 0.05


class WaitLimits(NamedTuple):
    # Longer than the load of a version.
    timeout_seconds: float = 2
    max_request_count: int = 65536
    max_body_bytes: int = 256 * 1024**2


class PredictionBatcher:
    def __init__(
        self,
        lease: Lease,
        loader: VersionLoader,
        rounds: RoundRunner,
        metrics: PredictorMetrics,
        limits: WaitLimits,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._lease = lease
        self._loader = loader
        self._rounds = rounds
        self._limits = limits
        refusals = RefusalPacer(tasks)
        self._create_queue = functools.partial(ScoringQueue, lease, loader, rounds, metrics, refusals, tasks)
        self._queue = self._create_queue(ensemble_name=None)
        # Shadow traffic has its own queues, so that a slow model does not fill that of the promoted ensemble.
        self._named_queues: dict[str, ScoringQueue] = {}
        self._loop = asyncio.get_running_loop()
        self._new_groups: dict[int | tuple[int | None, str] | None, RequestGroup] = {}
        self._waiting_groups: list[RequestGroup] = []
        self.waiting_request_count = 0
        self._waiting_body_bytes = 0
        self._last_admission_time = -math.inf
        self._is_flush_scheduled = False
        self._has_state_changed = False
        loader.load_listeners.append(self.check_waiting_requests)
        rounds.finish_listeners.append(self.check_waiting_requests)

    def submit_request(
        self,
        connection: Responder,
        index: int,
        inputs: Sequence[Any],
        body_size: int,
        min_version: int | None,
        encoder: Encoder,
        ensemble_name: str | None,
    ) -> None:
        """Queue validated `inputs`. The request is answered in a later step of the event loop."""
        key = min_version if ensemble_name is None else (min_version, ensemble_name)
        group = self._new_groups.get(key)
        if group is None:
            group = self._new_groups[key] = RequestGroup(min_version, read_lease_clock(), ensemble_name=ensemble_name)
            self._schedule_flush()
        group.requests.append((connection, index, len(inputs), body_size, encoder))
        group.inputs.extend(inputs)
        group.body_bytes += body_size

    def get_extra_feature_count(self) -> int | None:
        """Return the length of the vectors that a request may have beside its texts. Other ensembles ignore them.

        Return None if the catalog may lack the ensemble that takes them: it is that of the configuration file, or of a
        predictor that is cut off.
        """
        count = max(item.specification.ensemble.extra_feature_count for item in self._loader.catalog.ensembles)
        is_known = self._loader.applied is not None and (count or self._lease.is_held(read_lease_clock()))
        return count if is_known else None

    def check_waiting_requests(self) -> None:
        """Call this when the lease or the version changes, and periodically for the timeout."""
        if self._waiting_groups:
            self._has_state_changed = True
            self._schedule_flush()

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        lease, now = self._lease, read_lease_clock()
        groups = list(self._new_groups.values())
        self._new_groups.clear()
        running_time = self._rounds.running_clock.read_time(now)
        for group in groups:
            group.arrival_round_number, group.arrival_running_time = lease.started_round_number, running_time
        new_group_count = len(groups)
        if self._has_state_changed:
            groups = self._waiting_groups + groups
            self._waiting_groups, self._has_state_changed = [], False
            self.waiting_request_count = self._waiting_body_bytes = 0
        ready_groups = []
        for group_index, group in enumerate(groups):
            if lease.can_answer(group.min_version, group.arrival_round_number, now):
                self._last_admission_time = now
                if group.ensemble_name is None:
                    ready_groups.append(group)
                else:
                    self._submit_named_group(group, group.ensemble_name, now)
            elif self._defer_group(group, now) and group_index >= len(groups) - new_group_count:
                self._rounds.request_round()
        if ready_groups:
            self._queue.submit_groups(ready_groups, now)
        elif self._waiting_groups:
            self._promise_required_version(now)

    def _promise_required_version(self, now: float) -> None:
        """Stop serving the applied version if no client accepts it any more. A client that still does keeps it (P4)."""
        if now < max(self._last_admission_time, self._waiting_groups[0].arrived_at) + PROMISE_DELAY_SECONDS:
            return
        is_idle = all(queue.is_idle() for queue in (self._queue, *self._named_queues.values()))
        if is_idle and self._lease.promise_min_version():
            self._rounds.report_progress()

    def _submit_named_group(self, group: RequestGroup, name: str, now: float) -> None:
        catalog = self._loader.catalog
        try:
            definition, loaded = catalog.get_ensemble(name), self._loader.find_ensemble(name)
        except NotFoundError as error:
            group.refuse_requests(error)
            return
        if group.admitted_version is None:
            group.admitted_version = self._lease.applied_version
        is_promoted = definition.id == catalog.promoted_id
        if not definition.is_ready:
            group.refuse_requests(UnpromotedEnsembleError(f"ensemble {name} is still being built"))
        elif loaded is None or loaded.served.version < group.admitted_version:
            if is_promoted or not self._has_timed_out(group, now):
                self._defer_group(group, now)
            else:
                group.refuse_requests(UnpromotedEnsembleError(f"this predictor has not loaded ensemble {name}"))
        elif not is_promoted and not loaded.served.voting_shards:
            group.refuse_requests(UnpromotedEnsembleError(f"no shard of ensemble {name} votes"))
        else:
            if name not in self._named_queues:
                names, queues = [item.name for item in catalog.ensembles], self._named_queues
                self._named_queues = {key: queues.get(key) or self._create_queue(ensemble_name=key) for key in names}
            self._named_queues[name].submit_groups([group], now)

    def _has_timed_out(self, group: RequestGroup, now: float) -> bool:
        return self._rounds.running_clock.read_time(now) - group.arrival_running_time >= self._limits.timeout_seconds

    def _defer_group(self, group: RequestGroup, now: float) -> bool:
        """Make `group` wait and return True, or refuse it."""
        limits, has_timed_out = self._limits, self._has_timed_out(group, now)
        error: ExpungeError
        if not self._lease.is_held(now) and (has_timed_out or not self._rounds.request_renewal(now)):
            error = NO_LEASE_ERROR
        elif has_timed_out:
            target = "the latest served version" if group.min_version is None else f"version {group.min_version}"
            error = UnavailableError(f"this predictor did not reach {target} in {limits.timeout_seconds} s")
        elif self.waiting_request_count >= limits.max_request_count or self._waiting_body_bytes > limits.max_body_bytes:
            error = OverloadedError(
                "too many requests wait for the grantors; send Expunge-Min-Version to avoid the wait"
            )
        else:
            self._waiting_groups.append(group)
            self.waiting_request_count += len(group.requests)
            self._waiting_body_bytes += group.body_bytes
            return True
        group.refuse_requests(error)
        return False
