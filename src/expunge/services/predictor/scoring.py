"""Scores batches, and estimates how long that takes."""

import asyncio
import logging
import math
import time
from typing import Any

import numpy as np

from expunge.config import EnsembleConfig
from expunge.errors import ExpungeError
from expunge.models.base import Array, Inputs, get_logit_shape
from expunge.models.ensemble import ServedEnsemble
from expunge.models.validation import create_probe_input
from expunge.services.plug_ins.process import PlugInError
from expunge.services.plug_ins.serving_process import FatalCallError, PlugInUnavailableError
from expunge.services.predictor.inputs import pack_inputs, pack_texts_with_features
from expunge.services.predictor.plug_in_host import PinnedEnsemble

logger = logging.getLogger(__name__)

# A batch that is expected to take longer runs in a thread, so that it delays neither other requests nor renewals.
MAX_INLINE_SECONDS = 0.002
# A model whose call is this quick loses little in batches of a few milliseconds, so its queued batches run on the event
# loop too. In a thread, one that holds the GIL would delay every callback of the loop by the 5 ms switch interval.
MAX_QUICK_CALL_SECONDS = 0.0004
MAX_QUICK_BATCH_SECONDS = 0.01
PROBE_COUNT = 3
MAX_INLINE_PROBE_SECONDS = 0.02
# What a real batch costs beyond the fastest probe: packing, and caches that other work has evicted.
CALL_OVERHEAD_SECONDS = 50e-6
# The cost of a call is measured again when the number of voters has changed by this factor.
MAX_VOTER_COUNT_RATIO = 1.5
TYPICAL_INPUT_BYTES = 100
# A rate is corrected in proportion to its share of an estimate, so one that reached 0 could never rise again.
MIN_INPUT_SECONDS = 1e-7
MIN_BYTE_SECONDS = 1e-9
# One batch changes a rate by at most this factor, because its thread may have been preempted.
MAX_CORRECTION_RATIO = 2


def is_remote(ensemble: ServedEnsemble) -> bool:
    """Return whether `ensemble` scores in a plug-in's process. That may hang, so the event loop must not call it."""
    return isinstance(ensemble, PinnedEnsemble)


class Scorer:
    """Estimates a batch as one call with one input, which is measured, plus learned rates for inputs and bytes.

    The call's cost is not learned: batches of similar sizes cannot separate it from the rates. Durations are wall
    time, since a plug-in may wait for other threads or a device. Threads may share an instance, because a lost update
    only makes the estimate less exact.
    """

    def __init__(self) -> None:
        self.call_seconds = self._input_seconds = self._byte_seconds = 0.0
        self._calibrated_voter_count = 0
        self.is_remote = False

    def is_calibrated(self, ensemble: ServedEnsemble) -> bool:
        return 1 / MAX_VOTER_COUNT_RATIO <= self._calibrated_voter_count / ensemble.voter_count <= MAX_VOTER_COUNT_RATIO

    def discard_calibration(self) -> None:
        """Call this when the model changes. The old rates remain until the next calibration."""
        self._calibrated_voter_count = 0

    async def calibrate_costs(self, ensemble: ServedEnsemble, config: EnsembleConfig) -> ExpungeError | None:
        """Measure one call. Until batches show otherwise, each further input is assumed to cost as much.

        If a plug-in's process does not answer a probe, change no estimate, and return the error for the requests.
        """
        seconds, probe_input = math.inf, create_probe_input(config)
        for _ in range(PROBE_COUNT):
            # A thread's time includes its waits for the GIL, which would make a quick model look slow.
            if seconds <= MAX_INLINE_PROBE_SECONDS and not is_remote(ensemble):
                result = self._time_probe(ensemble, probe_input)
            else:
                result = await asyncio.to_thread(self._time_probe, ensemble, probe_input)
            if isinstance(result, ExpungeError):
                return result
            seconds = min(seconds, result)
        self.call_seconds = seconds + CALL_OVERHEAD_SECONDS
        if not self._calibrated_voter_count:
            self._input_seconds = self.call_seconds / 2
            self._byte_seconds = self._input_seconds / TYPICAL_INPUT_BYTES
        self._calibrated_voter_count, self.is_remote = ensemble.voter_count, is_remote(ensemble)
        return None

    def _time_probe(self, ensemble: ServedEnsemble, probe_input: Inputs) -> float | ExpungeError:
        start_time = time.perf_counter()
        try:
            ensemble.compute_scores(probe_input)
        except (PlugInUnavailableError, FatalCallError) as error:
            return PlugInUnavailableError(str(error))
        except Exception:
            pass  # `compute_scores` reports a model that raises.
        return time.perf_counter() - start_time

    def estimate_seconds(self, input_count: int, body_bytes: float) -> float:
        """Return what `input_count` inputs of `body_bytes` in total add to a call."""
        return input_count * self._input_seconds + body_bytes * self._byte_seconds

    def has_quick_calls(self) -> bool:
        return self.call_seconds <= MAX_QUICK_CALL_SECONDS and not self.is_remote

    def can_run_inline(self, input_count: int, body_bytes: float, max_seconds: float = MAX_INLINE_SECONDS) -> bool:
        return self.call_seconds + self.estimate_seconds(input_count - 1, body_bytes) <= max_seconds

    def can_run_queued_batch_inline(self, input_count: int, body_bytes: float) -> bool:
        max_seconds = MAX_QUICK_BATCH_SECONDS if self.has_quick_calls() else MAX_INLINE_SECONDS
        return self.can_run_inline(input_count, body_bytes, max_seconds)

    def compute_scores(
        self, ensemble: ServedEnsemble, config: EnsembleConfig, inputs: list[Any], body_bytes: float
    ) -> Array | ExpungeError:
        """Return the scores of the validated `inputs`, or the error with which to answer their requests."""
        start_time = time.perf_counter()
        try:
            feature_count = config.extra_feature_count
            packed_inputs = pack_texts_with_features(inputs, feature_count) if feature_count else pack_inputs(inputs)
            scores = np.ascontiguousarray(ensemble.compute_scores(packed_inputs), np.float64)
        except (PlugInError, PlugInUnavailableError) as error:
            return error.with_traceback(None)  # Its frames would keep the ensemble (P8).
        except Exception as error:
            # The message may quote an input.
            logger.error("the model raised %s", type(error).__name__)
            return ExpungeError(f"the model raised {type(error).__name__}")
        if scores.shape != get_logit_shape(config, len(inputs)):
            return ExpungeError(f"the model returned {scores.size} scores for {len(inputs)} inputs")
        self._correct_rates(len(inputs), body_bytes, time.perf_counter() - start_time)
        return scores

    def _correct_rates(self, input_count: int, body_bytes: float, actual_seconds: float) -> None:
        # No batch costs less than a call, so this corrects probes that were all preempted.
        self.call_seconds = min(self.call_seconds, actual_seconds + CALL_OVERHEAD_SECONDS)
        input_seconds, byte_seconds = (input_count - 1) * self._input_seconds, body_bytes * self._byte_seconds
        expected_seconds = self.call_seconds + input_seconds + byte_seconds
        ratio = min(max(actual_seconds / expected_seconds, 1 / MAX_CORRECTION_RATIO), MAX_CORRECTION_RATIO)
        self._input_seconds = max(MIN_INPUT_SECONDS, self._input_seconds * ratio ** (input_seconds / expected_seconds))
        self._byte_seconds = max(MIN_BYTE_SECONDS, self._byte_seconds * ratio ** (byte_seconds / expected_seconds))
