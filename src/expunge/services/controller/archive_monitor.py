"""Checks the ledger archive like a replica: that every member sees it, and that it holds all that the ledger does.

An acknowledgment needs only the members' last answers. A bucket charges for each request, so an idle cluster makes
about three a second (journal/decisions/archive-checks.md).
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import NamedTuple

from expunge.api import Problem
from expunge.config import NodeConfig, ProcessSettings, S3Config
from expunge.control.status.health import create_problem
from expunge.errors import ExpungeError, UnavailableError
from expunge.formats import ErasureDetails, LedgerHead, Message
from expunge.protocol import Request
from expunge.services.controller.archive_client import ArchiveSession, RollbackSuspectedError
from expunge.storage.archive.challenges import ANSWER_INTERVAL_SECONDS
from expunge.storage.archive.ledger_archive import (
    SEQUENCES_PER_BLOCK,
    ArchiveRecord,
    LedgerArchive,
    get_block_index,
    pause_after_decoding,
)
from expunge.storage.archive.location import create_claim, read_location
from expunge.storage.archive.records import MissingKeysError, get_id_rules, get_shard_layout, open_files
from expunge.storage.archive.search import find_archives
from expunge.storage.ledger.client import Ledger, decode_entry, get_entry_head
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.quorum import QuorumError
from expunge.transport.rpc import RpcPool
from expunge.transport.secrets_file import create_internal_pool

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 5
POSITION_CHECK_INTERVAL_SECONDS = 10
RETRY_INTERVAL_SECONDS = 1
OPEN_POLL_SECONDS = 0.05
# Below the shortest `lease_seconds`, for which a change of the quorum waits after it has taken effect.
LOCATION_POLL_SECONDS = 0.4
# Longer than the timeout of a stalled mount or bucket, so that the member reports it.
MEMBER_TIMEOUT_SECONDS = 30
# Acknowledgments wait this long for the first answers of a term, so that frozen standbys do not break P6.
FIRST_ANSWER_TIMEOUT_SECONDS = 2
# The pause after a block is verified bounds the rates of requests and of bytes.
MIN_SCRUB_PAUSE_SECONDS = 10
SCRUB_PAUSE_SECONDS_PER_FILE = 2
SCRUBBED_BYTES_PER_SECOND = 10_000
# The leader decodes a read on its event loop.
ERASURES_PER_READ = 1000
REPAIR_NOTICE_SECONDS = 86_400
# A file or a member is blamed after this many failures in a row, after each of which the leader could open the archive.
MIN_BLAMED_FAILURE_COUNT = 3


class ArchiveAccess(Message, frozen=True):
    # Why the member does not see the archive, or None if it does.
    error: str | None = None
    # False while a rolling restart has not yet given the member the table of a new bucket.
    has_credentials: bool = True


class VerifyArchiveAccess(Request[ArchiveAccess], frozen=True):
    """Asks a controller to read the leader's archive, which has at least `sequence` and `version`."""

    record: ArchiveRecord
    sequence: int
    version: int


class ArchiveVerifier:
    """A member's side of VerifyArchiveAccess. While the archive does not change, a request takes one read."""

    def __init__(self, settings: ProcessSettings) -> None:
        self._settings = settings
        self._archive: LedgerArchive | None = None

    async def verify_access(self, request: VerifyArchiveAccess) -> ArchiveAccess:
        try:
            archive = self._archive = self._archive or await self._find_archive(request.record)
            await archive.check_marker(request.record.marker)
            if archive.last_sequence < request.sequence or archive.version < request.version:
                await archive.load_position()
            if archive.last_sequence < request.sequence or archive.version < request.version:
                raise UnavailableError(f"it has an old copy, with sequence={archive.last_sequence}")
        except UnavailableError as error:
            self._archive = None
            return ArchiveAccess(str(error), has_credentials=not isinstance(error, MissingKeysError))
        return ArchiveAccess()

    async def _find_archive(self, record: ArchiveRecord) -> LedgerArchive:
        open_files(self._settings, record)  # This raises MissingKeysError.
        search = await find_archives(self._settings, [record])
        for archive in search.archives:
            if await archive.has_marker(record.marker):
                return archive
        raise UnavailableError(search.error or f"{record.location} has no archive of this cluster")


