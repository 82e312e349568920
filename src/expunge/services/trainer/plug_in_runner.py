"""The process of one plug-in ensemble in one trainer, and the jobs that take turns in it.

The start of a process belongs to no job. It holds no record, so a cancellation leaves it running, and a slow warm-up
ends although every job that waited for it was cancelled. A cancelled job that is in the process is killed with it.
"""

import asyncio
import contextlib
import logging
import math
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError

from expunge.catalog import EnsembleDefinition, ModelFingerprint
from expunge.errors import ExpungeError, InvalidInputError
from expunge.formats import ClusterIdentity
from expunge.models.pins import add_pin, find_pin_error
from expunge.protocol import PinModel, ReportModelCheck
from expunge.services.ensemble_models import check_model_version
from expunge.services.leader_client import LeaderCaller
from expunge.services.object_access import BlockingObjectAccess
from expunge.services.plug_ins.channel import SharedBuffers
from expunge.services.plug_ins.process import (
    LoadedModel,
    LoadTimeoutError,
    PlugInError,
    PlugInProcess,
    ProcessKilledError,
)
from expunge.services.plug_ins.remote_state import RemoteTrainingState
from expunge.training.context import hold_lock
from expunge.training.training_state import TrainingState

logger = logging.getLogger(__name__)

# A short call of a cancelled job may end first, because a new process takes seconds.
KILL_DELAY_SECONDS = 0.25
# A failed start is not repeated for this long. The jobs of that time fail at once.
START_RETRY_SECONDS = 5
# A start that takes longer fails, and the next one gets twice the time.
START_TIMEOUT_SECONDS = 120
# A promotion waits for the checks, so their first repeat is early.
CHECK_RETRY_SECONDS = 1
MAX_CHECK_RETRY_SECONDS = 60
# A file that changes or is briefly missing makes the checks fail. So only the second failure with one fingerprint is
# reported, or this many in all, since the fingerprint of a nonconforming plug-in may differ in each process.
MAX_CHECK_FAILURE_COUNT = 3
# After a failure, this many runs in a row must pass, because a nondeterministic plug-in may pass one by chance.
CONFIRMING_PASS_COUNT = 2


class UnusableModelError(InvalidInputError):
    """This machine lacks the ensemble's model, or has another version of it or other files."""


class PlugInRunner:
    """Apart from `lock`, only the event loop uses it."""

    def __init__(self, ensemble: EnsembleDefinition, identity: ClusterIdentity, leader: LeaderCaller) -> None:
        # Held by the job whose state is in the process.
        self.lock = threading.Lock()
        self._ensemble = ensemble
        self._identity = identity
        self._leader = leader
        self._start_timeout_seconds = START_TIMEOUT_SECONDS
        self._retry_time = -math.inf
        self._is_closed = False
        self._create_process()

    def close(self) -> None:
        self._is_closed = True
        self._process.close()

    def restart_process(self, process: PlugInProcess) -> None:
        process.close()
        if process is self._process and not self._is_closed:
            self._create_process()

    async def get_process(self, ensemble: EnsembleDefinition) -> tuple[PlugInProcess, LoadedModel]:
        """Return a process that matches the version and the pins of `ensemble`, or raise ExpungeError."""
        process, model, ensemble = await self.propose_pin(ensemble)
        if error := find_pin_error(ensemble, "training", model.fingerprint):
            self._end_failed_process(process)  # The next process loads the files again.
            raise UnusableModelError(error)
        return process, model

    async def propose_pin(self, ensemble: EnsembleDefinition) -> tuple[PlugInProcess, LoadedModel, EnsembleDefinition]:
        """Return a process with the version of `ensemble`, and the definition once its fingerprint is reported."""
        await self._restart_outdated_process(ensemble)
        if (
            self._load.done()
            and not self._process.is_running()
            and asyncio.get_running_loop().time() >= self._retry_time
        ):
            self.restart_process(self._process)
        process, model = self._process, await asyncio.shield(self._load)
        if isinstance(model, ExpungeError):
            raise type(model)(str(model))
        if add_pin(ensemble, "training", model.fingerprint) != ensemble:
            ensemble = await self._leader.call(PinModel(ensemble.id, "training", model.fingerprint))
        return process, model, ensemble

    async def _restart_outdated_process(self, ensemble: EnsembleDefinition) -> None:
        """A process whose declared files have changed must set no pin, since no later process would match it."""
        process = self._process
        is_loaded = self._load.done() and process.is_running()
        if ensemble.training_pin is None and is_loaded and await process.call_in_thread("has_changed_files"):
            self.restart_process(process)

    def _create_process(self) -> None:
        self._process = PlugInProcess()
        self._load = asyncio.create_task(self._load_model(self._process))

    def _end_failed_process(self, process: PlugInProcess) -> None:
        if asyncio.get_running_loop().time() >= self._retry_time:
            self._retry_time = asyncio.get_running_loop().time() + START_RETRY_SECONDS
        process.close()

    async def _load_model(self, process: PlugInProcess) -> LoadedModel | ExpungeError:
        """A failure is the result, because no job may be waiting for it."""
        failure: ExpungeError
        try:
            model = await process.load_model(self._ensemble.specification, self._start_timeout_seconds)
            check_model_version(self._ensemble, self._identity, model.version)
            return model
        except LoadTimeoutError as error:
            failure = error
            self._start_timeout_seconds *= 2
        except InvalidInputError as error:
            failure = UnusableModelError(str(error))
        except PlugInError as error:
            failure = error
        self._end_failed_process(process)
        return failure


