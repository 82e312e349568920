"""Keeps a predictor from scoring with a plug-in that differs from its ensemble's serving pin (P3).

The pin is part of each version's catalog. A version without one is not loaded, so all predictors of one version have
one fingerprint. A running predictor does not read the plug-in's files again, so new files stop only a restarted one.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable

from expunge.catalog import EnsembleDefinition
from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, UnavailableError
from expunge.models.base import Array, Inputs, Model
from expunge.models.ensemble import ServedEnsemble
from expunge.models.fingerprints import ModelProbe, compute_fingerprint
from expunge.models.pins import add_pin, find_pin_error
from expunge.protocol import PinModel
from expunge.services.leader_client import LeaderCaller

PIN_POLL_SECONDS = 0.05
MIN_PROBE_INTERVAL_SECONDS = 1
MAX_PROBE_INTERVAL_SECONDS = 30
# The probes of a slow model are less frequent, so that they take at most this share of a core.
MAX_PROBE_TIME_SHARE = 0.01


class ModelChangedError(UnavailableError):
    """A loaded plug-in gives other logits than before, as one does that maps its files or reads them in each call."""


class PlugInMonitor:
    def __init__(self, specification: TrainingSpecification, model: Model, leader: LeaderCaller) -> None:
        """This runs the model, so call it on a worker thread."""
        self._fingerprint = compute_fingerprint(specification, model, "serving")
        self._probe = ModelProbe(specification, model)
        self._leader = leader
        self._probe_time = 0.0
        # Set for as long as the probe logits differ from the fingerprint.
        self.probe_error: str | None = None

    def can_serve(self, ensemble: EnsembleDefinition) -> bool:
        return ensemble.serving_pin is not None and not find_pin_error(ensemble, "serving", self._fingerprint)

    async def wait_for_pin(self, get_ensemble: Callable[[], EnsembleDefinition]) -> str | None:
        """Propose the fingerprint until the latest version has it or contradicts it. Return the contradiction."""
        while add_pin(ensemble := get_ensemble(), "serving", self._fingerprint) != ensemble:
            with contextlib.suppress(ExpungeError):
                await self._leader.call(PinModel(ensemble.id, "serving", self._fingerprint))
            if ensemble.serving_pin is not None:  # It lacks only a newly declared file.
                break
            await asyncio.sleep(PIN_POLL_SECONDS)
        return find_pin_error(ensemble, "serving", self._fingerprint)

    async def repeat_probe(self) -> None:
        """Update `probe_error`, if a probe is due."""
        if (start_time := time.monotonic()) >= self._probe_time:
            is_equal = self._fingerprint.probe_logits in (b"", await asyncio.to_thread(self._probe.compute_logits))
            self.probe_error = None if is_equal else "the plug-in's probe logits have changed since it was loaded"
            seconds = (time.monotonic() - start_time) / MAX_PROBE_TIME_SHARE
            self._probe_time = start_time + min(max(seconds, MIN_PROBE_INTERVAL_SECONDS), MAX_PROBE_INTERVAL_SECONDS)


class MonitoredEnsemble:
    def __init__(self, ensemble: ServedEnsemble, monitor: PlugInMonitor) -> None:
        self.voter_count = ensemble.voter_count
        self._ensemble = ensemble
        self._monitor = monitor

    def compute_scores(self, inputs: Inputs) -> Array:
        scores = self._ensemble.compute_scores(inputs)
        if error := self._monitor.probe_error:
            raise ModelChangedError(error)
        return scores
