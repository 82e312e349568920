"""Runs one plug-in ensemble's process for a predictor, and replaces it after a crash, a hang or a change.

A predictor imports no plug-in, so no ensemble can change another's scores or stop its predictions. The process has no
socket but its parent's, so its scores obey the parent's lease.

The pin is part of each version's catalog. A version is scored only by a process that matches its pin, so all predictors
of one version have one fingerprint (P3).
"""

import asyncio
import contextlib
import copy
import functools
import time
import weakref
from collections.abc import Awaitable, Callable, Mapping
from typing import IO, NamedTuple, NoReturn, Self

import msgspec

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.errors import ExpungeError, InvalidInputError
from expunge.formats import ClusterIdentity
from expunge.models.base import Array, Inputs
from expunge.models.ensemble import ServedEnsemble
from expunge.models.fused_ensemble import Fusion, SummedEnsemble
from expunge.models.pins import add_pin, find_pin_error, has_unpinned_results
from expunge.protocol import PinModel
from expunge.services.leader_client import LeaderCaller
from expunge.services.plug_ins.described_fusion import create_described_fusion
from expunge.services.plug_ins.serving_messages import ModelDescription, ServingState
from expunge.services.plug_ins.serving_process import PlugInUnavailableError, ServingProcess, TimeoutBackoff
from expunge.services.predictor.remote_ensembles import (
    LogitCache,
    RemoteEnsemble,
    RemoteMeanEnsemble,
    RemoteVoter,
    RemoteVoterEnsemble,
)

MONITOR_INTERVAL_SECONDS = 0.05
PIN_RETRY_SECONDS = 0.25
MIN_PROBE_INTERVAL_SECONDS = 1
MAX_PROBE_INTERVAL_SECONDS = 30
# The probes of a slow model are less frequent, so that they take at most this share of a core.
MAX_PROBE_TIME_SHARE = 0.01
# A leader fills the empty results of a pin from this cluster version on.
_PIN_COMPLETION_CLUSTER_VERSION = 2


class _StartedProcess(NamedTuple):
    process: ServingProcess
    state: ServingState


def _check_conformance(definition: EnsembleDefinition) -> None:
    if definition.is_rejected:
        raise InvalidInputError(
            f"{definition.check_error}. If the cause has ended, `expunge ensemble unpin {definition.name}` repeats the"
            " checks. Otherwise, create and promote an ensemble with a corrected plug-in, or set [serving]"
            " allow_nonconforming_model = true on the nodes"
        )