class PlugInJob:
    """One job's use of a runner."""

    def __init__(
        self,
        runner: PlugInRunner,
        ensemble: EnsembleDefinition,
        objects: BlockingObjectAccess,
        cancellation: threading.Event,
    ) -> None:
        self._runner = runner
        self._ensemble = ensemble
        self._objects = objects
        self._cancellation = cancellation
        self._buffers = SharedBuffers()
        # The process while the job's state is in it. `_process_lock` keeps a kill from reaching the next job.
        self._process: PlugInProcess | None = None
        self._process_lock = threading.Lock()

    @contextlib.contextmanager
    def open_state(self) -> Iterator[TrainingState]:
        """Call this on the job's thread."""
        with hold_lock(self._runner.lock, self._cancellation), contextlib.ExitStack() as resources:
            process, model = self._objects.start_operation(self._runner.get_process(self._ensemble)).result()
            resources.callback(self._release_process)
            with self._process_lock:
                self._process = process
            if self._cancellation.is_set():  # The kill may have been due already.
                raise CancelledError
            yield resources.enter_context(contextlib.closing(RemoteTrainingState(process, model, self._buffers)))

    def abort(self) -> None:
        """Call this on the event loop after a failure or a cancellation, once the job can start no write."""
        self._buffers.erase_contents()
        asyncio.get_running_loop().call_later(KILL_DELAY_SECONDS, self._kill_process)

    def _release_process(self) -> None:
        with self._process_lock:
            self._process = None

    def _kill_process(self) -> None:
        self._buffers.erase_contents()
        with self._process_lock:
            if self._process is not None:
                self._runner.restart_process(self._process)


async def check_plug_in(ensemble: EnsembleDefinition, identity: ClusterIdentity, leader: LeaderCaller) -> None:
    """Run every conformance check in a further process, which no job waits for, and report the result."""
    retry_seconds, required_pass_count = CHECK_RETRY_SECONDS, 1
    failed_fingerprints: list[ModelFingerprint] = []
    while True:
        try:
            with contextlib.closing(PlugInRunner(ensemble, identity, leader)) as runner:
                # It need not match the pin, since the checks may find that no two processes do.
                process, model, _ = await runner.propose_pin(ensemble)
                try:
                    check_error = await process.call_in_thread("check_model")
                except ProcessKilledError:
                    raise
                except PlugInError as error:
                    check_error = f"model {ensemble.specification.model.name} fails `expunge check-model`: {error}"
            if not check_error:
                required_pass_count -= 1
                if required_pass_count > 0:
                    continue
            elif (
                model.fingerprint not in failed_fingerprints and len(failed_fingerprints) + 1 < MAX_CHECK_FAILURE_COUNT
            ):
                logger.warning("the plug-in of ensemble %s has failed its checks, which are repeated", ensemble.name)
                failed_fingerprints.append(model.fingerprint)
                required_pass_count = CONFIRMING_PASS_COUNT
                continue
            await leader.call(ReportModelCheck(ensemble.id, check_error, model.fingerprint))
            return
        except (ExpungeError, OSError) as error:
            logger.warning("cannot check the plug-in of ensemble %s: %s", ensemble.name, error)
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, MAX_CHECK_RETRY_SECONDS)
