"""Scores batches, and estimates their CPU time."""

import logging
import time
from typing import Any

from expunge.errors import ExpungeError
from expunge.models.ensemble import Ensemble
from expunge.services.predictor.inputs import pack_inputs

logger = logging.getLogger(__name__)

COST_DECAY = 0.9


class Scorer:
    """Threads may share an instance: a lost update only makes the estimate less exact."""

    def __init__(self) -> None:
        # Decayed sums over recent batches. The initial values send the first batch of any size to a thread.
        self._cpu_seconds = 1e-3
        self._body_bytes = 1e-3

    def estimate_seconds(self, body_bytes: int) -> float:
        """Return the expected time to score requests whose bodies have `body_bytes` in total."""
        return body_bytes * self._cpu_seconds / self._body_bytes

    def compute_scores(self, ensemble: Ensemble, inputs: list[Any], body_bytes: int) -> list[float] | ExpungeError:
        """Return the scores of the validated `inputs`, or the error with which to answer their requests."""
        start_seconds = time.thread_time()
        try:
            scores: list[float] = ensemble.compute_scores(pack_inputs(inputs)).tolist()
        except Exception as error:
            # A plug-in model may raise anything, and its message may quote an input.
            logger.error("the model raised %s", type(error).__name__)
            return ExpungeError(f"the model raised {type(error).__name__}")
        self._cpu_seconds = COST_DECAY * self._cpu_seconds + time.thread_time() - start_seconds
        self._body_bytes = COST_DECAY * self._body_bytes + body_bytes
        return scores
