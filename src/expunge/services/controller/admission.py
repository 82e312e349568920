"""Gives erasures their sequence: one ledger entry and one commit for all the requests that are waiting."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

from expunge.control.machine import ControlMachine
from expunge.errors import NotLeaderError, OverloadedError, UnavailableError
from expunge.format_versions import LEDGER_ENTRY_FORMAT
from expunge.formats import TOMBSTONE_BYTES, ErasureDetails, ErasureStatus, LedgerEntry, LedgerErasure
from expunge.protocol import ErasureRequest, SubmitErasures
from expunge.services.controller.turns import TurnLoop
from expunge.storage.commit_log import CommitLog
from expunge.storage.ledger import Ledger

MAX_ENTRY_TOMBSTONES = 200_000
MAX_ENTRY_ERASURES = 4000
MAX_QUEUED_TOMBSTONES = 2_000_000
MAX_UNFINISHED_ERASURES = 500_000
RETRY_DELAY_SECONDS = 0.05


@dataclass(frozen=True, slots=True)
class _Submission:
    erasures: list[ErasureRequest]
    tombstone_count: int
    arrival_time: float
    # Finds the repeats among `erasures` in the ledger's archive, while earlier submissions are being admitted. Its
    # result is None after a failure, and is out of date once the machine's `forgotten_count` has changed.
    lookup: asyncio.Task[dict[str, ErasureDetails] | None]
    forgotten_count: int
    reply: asyncio.Future[list[ErasureStatus]]


class ErasureAdmission:
    def __init__(
        self, machine: ControlMachine, turns: TurnLoop, log: CommitLog, ledger: Ledger, key_fingerprint: bytes
    ) -> None:
        self._machine = machine
        self._turns = turns
        self._log = log
        self._ledger = ledger
        self._key_fingerprint = key_fingerprint
        self._queue: deque[_Submission] = deque()
        self._queued_tombstone_count = 0
        # New erasures in this term. A repeated request does not count.
        self.admitted_count = 0
        self._wakeup = asyncio.Event()

    def submit_erasures(self, request: SubmitErasures) -> asyncio.Future[list[ErasureStatus]]:
        tombstone_count = sum(len(erasure.tombstones) for erasure in request.erasures) // TOMBSTONE_BYTES
        if self._queued_tombstone_count + tombstone_count > MAX_QUEUED_TOMBSTONES:
            raise OverloadedError(f"{self._queued_tombstone_count} ids are waiting for the ledger")
        if len(self._machine.erasures.unfinished) >= MAX_UNFINISHED_ERASURES:
            raise OverloadedError(f"{MAX_UNFINISHED_ERASURES} erasures are not yet purged; see `expunge status`")
        reply: asyncio.Future[list[ErasureStatus]] = asyncio.get_running_loop().create_future()
        lookup = asyncio.create_task(self._try_read_archive(erasure.id for erasure in request.erasures))
        forgotten_count = self._machine.erasures.forgotten_count
        self._queue.append(
            _Submission(request.erasures, tombstone_count, time.monotonic(), lookup, forgotten_count, reply)
        )
        self._queued_tombstone_count += tombstone_count
        self._wakeup.set()
        return reply

    def fail_requests(self) -> None:
        for submission in self._queue:
            submission.lookup.cancel()
            if not submission.reply.done():
                submission.reply.set_exception(NotLeaderError("this controller has stopped leading"))

    async def admit_erasures(self) -> None:
        while True:
            await self._wakeup.wait()
            self._wakeup.clear()
            while self._queue:
                await self._queue[0].lookup
                submissions = self._select_submissions()
                try:
                    statuses = await self._admit_submissions(submissions)
                except UnavailableError:
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                    continue
                for submission in submissions:
                    self._queue.popleft()
                    self._queued_tombstone_count -= submission.tombstone_count
                    if not submission.reply.done():
                        submission.reply.set_result([statuses[erasure.id] for erasure in submission.erasures])

    def _select_submissions(self) -> list[_Submission]:
        submissions, tombstone_count, erasure_count = [], 0, 0
        for submission in self._queue:
            is_full = tombstone_count >= MAX_ENTRY_TOMBSTONES or erasure_count >= MAX_ENTRY_ERASURES
            if is_full or not submission.lookup.done():
                break
            submissions.append(submission)
            tombstone_count += submission.tombstone_count
            erasure_count += len(submission.erasures)
        return submissions

    async def _read_archive(self, ids: Iterable[str]) -> dict[str, ErasureDetails]:
        unfinished = self._machine.erasures.unfinished
        return await self._ledger.get_erasures([key for key in ids if key not in unfinished])

    async def _try_read_archive(self, ids: Iterable[str]) -> dict[str, ErasureDetails] | None:
        with contextlib.suppress(UnavailableError):
            return await self._read_archive(ids)
        return None

    async def _collect_archived_erasures(self, submissions: list[_Submission]) -> dict[str, ErasureDetails]:
        archived: dict[str, ErasureDetails] = {}
        outdated_ids: list[str] = []
        for submission in submissions:
            result = submission.lookup.result()
            if result is not None and submission.forgotten_count == self._machine.erasures.forgotten_count:
                archived |= result
            else:
                outdated_ids += (erasure.id for erasure in submission.erasures)
        return archived | (await self._read_archive(outdated_ids) if outdated_ids else {})

    async def _admit_submissions(self, submissions: list[_Submission]) -> dict[str, ErasureStatus]:
        clock_offset = time.time() - time.monotonic()
        erasures: dict[str, LedgerErasure] = {}
        for submission in submissions:
            for request in submission.erasures:
                received_at = clock_offset + submission.arrival_time - request.waited_seconds
                erasures.setdefault(
                    request.id, LedgerErasure(request.id, received_at, request.tombstones, request.shard_indexes)
                )
        # An erasure reaches the ledger's archive before it leaves the machine, so this order cannot miss a repeat.
        unfinished = self._machine.erasures.unfinished
        known_erasures = {key: unfinished[key] for key in erasures if key in unfinished}
        archived = await self._collect_archived_erasures(submissions)
        new_erasures = [
            erasure for key, erasure in erasures.items() if key not in known_erasures and key not in archived
        ]
        if len(archived) == len(erasures):
            return {key: details.status for key, details in archived.items()}
        parent = self._machine.header.ledger_head
        commit_number = self._log.position.commit_number
        entry = LedgerEntry(
            LEDGER_ENTRY_FORMAT.version,
            parent.sequence + 1,
            parent.digest,
            commit_number,
            self._key_fingerprint,
            new_erasures,
        )
        head = None
        while new_erasures and head is None:
            # The same entry is repeated, so that one leader never leaves two entries with one sequence.
            with contextlib.suppress(UnavailableError):
                head = await self._ledger.append_entry(entry)
                break
            await asyncio.sleep(RETRY_DELAY_SECONDS)

        def admit_entry() -> dict[str, ErasureStatus]:
            if head is not None:
                self._machine.admit_entry(entry, head)
                self.admitted_count += len(new_erasures)
            tracked_erasures = known_erasures | {erasure.id: unfinished[erasure.id] for erasure in new_erasures}
            statuses = {key: erasure.record.status for key, erasure in tracked_erasures.items()}
            return statuses | {key: details.status for key, details in archived.items()}

        return await self._turns.submit_event(admit_entry, is_linearizable=True)
