"""Shares the model's time between admitted requests, and refuses the excess with 429.

The requests of one event-loop iteration normally form one quick batch, which runs at once. Otherwise each enters one of
two queues. Short requests are batched in order of arrival. Long ones are scored in chunks, two requests at a time,
and leave most of the time to short requests while those arrive. journal/decisions/overload.md has the measurements.
"""

import asyncio
import copy
import functools
import math
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from expunge.control.quorum.lease import Lease
from expunge.errors import ExpungeError, NoCleanModelError, NotFoundError, UnavailableError
from expunge.models.base import Array
from expunge.models.kernels.decisions import decide_labels
from expunge.services.clock import read_lease_clock
from expunge.services.plug_ins.serving_process import ConcurrentCrashError, FatalCallError, PlugInUnavailableError
from expunge.services.predictor.metrics import PredictorMetrics
from expunge.services.predictor.plug_in_host import PinnedEnsemble
from expunge.services.predictor.refusals import TYPICAL_REQUEST_SECONDS, RefusalPacer
from expunge.services.predictor.remote_ensembles import LogitCache
from expunge.services.predictor.request_groups import RequestGroup, ServedVersion
from expunge.services.predictor.responses import UnpromotedEnsembleError
from expunge.services.predictor.rounds import RoundRunner
from expunge.services.predictor.scoring import MAX_INLINE_SECONDS, Scorer, is_remote
from expunge.services.predictor.suspect_inputs import SuspectInputs
from expunge.services.predictor.versions import LoadedEnsemble, VersionLoader

# The inputs of a full batch cost this many calls, so at most 1/17 of the model's time goes to the calls' fixed cost.
BATCH_CALL_COUNT = 16
# The model is idle while a batch passes between the threads, which takes milliseconds on a busy machine.
MIN_THREAD_BATCH_SECONDS = 0.03
# Applying and confirming a version takes several iterations, each of which would otherwise wait for an inline batch.
ITERATIONS_BETWEEN_BATCHES = 4
# This bounds the responses that one iteration writes, and so the requests that their clients send next.
MAX_BATCH_REQUEST_COUNT = 128
# The same while nothing is queued. Small batches cost a built-in model a tenth of its capacity.
MAX_UNQUEUED_REQUEST_COUNT = 1024
# A request is long if its inputs cost more than this many calls, and this time. It then gains little from a batch.
LONG_CALL_COUNT = 8
MIN_LONG_SECONDS = 0.0005
# The same for the size of a chunk, while short requests are arriving. Otherwise a chunk is a full batch.
CHUNK_CALL_COUNT = 2
MIN_CHUNK_SECONDS = 0.0002
SHORT_TRAFFIC_SECONDS = 1
# A chunk that has delayed a short request is followed by a pause of this many times its duration.
CHUNK_PAUSE_RATIO = 3
MAX_CHUNK_PAUSE_SECONDS = 0.03
# The short queue absorbs a burst of this much work. Once it has not been empty for as long, the load exceeds the
# capacity, and a longer queue than STANDING_SECONDS or STANDING_BATCH_COUNT batches would only add latency.
BURST_SECONDS = 0.5
STANDING_SECONDS = 0.15
STANDING_BATCH_COUNT = 4
# Only the long requests that have started hold a version, for which an acknowledgment waits. The second lets
# others pass a very long one.
MAX_STARTED_LONG_COUNT = 2
MAX_LONG_BODY_BYTES = 256 * 1024**2
NO_LEASE_ERROR = UnavailableError("this predictor holds no lease")
# A request whose pin is revoked starts again on the applied version, at most this many times. An attempt that added
# a chunk to `LongRequest.logit_caches` does not count.
MAX_RESTART_COUNT = 2
RESTART_LIMIT_ERROR = UnavailableError(
    f"erasures replaced the version {MAX_RESTART_COUNT + 1} times while this request was scored; send fewer inputs"
)
LEASE_POLL_SECONDS = 0.005
# A plug-in's short batch may hang. Later ones start beside it after this time, plus that of STANDING_BATCH_COUNT
# batches. At most MAX_CONCURRENT_BATCH_COUNT run at once.
STALLED_BATCH_SECONDS = 0.5
MAX_CONCURRENT_BATCH_COUNT = 4
# The requests of a batch that has ended a plug-in's process wait this long for new processes, in total.
PROCESS_TIMEOUT_SECONDS = 30


