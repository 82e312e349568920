"""Keeps a predictor from scoring with a plug-in that differs from its ensemble's serving pin (P3).

The pin is part of each version's catalog. A version without one is not loaded, so all predictors of one version have
one fingerprint. New files stop a restarted predictor. They stop a running one only if its plug-in still reads them.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

from expunge.catalog import EnsembleDefinition
from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, UnavailableError
from expunge.models.base import Array, Inputs, Model
from expunge.models.ensemble import ServedEnsemble
from expunge.models.fingerprints import (
    ModelProbe,
    compute_file_digests,
    compute_fingerprint,
    list_model_files,
    read_file_statuses,
)
from expunge.models.pins import add_pin, find_pin_error
from expunge.protocol import PinModel
from expunge.services.leader_client import LeaderCaller

PIN_POLL_SECONDS = 0.05
MIN_PROBE_INTERVAL_SECONDS = 1
MAX_PROBE_INTERVAL_SECONDS = 30
# The probes of a slow model are less frequent, so that they take at most this share of a core.
MAX_PROBE_TIME_SHARE = 0.01
_MAPPED_FILE_ERROR = "an entry of model_files was overwritten while the plug-in maps it"


class ModelChangedError(UnavailableError):
    """A loaded plug-in gives other logits than before, as one does that maps its files or reads them in each call."""


class PlugInMonitor:
    def __init__(self, specification: TrainingSpecification, model: Model, leader: LeaderCaller) -> None:
        """This runs the model, so call it on a worker thread."""
        self._model = model
        self._paths = list_model_files(model)
        # The statuses of `_paths` before the last verification, and its error. Threads replace both at once.
        self._verdict: tuple[object, str | None] = read_file_statuses(self._paths), None
        self._fingerprint = compute_fingerprint(specification, model, "serving")
        self._probe = ModelProbe(specification, model)
        self._leader = leader
        self._probe_time = 0.0

    def get_change_error(self) -> str | None:
        return self._verdict[1]

    def find_change_error(self) -> str | None:
        """Verify the model first if a declared file has changed. Otherwise this takes a microsecond for each file."""
        statuses, error = self._verdict
        return error if read_file_statuses(self._paths) == statuses else self._verify_model()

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
        """Verify the model if that is due, because an undeclared file may have changed."""
        if (start_time := time.monotonic()) >= self._probe_time:
            await asyncio.to_thread(self._verify_model)
            seconds = (time.monotonic() - start_time) / MAX_PROBE_TIME_SHARE
            self._probe_time = start_time + min(max(seconds, MIN_PROBE_INTERVAL_SECONDS), MAX_PROBE_INTERVAL_SECONDS)

    def _verify_model(self) -> str | None:
        statuses, error = read_file_statuses(self._paths), None
        if self._verdict == (statuses, _MAPPED_FILE_ERROR):
            return _MAPPED_FILE_ERROR
        # A mapping shows each change, also one that no probe reaches. A probe of a truncated one would be fatal.
        if statuses != self._verdict[0] and _is_any_mapped(self._paths) and not self._has_same_files():
            error = _MAPPED_FILE_ERROR
        elif self._fingerprint.probe_logits not in (b"", self._probe.compute_logits()):
            error = "the plug-in's probe logits have changed since it was loaded"
        self._verdict = statuses, error
        return error

    def _has_same_files(self) -> bool:
        with contextlib.suppress(OSError, ExpungeError):
            return compute_file_digests(self._model) == self._fingerprint.file_digests
        return False


def _is_any_mapped(paths: list[Path]) -> bool:
    """A file that was replaced by a rename is not the mapped one. Only Linux lists the mappings."""
    with contextlib.suppress(OSError):
        mappings = Path("/proc/self/maps").read_bytes()
        return any(b" %s\n" % os.fsencode(path.resolve()) in mappings for path in paths)
    return False


class MonitoredEnsemble:
    def __init__(self, ensemble: ServedEnsemble, monitor: PlugInMonitor) -> None:
        self.voter_count = ensemble.voter_count
        self._ensemble = ensemble
        self._monitor = monitor

    def compute_scores(self, inputs: Inputs) -> Array:
        """The files may change, or be restored, while the model runs, so they are checked before and after."""
        self._check_model()
        scores = self._ensemble.compute_scores(inputs)
        self._check_model()
        return scores

    def _check_model(self) -> None:
        if error := self._monitor.find_change_error():
            raise ModelChangedError(error)