class _Failure(NamedTuple):
    error: str
    # See MIN_BLAMED_FAILURE_COUNT. In an outage of the archive, it stays 0.
    local_count: int

    @property
    def is_local(self) -> bool:
        return self.local_count >= MIN_BLAMED_FAILURE_COUNT


class ScrubResult(NamedTuple):
    # The last entry of the previous block.
    next_head: LedgerHead
    # The entries and finished erasures that were copied from the ledger.
    repaired_count: int
    pause_seconds: float


async def scrub_block(ledger: Ledger, archive: LedgerArchive, head: LedgerHead) -> ScrubResult:
    """Read the block of the archived `head`, and copy from the ledger what it lacks of the chain through `head`."""
    block_index = get_block_index(head.sequence)
    after_sequence, block = block_index * SEQUENCES_PER_BLOCK, await archive.read_block(block_index)
    known_items, chain, erasure_ids = dict(block.entries), [], list[str]()
    while head.sequence > after_sequence:
        if head not in known_items:
            known_items |= {get_entry_head(item): item for item in await ledger.read_ancestors(after_sequence, head)}
        chain.append(known_items[head])
        entry = decode_entry(chain[-1])
        erasure_ids += (erasure.id for erasure in entry.erasures)
        head = entry.parent_head
        await pause_after_decoding(len(chain[-1].value))
    missing_entry_count = sum(get_entry_head(item) not in block.entries for item in chain)
    erasures = []
    for start in range(0, len(erasure_ids), ERASURES_PER_READ):
        records = await ledger.get_erasures(erasure_ids[start : start + ERASURES_PER_READ])
        erasures += _select_unarchived(records.values(), block.purge_times)
    if erasures:
        # An erasure reaches the archive before the ledger, but it may have reached both since the block was read.
        block = await archive.read_block(block_index)
        erasures = _select_unarchived(erasures, block.purge_times)
    # The deletion comes first, because a new file may get the name of a damaged one.
    await archive.delete_files(block.damaged_keys)
    if missing_entry_count:
        await archive.write_entries(chain[::-1], archive.version)
    for start in range(0, len(erasures), ERASURES_PER_READ):
        await archive.put_erasures(erasures[start : start + ERASURES_PER_READ])
    # The finished erasures take about as much as the entries, in the archive and in the ledger.
    byte_count = 3 * sum(len(item.value) for item in chain)
    pause_seconds = max(block.file_count * SCRUB_PAUSE_SECONDS_PER_FILE, byte_count / SCRUBBED_BYTES_PER_SECOND)
    return ScrubResult(head, missing_entry_count + len(erasures), max(pause_seconds, MIN_SCRUB_PAUSE_SECONDS))


def _select_unarchived(erasures: Iterable[ErasureDetails], purge_times: dict[str, float]) -> list[ErasureDetails]:
    return [details for details in erasures if (details.status.purged_at or 0) > purge_times.get(details.status.id, -1)]


