"""Gives erasures their sequence: one ledger entry and one commit for all the submissions that are waiting.

One group of submissions is in progress at a time, and passes these steps in order:
1. Its ids are looked up among the unfinished erasures and the ledger's finished ones, so a repeat joins the original.
2. Its new erasures are appended to the ledger as one entry (I4).
3. An iteration admits the entry to the machine, and commits.
4. Only now may the next entry name this one as its parent. The submissions are answered once a majority of the
   grantors has that commit, and so the countdown of their deadline (P6).

Gateways announce long lists before they parse them. An announced list waits for the other announced ones, so that the
concurrent parts of a wave share one entry (journal/decisions/one-append.md).

A new retention cutoff joins the next entry. If no submission is waiting, it gets a group without any.
"""

import itertools
import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from expunge.catalog import Routes
from expunge.control.erasure.tracker import MAX_INDIVIDUAL_ID_COUNT
from expunge.control.events import AppendEntry, Caller, Command, FinishedErasuresRead, ReadFinishedErasures, SendReply
from expunge.control.machine import ControlMachine
from expunge.control.state.entities import Erasure
from expunge.data.tombstones.packing import USER_LIST_CLUSTER_VERSION, is_long_list
from expunge.errors import CatalogChangedError, OverloadedError
from expunge.format_versions import LEDGER_ENTRY_FORMAT
from expunge.formats import TOMBSTONE_BYTES, ErasureStatus, LedgerEntry, LedgerErasure, LedgerHead
from expunge.protocol import SubmitErasures

# Only a single submission exceeds it.
MAX_ENTRY_TOMBSTONES = 500_000
MAX_ENTRY_ERASURES = 4000
# About 200 MB. A refused list is sent again after a pause, in which the retrains start without it.
MAX_QUEUED_TOMBSTONES = 6_000_000
MAX_UNFINISHED_ERASURES = 500_000
# Of `ErasureTracker.named_shard_count`, which takes about 1 GB. Erasures of few ids are accepted up to twice this.
MAX_NAMED_SHARD_COUNT = 2_000_000
# Further submissions share their lookups. A call to the ledger for each of thousands would stall the heartbeats.
MAX_OPEN_LOOKUPS = 16
# The fences of steady erasures wait for the next version in any case.
MAX_STEADY_LOOKUPS = 1
# A list waits this long at most for others, which is about the time of a second entry.
MAX_LIST_WAIT_SECONDS = 0.3
# After this time an announced list counts as refused or lost.
ANNOUNCEMENT_TIMEOUT_SECONDS = 1


@dataclass(slots=True)
class _Lookup:
    """A search for ids among the ledger's finished erasures."""

    # The machine's `evicted_count` at the start. Once that changes, the result may lack an erasure that was
    # unfinished then and has left the machine since.
    evicted_count: int
    # None until the ledger has answered.
    statuses: dict[str, ErasureStatus] | None = None
    # The announcements that end with the ledger's answer.
    announcement_ids: list[int] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class _Submission:
    caller: Caller
    erasures: list[LedgerErasure]
    tombstone_count: int
    # Starts on arrival, so that it overlaps the admission of earlier groups.
    lookup: _Lookup
    # By erasure id. The ledger never gets them.
    routes: dict[str, Routes]
    arrived_at: float
    # Until this time it waits for the announced lists.
    wait_end_time: float


@dataclass(slots=True)
class _Group:
    submissions: list[_Submission]
    # By id, the repeats of unfinished erasures and, after step 3, the new erasures.
    tracked_erasures: dict[str, Erasure]
    # By id, the statuses for the replies. Before step 3, only those of finished erasures.
    statuses: dict[str, ErasureStatus]
    # Set while the outdated lookups of the submissions are repeated.
    repeated_lookup: _Lookup | None = None
    # Both stay None if every erasure is a repeat.
    entry: LedgerEntry | None = None
    entry_head: LedgerHead | None = None
    is_ready_for_iteration: bool = False
    is_committing: bool = False


