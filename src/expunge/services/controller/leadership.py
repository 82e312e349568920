"""One term of one leader: its requests, and the tasks that connect the state machine to the ledger."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable
from typing import Any

import msgspec

from expunge import protocol
from expunge.config import ProcessSettings
from expunge.control.machine import ControlMachine
from expunge.control.polls import POLL_TYPES
from expunge.control.status import create_status
from expunge.errors import UnavailableError
from expunge.services.controller.activity import ActivityMonitor
from expunge.services.controller.admission import ErasureAdmission
from expunge.services.controller.quorum_probe import QuorumProbe
from expunge.services.controller.turns import TurnLoop
from expunge.services.identity import create_identity
from expunge.storage.commit_log import CommitLog, LeadershipLostError
from expunge.storage.ledger import Ledger

# A leader that cannot reach the ledger for this long stops leading, so that a standby can take over.
LEDGER_TIMEOUT_SECONDS = 5
RETRY_DELAY_SECONDS = 0.05
ARCHIVE_INTERVAL_SECONDS = 0.5
MAX_ARCHIVED_ERASURES = 2000
MAX_DEFERRED_ERASURES = 50_000
COMPACTION_INTERVAL_SECONDS = 5
SAMPLE_INTERVAL_SECONDS = 1


class Leadership:
    def __init__(self, settings: ProcessSettings, log: CommitLog, ledger: Ledger, probe: QuorumProbe) -> None:
        self._probe = probe
        self._node_name = settings.node.name
        self._ledger = ledger
        self._log = log
        self.machine = ControlMachine(
            settings.config, log.state, log.position.commit_number, time.monotonic(), time.time()
        )
        self.turns = TurnLoop(self.machine, log)
        fingerprint = create_identity(settings).key_fingerprint
        self._admission = ErasureAdmission(self.machine, self.turns, log, ledger, fingerprint)
        self._monitor = ActivityMonitor(self.machine)

    async def run_term(self) -> None:
        """Lead until LeadershipLostError, which arrives in an ExceptionGroup."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.turns.run_turns())
                tasks.create_task(self._admission.admit_erasures())
                tasks.create_task(self._write_marks())
                tasks.create_task(self._archive_history())
                tasks.create_task(self._compact_metadata())
                tasks.create_task(self._sample_activity())
        finally:
            self.turns.fail_requests()
            self._admission.fail_requests()

    def handle_request(self, request: protocol.Request[Any]) -> asyncio.Future[Any]:
        self.turns.check_capacity(request)
        if isinstance(request, POLL_TYPES):
            return self.turns.submit_poll(request)
        if isinstance(request, protocol.SubmitErasures):
            return self._admission.submit_erasures(request)
        if isinstance(request, protocol.GetActivity):
            return self.turns.submit_event(lambda: self._monitor.activity)
        if query := self._create_query(request):
            return self.turns.submit_event(query, is_linearizable=True)
        return self.turns.submit_event(lambda: self.machine.handle_request(request))

    def _create_query(self, request: protocol.Request[Any]) -> Callable[[], object] | None:
        machine = self.machine
        match request:
            case protocol.GetClusterStatus():
                return lambda: msgspec.json.encode(
                    create_status(
                        machine,
                        self._node_name,
                        self.turns.get_median_commit_seconds(),
                        self._probe.list_unreachable_services(),
                    )
                )
            case protocol.GetErasures():
                return lambda: machine.erasures.list_statuses(request.ids)
            case protocol.GetErasureDetails():
                return lambda: machine.erasures.get_details(request.id)
            case protocol.GetLedgerHead():
                return lambda: machine.header.ledger_head
            case protocol.GetVersionHistory():
                return machine.versions.get_history
        return None

    async def _write_marks(self) -> None:
        while True:
            await self.turns.mark_required.wait()
            deadline = time.monotonic() + LEDGER_TIMEOUT_SECONDS
            while (mark := self.machine.required_mark)[0] > self.machine.marked_commit_number:
                try:
                    await self._ledger.write_mark(*mark)
                except UnavailableError as error:
                    if time.monotonic() > deadline:
                        raise LeadershipLostError(f"the ledger is unavailable: {error}") from error
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                else:
                    self.machine.handle_mark(mark[0])
                    self.turns.request_turn()
                    deadline = time.monotonic() + LEDGER_TIMEOUT_SECONDS
            self.turns.mark_required.clear()

    async def _archive_history(self) -> None:
        while True:
            await asyncio.sleep(ARCHIVE_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._archive_versions()
                while self._should_archive_erasures():
                    await self._archive_erasures()

    def _should_archive_erasures(self) -> bool:
        """Archiving competes with a wave for the ledger and the event loop, so it waits while it can."""
        erasures = self.machine.erasures
        return len(erasures.purged) >= (MAX_DEFERRED_ERASURES if len(erasures.unenforced) > 1 else 1)

    async def _archive_versions(self) -> None:
        versions = self.machine.versions
        if versions.has_history_to_archive():
            history = await self.turns.submit_event(versions.get_history)
            await self._ledger.put_versions(history)
            await self.turns.submit_event(lambda: versions.forget_history(history.version))

    async def _archive_erasures(self) -> None:
        erasures = self.machine.erasures
        ids = list(itertools.islice(erasures.purged, MAX_ARCHIVED_ERASURES))
        details = await self.turns.submit_event(lambda: [item for key in ids if (item := erasures.get_details(key))])
        await self._ledger.put_erasures(details)
        await self.turns.submit_event(lambda: erasures.forget_erasures(ids))

    async def _sample_activity(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            self._monitor.take_sample(self._admission.admitted_count)

    async def _compact_metadata(self) -> None:
        while True:
            await asyncio.sleep(COMPACTION_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._log.store.compact()