@dataclass(slots=True)
class LongRequest:
    """All chunks use one version, which stays pinned until the last has been scored (I6)."""

    group: RequestGroup
    loaded: LoadedEnsemble
    pinned_version: int
    bytes_per_input: float
    estimated_seconds: float
    # The scores of each chunk so far, and their number of inputs.
    chunk_scores: list[Array] = field(default_factory=list)
    scored_count: int = 0
    restart_count: int = 0
    # One for each chunk that any attempt has sent to a plug-in with separate voters. A later attempt repeats these
    # chunks, and calls only the voters that have changed.
    logit_caches: list[LogitCache] = field(default_factory=list)
    has_added_cache: bool = False


class ScoringQueue:
    def __init__(
        self,
        lease: Lease,
        loader: VersionLoader,
        rounds: RoundRunner,
        metrics: PredictorMetrics,
        refusals: RefusalPacer,
        tasks: asyncio.TaskGroup,
        ensemble_name: str | None,
    ) -> None:
        """With `ensemble_name` None, the queue follows the promotions."""
        self._ensemble_name = ensemble_name
        self._calibrated_ensemble_id: int | None = None
        self._lease = lease
        self._loader = loader
        self._rounds = rounds
        self._metrics = metrics
        self._refusals = refusals
        self._tasks = tasks
        self._scorer = Scorer()
        # The further thread is for long requests. The default executor is left to the loading of versions.
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_BATCH_COUNT + 1, "scoring")
        self._remote_batches: set[asyncio.Task[None]] = set()
        # A crash fails every running call, so an isolated request must not run beside a batch of the queue.
        self._short_batch_lock = asyncio.Lock()
        self._suspect_inputs = SuspectInputs()
        self._isolation_tasks: set[asyncio.Task[None]] = set()
        self._uncalibrated_groups: list[RequestGroup] = []
        # Each short request with its estimated seconds.
        self._short_requests: deque[tuple[RequestGroup, float]] = deque()
        self._short_queue_seconds = 0.0
        # None while no task serves the short queue.
        self._short_busy_since: float | None = None
        self._last_short_time = -math.inf
        # Infinite unless a failed batch is being bisected. `_short_queue_seconds` has no estimate of that work.
        self._bisection_start_time = math.inf
        # The long requests that have not started, each with its estimated seconds, and those that have.
        self._long_requests: deque[tuple[RequestGroup, float]] = deque()
        self._started_requests: deque[LongRequest] = deque()
        # These two cover both.
        self._long_queue_seconds = 0.0
        self._long_body_bytes = 0

    def is_idle(self) -> bool:
        """Return whether every request that was submitted has its answer."""
        has_long_requests = self._long_requests or self._started_requests
        has_short_requests = self._short_busy_since is not None or self._remote_batches or self._isolation_tasks
        return not (has_short_requests or has_long_requests or self._uncalibrated_groups)

    def submit_groups(self, groups: list[RequestGroup], now: float) -> None:
        """Answer `groups`, which the lease has admitted at the applied version, at that version or a later one."""
        loaded = self._select_version(groups, now)
        if loaded is None:
            return
        scorer, (ensemble_id, served, ensemble) = self._scorer, loaded
        if ensemble_id != self._calibrated_ensemble_id:
            self._calibrated_ensemble_id = ensemble_id
            scorer.discard_calibration()
        if not scorer.is_calibrated(ensemble):
            if not self._uncalibrated_groups:
                self._tasks.create_task(self._calibrate_scorer(loaded))
            self._uncalibrated_groups += groups
            return
        inputs, body_bytes = _concatenate_inputs(groups)
        if not (self._short_requests or is_remote(ensemble)) and self._can_answer_at_once(
            groups, len(inputs), body_bytes
        ):
            self._last_short_time = now
            scores = scorer.compute_scores(ensemble, served.config, inputs, body_bytes)
            if not _is_shared_failure(groups, scores):
                self._send_scores(groups, served, scores)
                return
        for part in (part for group in groups for part in group.split_requests(MAX_BATCH_REQUEST_COUNT)):
            self._queue_requests(part, now)

    def _can_answer_at_once(self, groups: list[RequestGroup], input_count: int, body_bytes: int) -> bool:
        if input_count == 1 or (input_count <= MAX_UNQUEUED_REQUEST_COUNT and input_count == _count_requests(groups)):
            return self._scorer.can_run_inline(input_count, body_bytes)
        # One of these requests may be long.
        max_seconds = min(MAX_INLINE_SECONDS, self._get_long_seconds())
        is_quick = self._scorer.can_run_inline(input_count, body_bytes, max_seconds)
        return is_quick and _count_requests(groups) <= MAX_UNQUEUED_REQUEST_COUNT

    def _queue_requests(self, group: RequestGroup, now: float) -> None:
        """A group that is short as a whole stays whole, because splitting it costs more than a built-in model."""
        seconds = self._scorer.estimate_seconds(len(group.inputs), group.body_bytes)
        if len(group.inputs) == 1 or seconds <= self._get_long_seconds():
            self._queue_short_requests(group, seconds + len(group.requests) * TYPICAL_REQUEST_SECONDS, now)
        elif len(group.requests) == 1:
            self._queue_long_request(group, seconds, now)
        else:
            for part in group.split_requests(len(group.requests) // 2):
                self._queue_requests(part, now)

    def _select_version(self, groups: list[RequestGroup], now: float) -> LoadedEnsemble | None:
        """Return the ensemble that answers now, or refuse `groups`."""
        error: ExpungeError = NO_LEASE_ERROR
        if self._lease.is_held(now):
            try:
                loaded = self._loader.find_ensemble(self._ensemble_name)
            except NotFoundError as deletion_error:
                error = deletion_error
            else:
                if loaded is not None and loaded.served.voting_shards:
                    return loaded
                error = NoCleanModelError(f"no shard votes in version {self._lease.applied_version}")
                catalog, name = self._loader.catalog, self._ensemble_name
                if name is not None and catalog.get_ensemble(name).id != catalog.promoted_id:
                    error = UnpromotedEnsembleError(f"no shard of ensemble {name} votes")
        for group in groups:
            group.refuse_requests(error)
        return None

    async def _calibrate_scorer(self, loaded: LoadedEnsemble) -> None:
        error = await self._scorer.calibrate_costs(loaded.ensemble, loaded.served.config)
        now = await self._wait_for_renewal()
        groups, self._uncalibrated_groups = self._uncalibrated_groups, []
        if error is None:
            self.submit_groups(groups, now)
        else:
            self._send_scores(groups, loaded.served, self._convert_error(loaded, error))

    def _convert_error(self, loaded: LoadedEnsemble, error: ExpungeError) -> ExpungeError:
        if isinstance(error, UnavailableError) and loaded.id != self._loader.catalog.promoted_id:
            return UnpromotedEnsembleError(f"ensemble {loaded.served.ensemble_name} cannot answer: {error}")
        return error

    def _record_fatal_call(self, loaded: LoadedEnsemble, inputs: list[Any], error: FatalCallError) -> ExpungeError:
        """Return the error for a request with `inputs`. It is retryable while another call may have been the cause."""
        is_cause = not isinstance(error, ConcurrentCrashError) or self._suspect_inputs.contains_any(inputs)
        self._suspect_inputs.add_inputs(inputs)
        return error if is_cause else self._convert_error(loaded, PlugInUnavailableError(str(error)))

    def _get_batch_seconds(self) -> float:
        min_seconds = MAX_INLINE_SECONDS if self._scorer.has_quick_calls() else MIN_THREAD_BATCH_SECONDS
        return max(min_seconds, BATCH_CALL_COUNT * self._scorer.call_seconds)

    def _get_long_seconds(self) -> float:
        return max(MIN_LONG_SECONDS, LONG_CALL_COUNT * self._scorer.call_seconds)

    def _get_chunk_seconds(self) -> float:
        return max(MIN_CHUNK_SECONDS, CHUNK_CALL_COUNT * self._scorer.call_seconds)

    async def _run_batch(
        self, loaded: LoadedEnsemble, inputs: list[Any], body_bytes: float, is_cached: bool = False
    ) -> Array | ExpungeError:
        """The duration of a batch that `is_cached` must not change the estimates."""
        scorer = copy.copy(self._scorer) if is_cached else self._scorer
        compute_scores = functools.partial(
            scorer.compute_scores, loaded.ensemble, loaded.served.config, inputs, body_bytes
        )
        if is_remote(loaded.ensemble) or not self._scorer.can_run_queued_batch_inline(len(inputs), body_bytes):
            scores = await asyncio.get_running_loop().run_in_executor(self._executor, compute_scores)
            return self._convert_error(loaded, scores) if isinstance(scores, ExpungeError) else scores
        start_cpu_seconds = time.thread_time()
        scores = compute_scores()
        self._refusals.model_seconds += time.thread_time() - start_cpu_seconds
        return scores

    async def _wait_for_renewal(self) -> float:
        """Wait if the lease has just ended. Return the time for the lease check, which a pause may follow."""
        while not self._lease.is_held(now := read_lease_clock()) and self._rounds.request_renewal(now):
            await asyncio.sleep(LEASE_POLL_SECONDS)
        return now

    # Short requests

    def _queue_short_requests(self, group: RequestGroup, seconds: float, now: float) -> None:
        self._last_short_time = now
        if self._short_busy_since is None:
            self._short_busy_since = now
            self._tasks.create_task(self._serve_short_requests())
        max_seconds = BURST_SECONDS if now < self._short_busy_since + BURST_SECONDS else STANDING_SECONDS
        is_full = self._short_queue_seconds >= max(max_seconds, STANDING_BATCH_COUNT * self._get_batch_seconds())
        if is_full or (self._short_requests and self._is_bisection_overdue(now)):
            self._refusals.refuse_requests(group)
        else:
            self._short_requests.append((group, seconds))
            self._short_queue_seconds += seconds

    async def _serve_short_requests(self) -> None:
        while self._short_requests:
            if groups := [group for group in self._take_short_batch() if not _is_abandoned(group)]:
                async with self._short_batch_lock:
                    await (self._start_remote_batch if self._scorer.is_remote else self._answer_short_batch)(groups)
        self._short_busy_since = None

    async def _start_remote_batch(self, groups: list[RequestGroup]) -> None:
        """Return once `groups` are answered, or once their batch has stalled and another one may start."""
        self._remote_batches.add(task := self._tasks.create_task(self._answer_short_batch(groups)))
        task.add_done_callback(self._remote_batches.discard)
        await asyncio.wait([task], timeout=STALLED_BATCH_SECONDS + STANDING_BATCH_COUNT * self._get_batch_seconds())
        if len(self._remote_batches) >= MAX_CONCURRENT_BATCH_COUNT:
            await asyncio.wait(self._remote_batches, return_when=asyncio.FIRST_COMPLETED)

    async def _answer_short_batch(self, groups: list[RequestGroup]) -> None:
        """Bisect a batch on which the model fails, so that only the requests that cause the error get it.

        After BURST_SECONDS, and the calls that isolate one failing request, the unanswered requests get 429.
        """
        batches, call_count = [groups], 0
        min_call_count = 1 + 2 * math.ceil(math.log2(_count_requests(groups)))
        while batches and (call_count < min_call_count or not self._is_bisection_overdue(read_lease_clock())):
            batch = batches.pop()
            call_count += 1
            if not await self._score_short_batch(batch):
                self._bisection_start_time = min(self._bisection_start_time, read_lease_clock())
                parts = [part for group in batch for part in group.split_requests(1)]
                batches += [parts[len(parts) // 2 :], parts[: len(parts) // 2]]
            for _ in range(ITERATIONS_BETWEEN_BATCHES):
                await asyncio.sleep(0)
        for batch in batches:
            for group in batch:
                self._refusals.refuse_requests(group)
        self._bisection_start_time = math.inf

    def _is_bisection_overdue(self, now: float) -> bool:
        return now > self._bisection_start_time + BURST_SECONDS

    async def _score_short_batch(self, groups: list[RequestGroup]) -> bool:
        """Answer `groups`. Return False, and answer nothing, if the model fails, or may crash, on several requests."""
        inputs, body_bytes = _concatenate_inputs(groups)
        if self._suspect_inputs.contains_any(inputs) and _count_requests(groups) > 1:
            return False
        for _ in range(MAX_RESTART_COUNT + 1):
            if (loaded := self._select_version(groups, await self._wait_for_renewal())) is None:
                return True
            pinned_version = self._loader.pin_version()
            scores = await self._run_batch(loaded, inputs, body_bytes)
            if isinstance(scores, FatalCallError):
                scores = self._record_fatal_call(loaded, inputs, scores)
                if _count_requests(groups) > 1:
                    self._loader.unpin_version(pinned_version)
                    self._isolation_tasks.add(task := self._tasks.create_task(self._isolate_requests(groups)))
                    task.add_done_callback(self._isolation_tasks.discard)
                    return True
            elif not isinstance(scores, ExpungeError):
                self._suspect_inputs.discard_inputs(inputs)
            if not self._loader.is_pin_revoked(pinned_version):
                if is_answered := not _is_shared_failure(groups, scores):
                    self._send_scores(groups, loaded.served, scores)
                self._loader.unpin_version(pinned_version)
                return is_answered
        for group in groups:
            group.refuse_requests(RESTART_LIMIT_ERROR)
        return True

    async def _isolate_requests(self, groups: list[RequestGroup]) -> None:
        """Score each request of a fatal call alone in a new process, so that only the one that ends it gets 500."""
        deadline = read_lease_clock() + PROCESS_TIMEOUT_SECONDS
        parts = deque(part for group in groups for part in group.split_requests(1))
        while parts:
            async with self._short_batch_lock:
                while parts and (not self._lacks_process() or read_lease_clock() > deadline):
                    if not _is_abandoned(part := parts.popleft()):
                        await self._start_remote_batch([part])
            await asyncio.sleep(LEASE_POLL_SECONDS if parts else 0)

    def _lacks_process(self) -> bool:
        try:
            loaded = self._loader.find_ensemble(self._ensemble_name)
        except NotFoundError:
            return False
        return bool(loaded and isinstance(loaded.ensemble, PinnedEnsemble) and not loaded.ensemble.host.has_process())

    def _take_short_batch(self) -> list[RequestGroup]:
        groups: list[RequestGroup] = []
        remaining_seconds = self._get_batch_seconds()
        while self._short_requests and remaining_seconds > 0:
            group, seconds = self._short_requests.popleft()
            groups.append(group)
            remaining_seconds -= seconds
            self._short_queue_seconds -= seconds
        if not self._short_requests:
            self._short_busy_since, self._short_queue_seconds = read_lease_clock(), 0
        return groups

    # Long requests

    def _queue_long_request(self, group: RequestGroup, seconds: float, now: float) -> None:
        is_full = self._long_queue_seconds > BURST_SECONDS and len(self._started_requests) == MAX_STARTED_LONG_COUNT
        if is_full or self._long_body_bytes > MAX_LONG_BODY_BYTES:
            self._refusals.refuse_requests(group)
            return
        was_idle = not self._started_requests
        self._long_requests.append((group, seconds))
        self._count_long_request(group, seconds, 1)
        self._start_long_requests(now)
        if was_idle and self._started_requests:
            self._tasks.create_task(self._serve_long_requests())

    def _count_long_request(self, group: RequestGroup, seconds: float, sign: int) -> None:
        self._long_queue_seconds += sign * seconds
        self._long_body_bytes += sign * group.body_bytes

    async def _serve_long_requests(self) -> None:
        start_time = end_time = read_lease_clock()
        while self._started_requests:
            # The requests that arrived during the last chunk are submitted in the second iteration.
            for _ in range(2):
                await asyncio.sleep(0)
            if self._last_short_time > start_time or self._short_requests:
                await asyncio.sleep(min(CHUNK_PAUSE_RATIO * (end_time - start_time), MAX_CHUNK_PAUSE_SECONDS))
            request = self._started_requests[0]
            now = await self._wait_for_renewal()
            if _is_abandoned(request.group):
                self._started_requests.popleft()
                self._count_long_request(request.group, request.estimated_seconds, -1)
                self._loader.unpin_version(request.pinned_version)
                self._start_long_requests(now)
                continue
            start_time, is_revoked = now, self._loader.is_pin_revoked(request.pinned_version)
            error = None if is_revoked else await self._score_chunk(request, now)
            end_time = read_lease_clock()
            now = await self._wait_for_renewal()
            is_revoked = self._loader.is_pin_revoked(request.pinned_version)
            if error is None and not is_revoked and request.scored_count < len(request.group.inputs):
                self._started_requests.rotate(-1)
                continue
            self._started_requests.popleft()
            restart_count = request.restart_count + (not request.has_added_cache)
            if is_revoked and restart_count <= MAX_RESTART_COUNT:
                self._start_long_request(
                    request.group, request.estimated_seconds, restart_count, request.logit_caches, now
                )
            else:
                self._count_long_request(request.group, request.estimated_seconds, -1)
                result = RESTART_LIMIT_ERROR if is_revoked else error or np.concatenate(request.chunk_scores)
                self._send_scores([request.group], request.loaded.served, result)
                self._loader.unpin_version(request.pinned_version)
            self._start_long_requests(now)

    def _start_long_requests(self, now: float) -> None:
        while self._long_requests and len(self._started_requests) < MAX_STARTED_LONG_COUNT:
            self._start_long_request(*self._long_requests.popleft(), restart_count=0, caches=[], now=now)

    def _start_long_request(
        self, group: RequestGroup, seconds: float, restart_count: int, caches: list[LogitCache], now: float
    ) -> None:
        if loaded := self._select_version([group], now):
            pinned_version, bytes_per_input = self._loader.pin_version(), group.body_bytes / len(group.inputs)
            request = LongRequest(group, loaded, pinned_version, bytes_per_input, seconds, restart_count=restart_count)
            request.logit_caches = caches
            self._started_requests.append(request)
        else:
            self._count_long_request(group, seconds, -1)

    async def _score_chunk(self, request: LongRequest, now: float) -> ExpungeError | None:
        """Append the scores of the next inputs of `request`."""
        start_index = request.scored_count
        if not self._lease.is_held(now):
            return NO_LEASE_ERROR
        has_short_traffic = now < self._last_short_time + SHORT_TRAFFIC_SECONDS
        seconds = self._get_chunk_seconds() if has_short_traffic else self._get_batch_seconds()
        input_count = math.ceil(seconds / self._scorer.estimate_seconds(1, request.bytes_per_input))
        loaded, caches, chunk_index = request.loaded, request.logit_caches, len(request.chunk_scores)
        is_cached = False
        if isinstance(loaded.ensemble, PinnedEnsemble) and loaded.ensemble.has_separate_voters():
            if not (is_cached := chunk_index < len(caches)):
                caches.append(LogitCache(input_count))
                request.has_added_cache = True
            input_count = caches[chunk_index].input_count
            loaded = loaded._replace(ensemble=loaded.ensemble.bind_logit_cache(caches[chunk_index]))
        inputs = request.group.inputs[start_index : start_index + input_count]
        body_bytes = len(inputs) * request.bytes_per_input
        scores = await self._run_batch(loaded, inputs, body_bytes, is_cached)
        if isinstance(scores, FatalCallError):
            return self._record_fatal_call(loaded, inputs, scores)
        if isinstance(scores, ExpungeError):
            return scores
        self._suspect_inputs.discard_inputs(inputs)
        request.chunk_scores.append(scores)
        request.scored_count += len(scores)
        return None

    def _send_scores(self, groups: list[RequestGroup], served: ServedVersion, scores: Array | ExpungeError) -> None:
        if isinstance(scores, ExpungeError):
            for group in groups:
                group.refuse_requests(scores)
            return
        labels, output_count = np.empty(scores.size, np.int8), len(served.output_names)
        counters = self._metrics.score_counts.get_counters(served.ensemble_name, served.output_names)
        has_nan = decide_labels(scores := scores.ravel(), served.thresholds, counters, labels)
        score_list, label_list, end = scores.tolist(), labels.tolist(), 0
        for group in groups:
            answered_count = len(group.requests)
            for connection, index, input_count, _, encoder in group.requests:
                start, end = end, end + input_count * output_count
                try:
                    if has_nan and math.isnan(sum(score_list[start:end])):
                        raise ExpungeError("the model returned NaN for an input")
                    connection.send_response(index, encoder(served, score_list[start:end], label_list[start:end]))
                except ExpungeError as error:
                    connection.send_error(index, error)
                    answered_count -= 1
            self._refusals.answer_count += answered_count
            self._metrics.count_answers(answered_count, len(group.inputs), read_lease_clock() - group.arrived_at)


def _concatenate_inputs(groups: list[RequestGroup]) -> tuple[list[Any], int]:
    """Return the inputs of `groups`, and the total size of their bodies."""
    if len(groups) == 1:
        return groups[0].inputs, groups[0].body_bytes
    return [value for group in groups for value in group.inputs], sum(group.body_bytes for group in groups)


def _is_abandoned(group: RequestGroup) -> bool:
    """Return whether no request of `group` can still receive its response."""
    return all(connection.is_closing() for connection, *_ in group.requests)


def _is_shared_failure(groups: list[RequestGroup], scores: Array | ExpungeError) -> bool:
    is_input_error = isinstance(scores, ExpungeError) and not isinstance(scores, UnavailableError | NoCleanModelError)
    return is_input_error and _count_requests(groups) > 1


def _count_requests(groups: list[RequestGroup]) -> int:
    return sum(len(group.requests) for group in groups)
