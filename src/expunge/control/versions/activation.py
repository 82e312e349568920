"""When a committed version becomes the active one, which the predictors switch to.

A commit obliges no predictor. The leader *offers* one committed version at a time, which the predictors load while they
serve the last one, and activates it once half of them hold it. A version that most cannot load therefore stops nobody.
If each predictor loaded whichever version was the latest, they would skip different ones, and under a stream of
versions no half would ever hold the same (journal/decisions/leases-from-memory.md). A version that a group's
announcement waits for is offered beside the open offers, of which it replaces none. For fences that was slower
(journal/decisions/acknowledgment-queues.md).

That half must include half of the nodes' own predictors, which activate a version by themselves after a short wait for
the workers.

A predictor without a lease must load the active version before the grantors require a later one. So while most are
catching up, activations are *paced*: all of them load one version, and the reducers compute one sum
(journal/bugs/serving-restart-under-load.md).

Nothing here is durable, and no promise depends on it. Polls are answered from committed state while a commit is in
progress, so a slow metadata store delays no activation.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from expunge.catalog import get_ensemble_id
from expunge.control.quorum.lease import NO_VERSION
from expunge.control.state.deltas import DeltaLog, Pages, create_page_deltas, find_changed_voters
from expunge.control.versions.announced_voters import SentAnnouncements
from expunge.control.versions.predictors import PREDICTOR_TIMEOUT_SECONDS, PredictorRegistry, holds_version
from expunge.formats import ObjectReference, VersionHeader, Voter, parse_shard_group
from expunge.migrations.old_catalogs import get_promoted_id
from expunge.protocol import PlacedNode, PollVersion, VersionUpdate, is_worker_name

# A later version replaces an offer after this time, because it may lack the model that nobody can read. The time
# doubles with each replacement, because the loads may only be slow.
MIN_OFFER_SECONDS = 0.25
MAX_OFFER_SECONDS = 16
# A replaced offer can still be activated while it is one of this many.
MAX_OFFER_COUNT = 3
# The interval between paced activations doubles from the first value to the second. An acknowledgment waits as long.
MIN_PACING_SECONDS = 1
MAX_PACING_SECONDS = 16
# Requests without a token wait at a predictor that lacks the active version. So a version that only the nodes hold
# waits this long for the workers.
MAX_WORKER_WAIT_SECONDS = 1
# For this long, a predictor that has missed the announcement of a group gets it before anything later.
GROUP_REPLAY_SECONDS = 1


class VersionSnapshot(NamedTuple):
    header: VersionHeader
    pages: Pages

    @property
    def version(self) -> int:
        return self.header.version

    def iterate_promoted_keys(self) -> Iterator[str]:
        """Yield the keys of the models without which no predictor can hold this version."""
        promoted_id = get_promoted_id(self.header)
        for page in self.pages.values():
            yield from (model.key for index, model in page.voters.items() if get_ensemble_id(index) == promoted_id)


class Announcement(NamedTuple):
    """See `publication.py`. `voters` are changes to the committed version."""

    prefetch_number: int
    voters: dict[int, Voter | None]
    # By shard index, the number of the first announcement that had the model. An expected fence has none.
    first_numbers: dict[int, int]
    # The number of the last announcement that added a group of models.
    group_number: int = 0

    def split_voters(self, known_number: int) -> tuple[dict[int, Voter | None], tuple[int, ...]]:
        """Return the voters that the announcement `known_number` lacked, and the shard indexes of the others."""
        voters = self.voters.copy()
        repeated_indexes = tuple(index for index, number in self.first_numbers.items() if number <= known_number)
        for index in repeated_indexes:
            del voters[index]
        return voters, repeated_indexes


class _SentGroup(NamedTuple):
    """The first reply with a group. It defines the voters of the group's whole sum."""

    snapshot: VersionSnapshot
    announcement: Announcement
    expiry_time: float

    def is_missed(self, request: PollVersion, now: float) -> bool:
        is_behind = request.known_prefetch_number < self.announcement.prefetch_number
        return is_behind and request.known_version <= self.snapshot.version and now < self.expiry_time


_NO_SNAPSHOT = VersionSnapshot(VersionHeader(NO_VERSION, []), {})