class PlugInHost:
    def __init__(
        self, get_definition: Callable[[], EnsembleDefinition], identity: ClusterIdentity, leader: LeaderCaller
    ) -> None:
        """`get_definition` returns the ensemble as in the latest version."""
        self._get_definition = get_definition
        self._identity = identity
        self._leader = leader
        self._backoff = TimeoutBackoff()
        self._description: ModelDescription | None = None
        # The last process that matched the pin. It may have ended.
        self._started: _StartedProcess | None = None
        self._ensembles: weakref.WeakSet[RemoteEnsemble] = weakref.WeakSet()

    async def run_process(self, report_start: Callable[["PlugInHost"], Awaitable[None]]) -> NoReturn:
        """Start a process, call `report_start` once it can score, and raise ExpungeError once it no longer can."""
        _check_conformance(self._get_definition())
        with contextlib.closing(ServingProcess(self._backoff)) as process:
            description = await process.describe_model(self._get_definition(), self._identity)
            if self._description not in (None, description):
                raise InvalidInputError("the plug-in's version or weight layout has changed. Restore its code")
            result = await process.run_in_thread(process.call_plug_in, "start_serving")
            process.is_ping_enabled = True
            started = _StartedProcess(process, msgspec.convert(result, ServingState))
            while not await self._propose_pin(started):
                await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            self._description, self._started = description, started
            await self._resend_ensembles(process)
            await report_start(self)
            await self._monitor_process(started)

    def create_fusion(self) -> Fusion | None:
        """Call this after the first start."""
        create_score_function = functools.partial(RemoteMeanEnsemble, self._get_process)
        specification, description = self._get_definition().specification, self._description
        return description and create_described_fusion(specification, description, create_score_function)

    def can_load(self, definition: EnsembleDefinition, catalog: Catalog) -> bool:
        """A rejected version is never scored, so it needs no pin. It is loaded so that no erasure waits for a lease."""
        return definition.is_rejected or self.can_serve(definition, catalog)

    def can_serve(self, definition: EnsembleDefinition, catalog: Catalog) -> bool:
        """Return whether the last process matches the pin of a version with `definition` and `catalog`."""
        if self._started is None or definition.serving_pin is None:
            return False
        fingerprint = self._started.state.fingerprint
        is_completed = catalog.cluster_version >= _PIN_COMPLETION_CLUSTER_VERSION
        if is_completed and has_unpinned_results(definition, "serving", fingerprint):
            return False
        return not find_pin_error(definition, "serving", fingerprint)

    async def map_voter(self, file: IO[bytes]) -> RemoteVoter:
        voter = RemoteVoter(file)
        with contextlib.suppress(PlugInUnavailableError):
            process, _ = self._get_process()
            # After a cancellation, the thread outlasts the caller's `file`.
            await process.run_in_thread(voter.send_file, process, voter.open_file())
        return voter

    def create_voter_ensemble(self, voters: Mapping[int, RemoteVoter]) -> RemoteVoterEnsemble:
        selected_count = self._get_definition().specification.ensemble.voters_per_prediction
        return RemoteVoterEnsemble(self._get_process, voters, selected_count)

    async def prepare_ensemble(self, ensemble: ServedEnsemble) -> None:
        """Send `ensemble` to the process. Without one it counts as loaded, so that no erasure waits for a start."""
        remote = ensemble.score_function if isinstance(ensemble, SummedEnsemble) else ensemble
        if isinstance(remote, RemoteEnsemble):
            with contextlib.suppress(PlugInUnavailableError):
                process, _ = self._get_process()
                await process.run_in_thread(remote.send_weights, process)
            self._ensembles.add(remote)

    def compute_scores(self, ensemble: "PinnedEnsemble", inputs: Inputs) -> Array:
        if ensemble.definition.is_rejected:
            raise PlugInUnavailableError("the plug-in has failed its conformance checks")
        started = self._started
        if self.can_serve(ensemble.definition, ensemble.catalog):
            if isinstance(ensemble.unpinned, RemoteVoterEnsemble):
                scores = ensemble.unpinned.compute_scores(inputs, ensemble.logit_cache)
            else:
                scores = ensemble.unpinned.compute_scores(inputs)
            if self._started is started:
                return scores
        raise PlugInUnavailableError(
            "the plug-in's process was replaced by one that may differ from this version's pin"
        )

    def has_process(self) -> bool:
        return self._started is not None and self._started.process.is_running()

    def _get_process(self) -> tuple[ServingProcess, float]:
        if (started := self._started) is None:
            raise PlugInUnavailableError("the plug-in's process has not started")
        return started.process, started.state.probe_seconds

    async def _resend_ensembles(self, process: ServingProcess) -> None:
        for ensemble in list(self._ensembles):
            with contextlib.suppress(ExpungeError):  # A prediction repeats this, and gets the error.
                await process.run_in_thread(ensemble.send_weights, process)

    async def _propose_pin(self, started: _StartedProcess) -> bool:
        """Return whether the latest version has a pin. Raise ExpungeError if it or the process's end rules it out."""
        definition, fingerprint = self._get_definition(), started.state.fingerprint
        if not started.process.is_running():
            raise PlugInUnavailableError(started.process.end_reason)
        _check_conformance(definition)
        if pin_error := find_pin_error(definition, "serving", fingerprint):
            raise InvalidInputError(pin_error)
        if add_pin(definition, "serving", fingerprint) != definition:
            if definition.serving_pin is None:  # No later process would match a pin of files that have changed.
                await started.process.run_in_thread(started.process.call_plug_in, "verify_files")
            with contextlib.suppress(ExpungeError):
                await self._leader.call(PinModel(definition.id, "serving", fingerprint))
            if definition.serving_pin is not None:  # A leader of the previous release may never complete it.
                await asyncio.sleep(PIN_RETRY_SECONDS)
        return definition.serving_pin is not None

    async def _monitor_process(self, started: _StartedProcess) -> NoReturn:
        """The operator may remove the pin, which this process or another then sets again."""
        process, probe_time = started.process, 0.0
        while True:
            await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            await self._propose_pin(started)
            if (start_time := time.monotonic()) >= probe_time:
                await process.run_in_thread(process.call_plug_in, "verify_model")
                seconds = (time.monotonic() - start_time) / MAX_PROBE_TIME_SHARE
                probe_time = start_time + min(max(seconds, MIN_PROBE_INTERVAL_SECONDS), MAX_PROBE_INTERVAL_SECONDS)


class PinnedEnsemble:
    """One version of a plug-in ensemble. `compute_scores` waits for another process, so it needs a worker thread."""

    def __init__(
        self, unpinned: ServedEnsemble, host: PlugInHost, definition: EnsembleDefinition, catalog: Catalog
    ) -> None:
        self.voter_count = unpinned.voter_count
        self.unpinned = unpinned
        self.definition = definition
        self.catalog = catalog
        self.host = host
        self.logit_cache: LogitCache | None = None

    def has_separate_voters(self) -> bool:
        return isinstance(self.unpinned, RemoteVoterEnsemble)

    def bind_logit_cache(self, cache: LogitCache) -> Self:
        """Return a copy, which must score only the inputs of `cache`."""
        bound = copy.copy(self)
        bound.logit_cache = cache
        return bound

    def compute_scores(self, inputs: Inputs) -> Array:
        return self.host.compute_scores(self, inputs)