class ArchiveMonitor:
    """Runs on the leader, for one term."""

    def __init__(self, session: ArchiveSession) -> None:
        self._session = session
        self._client = session.client
        self._settings = session.client.settings
        # By the name of each other member, its last answer, or None if it has given none.
        self._member_accesses: dict[str, ArchiveAccess | None] = {}
        self._first_request_time = math.inf
        # Another member sees the archive, or the call to each has ended without a denial.
        self.is_archive_verified = False
        # Blocks are verified from the archive's head to its start. This is the last entry of the next one.
        self._scrub_head = LedgerHead()
        self._scrub_time = time.monotonic() + MIN_SCRUB_PAUSE_SECONDS
        self._scrub_failure: _Failure | None = None
        # By name, for the members whose last answer is a denial.
        self._member_failures: dict[str, _Failure] = {}
        self._repaired_count, self._repair_time = 0, -math.inf
        self._rule_error: str | None = None

    def list_problems(self) -> Iterator[Problem]:
        accesses = [(name, access) for name, access in sorted(self._member_accesses.items()) if access]
        failures = [*self._member_failures.values(), self._scrub_failure]
        if error := next((failure.error for failure in failures if failure and not failure.is_local), None):
            yield create_problem(
                "archive_lagging",
                f"A check of the ledger archive has failed ({error}). Acknowledgments and purges wait while it fails.",
            )
        if errors := [(name, item.error) for name, item in sorted(self._member_failures.items()) if item.is_local]:
            yield create_problem(
                "archive_not_shared",
                f"{', '.join(name for name, _ in errors)} cannot see the leader's ledger archive ({errors[0][1]}), and"
                " could not start the cluster after a power loss. Mount the same directory on every member."
                " Acknowledgments and purges wait while no other member sees it.",
            )
        if names := [name for name, access in accesses if not access.has_credentials]:
            yield create_problem("archive_moving", f"The ledger archive is not yet configured on {', '.join(names)}.")
        for location, error in self._client.pointer_errors.items():
            advice = "Make it writable. Otherwise delete it, and then start the members once with --skip-archive-check."
            if location == self._client.configured_record.location:
                advice = (
                    "If that endpoint leads to the bucket that the cluster uses now, delete nothing: bring the endpoint"
                    " back or, if it is retired, start the members once with --skip-archive-check. If it has a separate"
                    " bucket, make that writable, or retire it."
                )
            if self._session.is_pointer_awaited():
                advice += " Acknowledgments and purges wait until then."
            yield create_problem(
                "archive_pointer_missing",
                f"No pointer can be written into the previous location of the ledger archive ({error}), so a snapshot"
                f" from before the move could miss later erasures. {advice}",
            )
        if (failure := self._scrub_failure) and failure.is_local:
            yield create_problem("archive_damaged", f"The ledger archive cannot be verified: {failure.error}.")
        if self._rule_error:
            message = f"The ledger archive will lose erasures, and no node can restart. {self._rule_error}."
            yield create_problem("archive_damaged", message)
        if time.monotonic() < self._repair_time + REPAIR_NOTICE_SECONDS:
            yield create_problem(
                "archive_repaired",
                f"The ledger archive lacked {self._repaired_count:,} item(s), which were copied from the ledger. That"
                " is expected after a move to an earlier location or a copy. Otherwise, find out what deletes or"
                " damages its files.",
            )

    def is_archive_shared(self) -> bool:
        """Return whether another member sees the archive, or none has denied it in time.

        Every earlier archive must also lead to this one.
        """
        if self._session.is_pointer_awaited():
            return False
        has_timed_out = time.monotonic() >= self._first_request_time + FIRST_ANSWER_TIMEOUT_SECONDS
        return self.is_archive_verified or (has_timed_out and not self._is_access_denied())

    async def run_checks(self, confirm_leadership: Callable[[], Awaitable[None]]) -> None:
        """Run until cancelled. `confirm_leadership` returns only if no later leader of this cluster has committed."""
        self._session.confirm_leadership = confirm_leadership
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._watch_position(confirm_leadership))
            task_group.create_task(self._answer_challenges(confirm_leadership))
            task_group.create_task(self._complete_move())
            task_group.create_task(self._update_location())
            task_group.create_task(self._verify_members())
            task_group.create_task(self._maintain_blocks())
            if isinstance(location := self._settings.config.cluster.ledger_archive, S3Config):
                task_group.create_task(self._watch_rules(location))

    async def _watch_rules(self, config: S3Config) -> None:
        # An archive in a directory needs no obstore.
        from expunge.storage.bucket.features import ArchiveRuleCheck
        from expunge.storage.bucket.objects import RULE_CHECK_INTERVAL_SECONDS

        await self._wait_for_archive()  # That has loaded the bucket's credentials_file and ca_file.
        check = ArchiveRuleCheck(config)
        while True:
            self._rule_error = await check.find_error()
            await asyncio.sleep(RULE_CHECK_INTERVAL_SECONDS)

    async def _classify_failure(self, error: str, previous: _Failure | None) -> _Failure:
        """Open the archive as a member does, to tell an outage from the fault of one file or member."""
        access = await ArchiveVerifier(self._settings).verify_access(VerifyArchiveAccess(self._session.record, 0, 0))
        return _Failure(error, 0 if access.error else 1 + (previous.local_count if previous else 0))

    async def _wait_for_archive(self) -> LedgerArchive:
        while self._session.archive is None:
            await asyncio.sleep(OPEN_POLL_SECONDS)
        return self._session.archive

    async def _watch_position(self, confirm_leadership: Callable[[], Awaitable[None]]) -> None:
        """Raise RollbackSuspectedError at another writer's entries. The start-up checks then apply their erasures."""
        while True:
            await asyncio.sleep(POSITION_CHECK_INTERVAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                if description := await self._session.describe_other_writer(await self._wait_for_archive()):
                    await confirm_leadership()
                    raise RollbackSuspectedError(description)

    async def _answer_challenges(self, confirm_leadership: Callable[[], Awaitable[None]]) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                await (await self._wait_for_archive()).challenges.answer_challenges(confirm_leadership)
            await asyncio.sleep(ANSWER_INTERVAL_SECONDS)

    async def _complete_move(self) -> None:
        """Repeat the attempts to leave pointers."""
        while True:
            if self._session.record.predecessors:
                archive = await self._wait_for_archive()
                with contextlib.suppress(UnavailableError):
                    await self._record_archive(archive)
            await asyncio.sleep(MIN_SCRUB_PAUSE_SECONDS)

    async def _update_location(self) -> None:
        """Record each change of the quorum in the archive, so that empty disks at the new addresses may use it."""
        recorded_location = read_location(self._settings)
        while True:
            await asyncio.sleep(LOCATION_POLL_SECONDS)
            archive = await self._wait_for_archive()
            if (location := read_location(self._settings)) != recorded_location:
                with contextlib.suppress(UnavailableError):
                    await self._record_archive(archive)
                    recorded_location = location

    async def _record_archive(self, archive: LedgerArchive) -> None:
        # Another directory at the same path must not be recorded as the archive.
        await archive.check_marker(self._session.record.marker)
        self._session.record = await self._client.record_archive(archive)

    # Members

    async def _verify_members(self) -> None:
        view = open_quorum_view(self._settings)
        async with create_internal_pool(self._settings) as pool:
            while True:
                members = view.get_quorum().members
                peers = [node for node in members if node.name != self._settings.node.name]
                self._member_accesses, self._member_failures = {}, {}
                self._update_sharing(len(peers))
                async with asyncio.TaskGroup() as task_group:
                    tasks = [task_group.create_task(self._verify_member(pool, node, len(peers))) for node in peers]
                    while view.get_quorum().members == members:
                        await asyncio.sleep(RETRY_INTERVAL_SECONDS)
                    for task in tasks:
                        task.cancel()

    async def _verify_member(self, pool: RpcPool, node: NodeConfig, peer_count: int) -> None:
        while True:
            archive = await self._wait_for_archive()
            self._first_request_time = min(self._first_request_time, time.monotonic())
            request = VerifyArchiveAccess(self._session.record, archive.head.sequence, archive.version)
            try:
                access = await pool.call(node.host, node.get_port("controller"), request, MEMBER_TIMEOUT_SECONDS)
                self._member_accesses[node.name] = access
            except ExpungeError:
                # The health reports the member as down, and its last answer stands.
                self._member_accesses.setdefault(node.name, None)
            self._update_sharing(peer_count)
            if (answer := self._member_accesses[node.name]) and answer.error and answer.has_credentials:
                previous = self._member_failures.get(node.name)
                self._member_failures.setdefault(node.name, _Failure(answer.error, 0))
                self._member_failures[node.name] = await self._classify_failure(answer.error, previous)
            else:
                self._member_failures.pop(node.name, None)
            is_confirmed = answer == ArchiveAccess()
            await asyncio.sleep(CHECK_INTERVAL_SECONDS if is_confirmed else RETRY_INTERVAL_SECONDS)

    def _is_access_denied(self) -> bool:
        return any(access and access.error and access.has_credentials for access in self._member_accesses.values())

    def _update_sharing(self, peer_count: int) -> None:
        """An archive that only the leader sees may be on the leader's own disk, below an empty mount point."""
        accesses = self._member_accesses.values()
        is_undisputed = len(accesses) == peer_count and not self._is_access_denied()
        self.is_archive_verified = ArchiveAccess() in accesses or is_undisputed

    # Blocks

    async def _maintain_blocks(self) -> None:
        """One task compacts and verifies, so that no file is deleted between its listing and its read."""
        open_block_index = get_block_index((await self._wait_for_archive()).head.sequence)
        while True:
            is_undecided = self._scrub_failure and self._scrub_failure.local_count and not self._scrub_failure.is_local
            await asyncio.sleep(RETRY_INTERVAL_SECONDS if is_undecided else CHECK_INTERVAL_SECONDS)
            archive = await self._wait_for_archive()
            try:
                while open_block_index < get_block_index(archive.head.sequence):
                    await archive.write_watermark(archive.version)  # The search for the head now skips the block.
                    await self._compact_block(archive, open_block_index)
                    open_block_index += 1
                await self._scrub_archive(archive)
                self._scrub_failure = None
            except QuorumError:
                self._scrub_failure = None  # The ledger has failed, which other problems report.
            except UnavailableError as error:
                self._scrub_failure = await self._classify_failure(str(error), self._scrub_failure)

    async def _compact_block(self, archive: LedgerArchive, block_index: int) -> None:
        if not await archive.compact_block(block_index):
            await self._repair_blocks(archive, block_index)
            await archive.compact_block(block_index)

    async def _repair_blocks(self, archive: LedgerArchive, first_block_index: int) -> None:
        head = archive.head  # Each block names the last entry of the previous one.
        while head.sequence > first_block_index * SEQUENCES_PER_BLOCK:
            head = (await self._repair_block(archive, head)).next_head

    async def _scrub_archive(self, archive: LedgerArchive) -> None:
        # The newest SEQUENCES_PER_BLOCK entries span two blocks.
        block_index = get_block_index(archive.head.sequence)
        if block_index > 0 and await archive.has_gap(block_index - 1):
            await self._repair_blocks(archive, block_index - 1)
        if await archive.has_gap(block_index):
            self._scrub_head = LedgerHead()
        elif time.monotonic() < self._scrub_time:
            return
        head = self._scrub_head if self._scrub_head.sequence else archive.head
        result = await self._repair_block(archive, head)
        self._scrub_head, self._scrub_time = result.next_head, time.monotonic() + result.pause_seconds

    async def _repair_block(self, archive: LedgerArchive, head: LedgerHead) -> ScrubResult:
        record, config = self._session.record, self._settings.config
        claim = create_claim(self._settings, record.incarnation)
        # This also proves that the location is still the archive, before anything is written to it.
        repaired_count = await archive.repair_identity(
            record.marker, claim, get_id_rules(config), get_shard_layout(config)
        )
        result = await scrub_block(self._client.ledger, archive, head)
        if repaired_count := repaired_count + result.repaired_count:
            logger.warning("the ledger archive had lost %d item(s), and was repaired from the ledger", repaired_count)
            self._repaired_count, self._repair_time = self._repaired_count + repaired_count, time.monotonic()
        return result