class VersionActivator:
    def __init__(self, predictors: PredictorRegistry, expected_predictor_count: int, now: float) -> None:
        self._predictors = predictors
        self._expected_predictor_count = expected_predictor_count
        self.expect_predictors(now)
        self._committed = self._active = self._offer = _NO_SNAPSHOT
        self.announcement = Announcement(0, {}, {})
        self._sent_announcements = SentAnnouncements()
        self._sent_group = _SentGroup(_NO_SNAPSHOT, self.announcement, -math.inf)
        # The offers that are not yet active, oldest first.
        self._open_offers: list[VersionSnapshot] = []
        self._offer_seconds = MIN_OFFER_SECONDS
        self._offer_end_time = -math.inf
        self._pacing_seconds = MIN_PACING_SECONDS
        self._pacing_end_time = -math.inf
        # Set once half of the nodes' predictors hold an open offer, until the next activation.
        self._worker_wait_end_time = math.inf
        self._page_log = DeltaLog(create_page_deltas)
        # Since when the committed version has been ahead of the active one, without an activation.
        self.waiting_since = math.inf
        # Some predictor has applied this version, so no request without a token gets an older one (I7). It is infinite
        # while no predictor serves, because nothing then waits for one.
        self.served_version = 0.0 if expected_predictor_count else math.inf
        # The highest version that a predictor has applied in this term. It stays if the predictors stop polling.
        self.applied_version = 0
        # The replies since the last change of `get_reply_state`, by everything else that they depend on.
        self._replies: dict[tuple[object, ...], VersionUpdate] = {}
        self._reply_state: object = None

    @property
    def active_version(self) -> int:
        return self._active.version

    @property
    def committed_version(self) -> int:
        return self._committed.version

    def expect_predictors(self, now: float) -> None:
        """Call this after a stall. Until the predictors have had time to poll, their expected count stands for them."""
        self._discovery_end_time = now + PREDICTOR_TIMEOUT_SECONDS

    def record_commit(self, snapshot: VersionSnapshot, now: float) -> None:
        self._committed = snapshot
        self.waiting_since = min(self.waiting_since, now)

    def record_announcement(self, announcement: Announcement) -> None:
        self.announcement = announcement
        self._sent_announcements.record_announcement(announcement.voters, announcement.first_numbers)

    def advance_versions(self, due_version: int, now: float) -> None:
        """`due_version` enforces an erasure that is near its deadline, so it must become active whoever holds it."""
        expected_count = self._expected_predictor_count * (now < self._discovery_end_time)
        predictor_count = max(self._predictors.serving_count, expected_count)
        if self._committed.version > self._offer.version and (
            now >= self._offer_end_time or self._is_offer_unreadable(now)
        ):
            self._offer_committed_version(now)
        is_paced = self._predictors.is_majority_catching_up(get_promoted_id(self._active.header))
        if not is_paced:
            self._pacing_seconds, self._pacing_end_time = MIN_PACING_SECONDS, -math.inf
        if snapshot := self._select_next_active(due_version, predictor_count, expected_count, now):
            if is_paced and now >= self._pacing_end_time:
                self._pacing_end_time = now + self._pacing_seconds
                self._pacing_seconds = min(2 * self._pacing_seconds, MAX_PACING_SECONDS)
            self._activate_version(snapshot, now)
        if self._has_unsent_group() and len(self._open_offers) < MAX_OFFER_COUNT and not is_paced:
            self._offer_committed_version(now, timeout_factor=1)
        # A predictor that has outlived an earlier cluster may state a higher version than this one has.
        applied_versions = self._predictors.list_applied_versions()
        served_version = max((item for item in applied_versions if item <= self._committed.version), default=0)
        self.applied_version = max(self.applied_version, served_version)
        self.served_version = served_version if predictor_count else math.inf

    def _has_unsent_group(self) -> bool:
        is_new = self.announcement.group_number > self._sent_group.announcement.group_number
        return is_new and bool(self.announcement.first_numbers)

    def _select_next_active(
        self, due_version: int, predictor_count: int, expected_count: int, now: float
    ) -> VersionSnapshot | None:
        if self._committed.version <= self.active_version:
            return None
        is_due = due_version > self.active_version
        if now < self._pacing_end_time and not is_due and not self._has_unreadable_model_been_replaced(now):
            return None
        if is_due or not predictor_count:
            self._offer_committed_version(now)
            return self._committed
        offers = self._open_offers
        if self._predictors.serving_worker_count and (expected_count or self._has_deciding_nodes()):
            offers = [item for item in offers if self.is_version_loaded_on_nodes(item.version, expected_count)]
            if offers:
                self._worker_wait_end_time = min(self._worker_wait_end_time, now + MAX_WORKER_WAIT_SECONDS)
                if now >= self._worker_wait_end_time:
                    return offers[-1]
        return next((item for item in reversed(offers) if self.is_version_loaded(item.version, predictor_count)), None)

    def _has_unreadable_model_been_replaced(self, now: float) -> bool:
        """Return whether the active version has models that most predictors cannot read, and the committed one none."""
        if not (keys := set(self._predictors.list_unreadable_keys(now))):
            return False
        return keys.isdisjoint(self._committed.iterate_promoted_keys()) and not keys.isdisjoint(
            self._active.iterate_promoted_keys()
        )

    def is_version_loaded(self, version: int, predictor_count: int) -> bool:
        """A predictor that already refuses the active version's ensemble does not count: no activation can stop it."""
        refusing_polls = self._predictors.list_refusing_polls(get_promoted_id(self._active.header))
        refusing_holder_count = sum(holds_version(poll, version) for poll in refusing_polls)
        holder_count = self._predictors.count_holders(version) - refusing_holder_count
        return 2 * holder_count >= predictor_count - len(refusing_polls)

    def _list_refusing_node_polls(self) -> list[PollVersion]:
        polls = self._predictors.list_refusing_polls(get_promoted_id(self._active.header))
        return [poll for poll in polls if not is_worker_name(poll.node_name)]

    def _has_deciding_nodes(self) -> bool:
        node_count = self._predictors.serving_count - self._predictors.serving_worker_count
        return node_count > len(self._list_refusing_node_polls())

    def is_version_loaded_on_nodes(self, version: int, expected_count: int) -> bool:
        """Like `is_version_loaded`, without the predictors of workers."""
        predictors, refusing_polls = self._predictors, self._list_refusing_node_polls()
        holder_count = predictors.count_holders(version) - predictors.count_worker_holders(version)
        holder_count -= sum(holds_version(poll, version) for poll in refusing_polls)
        predictor_count = max(predictors.serving_count - predictors.serving_worker_count, expected_count)
        return 2 * holder_count >= predictor_count - len(refusing_polls)

    def _is_offer_unreadable(self, now: float) -> bool:
        """A predictor holds a version without its unpromoted ensembles, so their models do not count."""
        keys = self._predictors.list_unreadable_keys(now)
        ensemble_ids = {get_ensemble_id(parse_shard_group(key.partition("/")[0]) or 0) for key in keys}
        return get_promoted_id(self._offer.header) in ensemble_ids

    def _offer_committed_version(self, now: float, timeout_factor: float = 2) -> None:
        if self._committed.version > self._offer.version:
            self._offer = self._committed
            self._open_offers = [*self._open_offers, self._offer][-MAX_OFFER_COUNT:]
            self._page_log.append_value(self._offer.version, self._offer.pages)
            self._offer_end_time = now + self._offer_seconds
            self._offer_seconds = min(timeout_factor * self._offer_seconds, MAX_OFFER_SECONDS)

    def _activate_version(self, snapshot: VersionSnapshot, now: float) -> None:
        self._active, self._worker_wait_end_time = snapshot, math.inf
        self._open_offers = [offer for offer in self._open_offers if offer.version > snapshot.version]
        self.waiting_since = now if self._committed.version > snapshot.version else math.inf
        if not self._open_offers:
            self._offer_seconds, self._offer_end_time = MIN_OFFER_SECONDS, -math.inf
            self._offer_committed_version(now)

    def list_activatable_snapshots(self) -> list[VersionSnapshot]:
        """Return the active version, and the committed ones that may still become active."""
        snapshots = {item.version: item for item in (self._active, *self._open_offers, self._committed)}
        return [snapshot for version, snapshot in snapshots.items() if version != NO_VERSION]

    def list_awaited_model_keys(self) -> set[str]:
        """Return the models that the predictors need for a start, or none if any serves or none is catching up."""
        predictors = self._predictors
        if predictors.serving_count or not predictors.is_majority_catching_up(get_promoted_id(self._committed.header)):
            return set()
        return {*self._active.iterate_promoted_keys(), *self._committed.iterate_promoted_keys()}

    def list_retained_models(self) -> list[tuple[int, ObjectReference]]:
        """Return, with their shards, the models that a predictor may still load, less the committed ones."""
        return self._list_replaced_models([self._active, *self._open_offers])

    def _list_replaced_models(self, snapshots: list[VersionSnapshot]) -> list[tuple[int, ObjectReference]]:
        models = {
            voter: None
            for snapshot in snapshots
            for page_index, page in snapshot.pages.items()
            if page is not (committed_page := self._committed.pages[page_index])
            for voter in find_changed_voters(committed_page, page).items()
        }
        return list(models)

    def get_reply_state(self) -> object:
        """Until this value changes, a poll without a reply gets one only by expiring."""
        is_announced = self._offer is self._committed
        return self._active.version, self._offer.version, self.announcement.prefetch_number if is_announced else None

    def answer_poll(
        self, request: PollVersion, nodes: list[PlacedNode], is_expired: bool, now: float
    ) -> VersionUpdate | None:
        """A predictor that lacks the active version gets that first, because the offer may never be loadable.

        One that starts gets no offer before it has applied a version, nor does one without a lease while activations
        are paced. One that knows a later version may have skipped or abandoned a replaced offer, so it gets that again
        when it becomes active.

        The reducers compute a whole sum for each set of voters that is asked for. So all predictors get a group with
        the same version and announcement, and derive the later ones from that sum (journal/decisions/wave-end.md).
        """
        is_catching_up = request.applied_version == NO_VERSION or (
            not request.has_lease and now < self._pacing_end_time
        )
        is_starting = is_catching_up and not request.unreadable_keys
        active_version, known_version = self._active.version, request.known_version
        needs_active = known_version < active_version or (is_starting and self._active is not _NO_SNAPSHOT)
        is_skipped = request.known_active_version < active_version < known_version
        is_skipped = is_skipped and not holds_version(request, active_version)
        snapshot = self._active if needs_active or is_skipped else self._offer
        announcement, group = self.announcement, self._sent_group
        is_announced = snapshot is self._committed and announcement.prefetch_number != request.known_prefetch_number
        if is_announced and self._has_unsent_group():
            self._sent_group = _SentGroup(snapshot, announcement, now + GROUP_REPLAY_SECONDS)
        elif snapshot.version >= group.snapshot.version and not is_starting and group.is_missed(request, now):
            snapshot, announcement, is_announced = group.snapshot, group.announcement, True
        version = snapshot.version
        prefetch_number = announcement.prefetch_number if is_announced else request.known_prefetch_number
        has_changes = (
            version > known_version
            or active_version > request.known_active_version
            or prefetch_number > request.known_prefetch_number
        )
        if not has_changes and not is_expired:
            return None
        self._predictors.record_reply(request, now)
        if is_announced:
            self._predictors.record_sent_announcement(prefetch_number, now)
        if (state := self.get_reply_state()) != self._reply_state:
            self._reply_state, self._replies = state, {}
        key = (version, known_version, is_skipped, prefetch_number, request.known_prefetch_number, bool(nodes))
        if (update := self._replies.get(key)) is None or (nodes and update.nodes is not nodes):
            has_base = known_version <= version or is_skipped
            deltas = self._page_log.find_delta(known_version, version) if has_base else None
            page_versions = snapshot.header.page_versions
            changed_indexes = (index for index in snapshot.pages if page_versions[index] > known_version or is_skipped)
            pages = {index: snapshot.pages[index] for index in changed_indexes} if deltas is None else {}
            # The checksums are those of the stored pages.
            header = replace(snapshot.header, page_checksums={})
            voters, repeated = announcement.split_voters(request.known_prefetch_number) if is_announced else ({}, ())
            update = VersionUpdate(
                header, pages, prefetch_number, nodes, voters, deltas or {}, active_version, repeated
            )
            if not is_skipped:  # A skipped version is sent only once, so the predictor cannot ask for it again.
                update = self._sent_announcements.omit_known_voters(update, request.known_prefetch_number)
            self._replies[key] = update
        return update