class ErasureAdmission:
    """Appends its commands to `commands`."""

    def __init__(self, machine: ControlMachine, key_fingerprint: bytes, commands: list[Command]) -> None:
        self._machine = machine
        self._key_fingerprint = key_fingerprint
        self._commands = commands
        self._commit_number = machine.leader_term
        # The submissions of up to MAX_INDIVIDUAL_ID_COUNT ids have their own queue, so that they overtake a wave.
        self._queues = self._small_queue, self._large_queue = deque[_Submission](), deque[_Submission]()
        self._group: _Group | None = None
        # The groups in step 4, each with the commit that it waits for.
        self._admitted_groups: deque[tuple[int, _Group]] = deque()
        self._queued_tombstone_count = 0
        # By erasure id, the parts of the machine's `queued_id_count`.
        self._queued_id_counts: dict[str, int] = {}
        self._has_new_submission = False
        self._lookup_ids = itertools.count()
        self._open_lookups: dict[int, _Lookup] = {}
        # The lookups that wait until fewer are open, each with its ids.
        self._unsent_lookups: deque[tuple[_Lookup, list[str]]] = deque()
        # By id, the expiry times of the announced lists that are not ready for an entry, earliest first.
        self._announcements: dict[int, float] = {}
        # New erasures in this term. A repeated request does not count.
        self.admitted_count = 0

    @property
    def needs_iteration(self) -> bool:
        return self._has_new_submission or (self._group is not None and self._group.is_ready_for_iteration)

    def list_callers(self) -> list[Caller]:
        """Return the callers that have no reply yet."""
        groups = [*(group for _, group in self._admitted_groups), *filter(None, [self._group])]
        submissions = itertools.chain(*(group.submissions for group in groups), *self._queues)
        return [submission.caller for submission in submissions]

    def record_announcement(self, announcement_id: int, now: float) -> None:
        self._announcements.setdefault(announcement_id, now + ANNOUNCEMENT_TIMEOUT_SECONDS)

    def submit_erasures(self, request: SubmitErasures, caller: Caller, now: float, unix_time: float) -> None:
        """Queue `request`, or raise ExpungeError. P1 allows a refusal only here, before anything is durable."""
        if self._machine.shards.by_ensemble.keys() - request.routed_ensemble_ids:
            raise CatalogChangedError(f"an ensemble is missing from {request.routed_ensemble_ids=}")
        tombstone_count = sum(len(erasure.tombstones) for erasure in request.erasures) // TOMBSTONE_BYTES
        if self._queued_tombstone_count + tombstone_count > MAX_QUEUED_TOMBSTONES:
            raise OverloadedError(f"{self._queued_tombstone_count} ids are waiting for the ledger")
        self._check_state_size(request)
        deadline_seconds = float(self._machine.config.erasure.deadline_seconds)
        erasures = [
            LedgerErasure(
                erasure.id,
                unix_time - erasure.waited_seconds,
                erasure.tombstones,
                erasure.shard_indexes,
                deadline_seconds,
                erasure.requested_at,
                erasure.requested_by,
                erasure.reference,
            )
            for erasure in request.erasures
        ]
        routes = {item.id: item.routes for item in request.erasures if item.routes}
        lookup = self._start_lookup(erasures)
        queue = self._small_queue if tombstone_count <= MAX_INDIVIDUAL_ID_COUNT else self._large_queue
        lookup.announcement_ids += request.announcement_ids
        wait_end_time = now + MAX_LIST_WAIT_SECONDS if request.announcement_ids else -math.inf
        queue.append(_Submission(caller, erasures, tombstone_count, lookup, routes, unix_time, wait_end_time))
        self._count_queued_ids(erasures)
        self._queued_tombstone_count += tombstone_count
        self._has_new_submission = self._are_erasures_individual()

    def _check_state_size(self, request: SubmitErasures) -> None:
        """Raise OverloadedError if the machine has no room for `request`. Repeats of unfinished erasures need none."""
        tracker = self._machine.erasures
        if not (sizes := [len(item.tombstones) for item in request.erasures if item.id not in tracker.unfinished]):
            return
        if len(tracker.unfinished) >= MAX_UNFINISHED_ERASURES:
            raise OverloadedError(f"{MAX_UNFINISHED_ERASURES} erasures are not yet purged; see `expunge status`")
        has_list = max(sizes) > MAX_INDIVIDUAL_ID_COUNT * TOMBSTONE_BYTES
        if (shard_count := tracker.named_shard_count) >= MAX_NAMED_SHARD_COUNT * (1 if has_list else 2):
            raise OverloadedError(f"erasures that are not yet purged name {shard_count} shards; see `expunge status`")

    def _count_queued_ids(self, erasures: Iterable[LedgerErasure]) -> None:
        """A client's hedged copies of a list change no shard, so the retrains do not wait for them."""
        for erasure in erasures:
            if erasure.id not in self._queued_id_counts and erasure.id not in self._machine.erasures.unfinished:
                id_count = self._queued_id_counts[erasure.id] = len(erasure.tombstones) // TOMBSTONE_BYTES
                self._machine.queued_id_count += id_count

    def announce_fences(self) -> None:
        """In an iteration, tell the predictors which shards the individual erasures in steps 1 and 2 will drop."""
        self._has_new_submission = False
        submissions: list[_Submission] = []
        if self._are_erasures_individual():
            submissions += self._small_queue
            submissions += self._group.submissions if self._group and not self._group.is_committing else ()
        table, sequence = self._machine.shards, self._machine.header.ledger_head.sequence + 1
        self._machine.publisher.announce_fences(
            shard
            for submission in submissions
            for erasure in submission.erasures
            for shard in table.select_shards(erasure.shard_indexes, submission.routes.get(erasure.id, {}), sequence)
        )

    def _are_erasures_individual(self) -> bool:
        recent_id_count = self._machine.erasures.count_recent_ids(self._machine.now)
        return self._queued_tombstone_count + recent_id_count <= MAX_INDIVIDUAL_ID_COUNT

    def handle_lookup(self, event: FinishedErasuresRead) -> None:
        lookup = self._open_lookups.pop(event.lookup_id)
        lookup.statuses = {erasure_id: details.status for erasure_id, details in event.erasures.items()}
        for announcement_id in lookup.announcement_ids:
            self._announcements.pop(announcement_id, None)
        self._send_lookups()
        if self._group is None:
            self._start_group()
        elif lookup is self._group.repeated_lookup:
            self._group.statuses |= lookup.statuses
            self._append_entry(self._group)

    def handle_append(self, head: LedgerHead) -> None:
        assert self._group is not None, "only the group in progress appends an entry"
        self._group.entry_head = head
        self._group.is_ready_for_iteration = True

    def admit_group(self) -> bool:
        """Step 3. Return whether the iteration must commit, which it must even for a group of repeats."""
        group = self._group
        if group is None or not group.is_ready_for_iteration:
            return False
        if group.entry is not None and group.entry_head is not None:
            routes = dict(item for submission in group.submissions for item in submission.routes.items())
            self._machine.admit_entry(group.entry, group.entry_head, routes)
            self.admitted_count += len(group.entry.erasures)
            new_erasures = self._find_unfinished(group.entry.erasures)
            group.tracked_erasures |= new_erasures
            self._start_traces(group, new_erasures)
        group.statuses |= {key: erasure.record.status for key, erasure in group.tracked_erasures.items()}
        group.is_ready_for_iteration, group.is_committing = False, True
        self._discount_queued_ids(group)
        return True

    def _discount_queued_ids(self, group: _Group) -> None:
        for submission in group.submissions:
            for erasure in submission.erasures:
                self._machine.queued_id_count -= self._queued_id_counts.pop(erasure.id, 0)

    def _start_traces(self, group: _Group, new_erasures: dict[str, Erasure]) -> None:
        machine = self._machine
        for submission in group.submissions:
            arrival_time = machine.now - max(0, machine.unix_time - submission.arrived_at)
            for item in submission.erasures:
                if erasure := new_erasures.pop(item.id, None):
                    machine.erasures.stages.start_trace(erasure, arrival_time)

    def handle_commit(self, commit_number: int) -> None:
        self._commit_number = commit_number
        if self._announcements:
            self._announcements = {key: time for key, time in self._announcements.items() if time > self._machine.now}
        if self._group is not None and self._group.is_committing:
            self._machine.grantors.announce_commit()
            self._admitted_groups.append((commit_number, self._group))
            self._finish_group()
        elif self._group is None:
            self._start_group()

    def answer_admitted_groups(self) -> None:
        """Step 4."""
        while self._admitted_groups:
            if self._admitted_groups[0][0] > self._machine.grantors.get_reported_commit_number():
                return
            self._answer_group(self._admitted_groups.popleft()[1])

    def _find_unrecorded_cutoff(self) -> int:
        return self._machine.retention.find_unrecorded_cutoff(self._machine.unix_time)

    def _find_unfinished(self, erasures: Iterable[LedgerErasure]) -> dict[str, Erasure]:
        unfinished = self._machine.erasures.unfinished
        return {erasure.id: unfinished[erasure.id] for erasure in erasures if erasure.id in unfinished}

    def _start_lookup(self, erasures: Iterable[LedgerErasure]) -> _Lookup:
        tracker, unsent = self._machine.erasures, self._unsent_lookups
        if not unsent or len(unsent[-1][1]) >= MAX_ENTRY_ERASURES:
            unsent.append((_Lookup(tracker.evicted_count), []))
        lookup, erasure_ids = unsent[-1]
        erasure_ids += [erasure.id for erasure in erasures if erasure.id not in tracker.unfinished]
        self._send_lookups()
        return lookup

    def _send_lookups(self) -> None:
        max_count = MAX_STEADY_LOOKUPS if self._machine.dispatcher.conditions.are_erasures_steady else MAX_OPEN_LOOKUPS
        while self._unsent_lookups and len(self._open_lookups) < max_count:
            lookup_id = next(self._lookup_ids)
            self._open_lookups[lookup_id], erasure_ids = self._unsent_lookups.popleft()
            self._commands.append(ReadFinishedErasures(lookup_id, erasure_ids))

    def _take_submissions(self) -> list[_Submission]:
        """Remove the submissions for one entry from each queue, up to the first whose lookup has no result.

        Each queue has the limits for itself, so that neither can starve the other.
        """
        submissions: list[_Submission] = []
        for queue in self._queues:
            tombstone_count = erasure_count = 0
            while queue and queue[0].lookup.statuses is not None:
                if not erasure_count and self._awaits_lists(queue):
                    break
                is_full = tombstone_count + queue[0].tombstone_count > MAX_ENTRY_TOMBSTONES
                if erasure_count and (is_full or erasure_count >= MAX_ENTRY_ERASURES):
                    break
                submissions.append(queue.popleft())
                tombstone_count += submissions[-1].tombstone_count
                erasure_count += len(submissions[-1].erasures)
        return submissions

    def _awaits_lists(self, queue: deque[_Submission]) -> bool:
        """Return whether the first submission of `queue` waits for announced lists that may fit into its entry."""
        if not self._announcements or queue is self._small_queue or self._machine.now >= queue[0].wait_end_time:
            return False
        return sum(submission.tombstone_count for submission in queue) <= MAX_ENTRY_TOMBSTONES

    def _start_group(self) -> None:
        """Step 1.

        A finished erasure reaches the ledger before it leaves the machine. So an id is new if the machine lacks it now,
        and the ledger lacked it at a time since which no erasure has left the machine, or lacks it later.
        """
        if not (submissions := self._take_submissions()) and not self._find_unrecorded_cutoff():
            return
        group = self._group = _Group(submissions, tracked_erasures={}, statuses={})
        outdated_erasures: list[LedgerErasure] = []
        for submission in submissions:
            group.tracked_erasures |= self._find_unfinished(submission.erasures)
            group.statuses |= submission.lookup.statuses or {}
            if submission.lookup.evicted_count != self._machine.erasures.evicted_count:
                outdated_erasures += submission.erasures
        if outdated_erasures:
            group.repeated_lookup = self._start_lookup(outdated_erasures)
        else:
            self._append_entry(group)

    def _append_entry(self, group: _Group) -> None:
        """Step 2."""
        new_erasures: dict[str, LedgerErasure] = {}
        for submission in group.submissions:
            for erasure in submission.erasures:
                if erasure.id not in group.tracked_erasures and erasure.id not in group.statuses:
                    new_erasures.setdefault(erasure.id, erasure)
        if new_erasures or self._find_unrecorded_cutoff():
            group.entry = self._create_entry(list(new_erasures.values()))
            self._commands.append(AppendEntry(group.entry))
        elif group.tracked_erasures:
            group.is_ready_for_iteration = True
        else:
            # The status of a finished erasure is final, so even a deposed leader may report it.
            self._discount_queued_ids(group)
            self._answer_group(group)
            self._finish_group()

    def _create_entry(self, erasures: list[LedgerErasure]) -> LedgerEntry:
        parent = self._machine.header.ledger_head
        may_pack = self._machine.shards.catalog.cluster_version >= USER_LIST_CLUSTER_VERSION
        is_packed = may_pack and any(is_long_list(erasure.tombstones) for erasure in erasures)
        return LedgerEntry(
            LEDGER_ENTRY_FORMAT.version if is_packed else LEDGER_ENTRY_FORMAT.oldest_version,
            parent.sequence + 1,
            parent.digest,
            self._commit_number,
            self._key_fingerprint,
            erasures,
            self._find_unrecorded_cutoff(),
        )

    def _answer_group(self, group: _Group) -> None:
        for submission in group.submissions:
            self._queued_tombstone_count -= submission.tombstone_count
            statuses = [group.statuses[erasure.id] for erasure in submission.erasures]
            self._commands.append(SendReply(submission.caller, statuses))

    def _finish_group(self) -> None:
        self._group = None
        self._start_group()
