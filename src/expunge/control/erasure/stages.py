"""The time that erasures spend in each stage, for the metrics. Nothing here is durable or affects a decision.

An erasure passes ADMISSION_STAGES, and then ACKNOWLEDGMENT_STAGES and RETRAIN_STAGES side by side. Each stage starts
when the one before it ends, so the stages of a path add up to its duration. An erasure that an earlier leader admitted
is not traced. docs/reference/metrics.md defines the stages.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from expunge.control.state.entities import Attempt, Erasure
from expunge.protocol import StageTotal

ADMISSION_STAGES = ("gateway", "ledger")
ACKNOWLEDGMENT_STAGES = ("enforcement", "commit", "load", "leases", "archive", "report")
RETRAIN_STAGES = ("slot", "job", "publication", "serving")
# By `Erasure.is_individual`.
KIND_NAMES = {True: "individual", False: "wave"}


class StageTracer:
    def __init__(self, now: float) -> None:
        # The machine keeps this current.
        self.now = now
        self._counts: Counter[tuple[bool, str]] = Counter()
        self._seconds: defaultdict[tuple[bool, str], float] = defaultdict(float)

    def start_trace(self, erasure: Erasure, arrival_time: float) -> None:
        """`erasure` reached this leader at `arrival_time`, and was admitted in this iteration."""
        self._add_stage(erasure, "gateway", erasure.received_time, arrival_time)
        self._add_stage(erasure, "ledger", arrival_time, self.now)
        erasure.acknowledgment_stage_time = erasure.retrain_stage_time = self.now

    def end_acknowledgment_stage(self, erasures: Iterable[Erasure], stage: str) -> None:
        for erasure in erasures:
            erasure.acknowledgment_stage_time = self._add_stage(
                erasure, stage, erasure.acknowledgment_stage_time, self.now
            )

    def record_job(self, erasures: Iterable[Erasure], attempt: Attempt) -> None:
        """The model of `attempt` is published in this iteration, and `erasures` need it."""
        finish_time = attempt.finish_time
        for erasure in erasures:
            if finish_time > erasure.last_finish_time:
                erasure.last_finish_time, erasure.last_start_time = finish_time, attempt.start_time

    def record_publication(self, erasure: Erasure) -> None:
        """`erasure` needs no further model."""
        if erasure.last_finish_time > -math.inf:
            end_times = {"slot": erasure.last_start_time, "job": erasure.last_finish_time, "publication": self.now}
            for stage, end_time in end_times.items():
                erasure.retrain_stage_time = self._add_stage(erasure, stage, erasure.retrain_stage_time, end_time)

    def record_serving(self, erasure: Erasure) -> None:
        self._add_stage(erasure, "serving", erasure.retrain_stage_time, self.now)

    def list_totals(self) -> list[StageTotal]:
        return [
            StageTotal(kind, stage, self._counts[is_individual, stage], self._seconds[is_individual, stage])
            for is_individual, kind in KIND_NAMES.items()
            for stage in (*ADMISSION_STAGES, *ACKNOWLEDGMENT_STAGES, *RETRAIN_STAGES)
        ]

    def _add_stage(self, erasure: Erasure, stage: str, start_time: float, end_time: float) -> float:
        """Return the start time of the next stage. It stays infinite for an erasure that is not traced."""
        if start_time == math.inf:
            return math.inf
        end_time, key = max(start_time, end_time), (erasure.is_individual, stage)
        self._counts[key] += 1
        self._seconds[key] += end_time - start_time
        return end_time
