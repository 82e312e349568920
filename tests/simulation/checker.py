"""The promises and invariants. The truth comes from what was committed, written and answered, not from the leader."""

import math
from collections import Counter
from typing import NamedTuple

from msgspec.msgpack import Decoder

from expunge import formats
from expunge.catalog import DEFAULT_ENSEMBLE_ID, Catalog, create_default_catalog, get_ensemble_id
from expunge.control.erasure import purge
from expunge.control.state.entities import HEADER_KEY, BatchRecord, ErasureRecord, HeaderRecord, ShardRecord
from expunge.control.state.shard_table import CATALOG_KEY
from expunge.data.tombstones.sealing import RouteCipher
from expunge.errors import InvariantError
from tests.simulation.ensembles import get_shard_index
from tests.simulation.kernel import CLOCK_RATES, MAX_UNIX_OFFSET_SECONDS, UNIX_START_SECONDS
from tests.simulation.serving_checker import ServingChecker
from tests.simulation.storage import LiveObjects, decode_tombstones
from tests.support import invariants

DEADLINE_MARGIN_SHARE = 0.25
STATUS_FIELDS = ("sequence", "received_at", "first_clean_version", "acknowledged_at", "retrained_at", "purged_at")
decode_header, decode_shard, decode_batch, decode_erasure, decode_version, decode_page = (
    Decoder(value_type).decode
    for value_type in (
        HeaderRecord,
        ShardRecord,
        BatchRecord,
        ErasureRecord,
        formats.VersionHeader,
        formats.VoterPage,
    )
)


class ViolationError(Exception):
    def __init__(self, property_name, message):
        super().__init__(f"{property_name}: {message}")
        self.property_name = property_name


class Version(NamedTuple):
    pages: dict
    # The users whose records the voters were trained on.
    users: frozenset


class Enforcement(NamedTuple):
    commit_number: float = math.inf
    version: int = 0


def get_state_index(status):
    return formats.ERASURE_STATES.index(status.get_state())


class Checker:
    def __init__(self, cluster):
        self._cluster = cluster
        self._world = cluster.world
        self._catalog = cluster.catalog
        # How often each path was taken, so that tests can show that the seeds reach it.
        self.counters = Counter()
        # The committed state.
        self.state, self.shards, self.batches, self.statuses, self.versions = {}, {}, {}, {}, {}
        self.ensembles = create_default_catalog(cluster.config.get_specification())
        self.version = self.leader_term = self.commit_number = 0
        self.ledger_head = formats.LedgerHead()
        self.is_rolled_back = False
        self.serving = ServingChecker(cluster, ViolationError)
        self._takeover_states = {}
        self._erasure_users = {}
        self._unenforced_ids = []
        self._enforcements = {}
        self._referenced_keys = set()
        self._views = {}
        # What clients were told.
        self.accepted_records = set()
        self.pins = {}
        self.answered_version = 0
        self._acknowledged_users, self._purged_users = frozenset(), frozenset()
        self.acknowledged_version = -math.inf
        # P6 is suspended until this time, because a fault keeps the leader from committing.
        self.control_recovery_time = 0.0
        self._deadlines = {}
        self._next_deadline = math.inf
        # No fault suspends these: when each erasure's users must no longer be served.
        self._serving_deadlines = {}

    def check_invariants(self):
        """Run after every event. A paused predictor counts too, because it could resume now."""
        term = getattr(self._world.current_process, "term", None)
        if term is not None and term.is_unchecked:
            term.is_unchecked = False
            self.counters["speculative attempt"] += len(term.leader.machine.trainers.speculative_shards)
            open_shards = term.leader.machine.trainers.open_shards.values()
            self.counters["adopted job"] += sum(shard.attempt.is_adopted for shard in open_shards)
            try:
                invariants.check_invariants(term.leader.machine)
            except InvariantError as error:
                raise ViolationError("machine", str(error)) from error
        for predictor in self._cluster.predictors.values():
            lease = predictor.lease
            if lease.applied_version < self.acknowledged_version and predictor.is_alive:
                if lease.can_answer(0, 0, predictor.read_clock()):
                    self._check_version_is_clean(lease.applied_version, self._acknowledged_users)
                    raise ViolationError("I6", f"{predictor.name} can answer below {self.acknowledged_version=}")
                self.counters["stale predictor"] = 1
        if self._world.time > self._next_deadline and self._world.time > self.control_recovery_time:
            self._check_overdue_erasures()

    def _check_overdue_erasures(self):
        """Only a fault of the archive may delay an acknowledgment, and no predictor may serve the erased users then."""
        archive, now = self._cluster.archive, self._world.time
        if now > archive.recovery_time:
            raise ViolationError("P6", f"not acknowledged in time: {min(self._deadlines, key=self._deadlines.get)}")
        for erasure_id in (key for key, deadline in self._deadlines.items() if now > deadline):
            if erasure_id not in self._enforcements:
                raise ViolationError("P6", f"not enforced in time: {erasure_id}")
            for predictor in self._cluster.predictors.values():
                is_stale = predictor.lease.applied_version < self._enforcements[erasure_id].version
                if is_stale and predictor.is_alive and predictor.lease.can_answer(0, 0, predictor.read_clock()):
                    raise ViolationError("P6", f"{predictor.name} can answer after the deadline of {erasure_id}")

    def start_prediction(self, min_version, predictor=None):
        """Return the function that checks the answer to a request that is sent now. None is a refusal."""
        users, expected_version = self._acknowledged_users, min_version or self.answered_version
        sent_time = self._world.time

        def check_answer(version):
            if version is None:
                return self.serving.check_refusal(predictor, sent_time)
            self._check_version_is_clean(version, users)
            self._check_serving_deadlines(version, sent_time)
            if version < expected_version:
                raise ViolationError("P3", f"answered at {version=} after {expected_version=}: {min_version=}")
            if version > self.answered_version:
                self.answered_version = version
                self.serving.check_grantors()
            self.counters["answer with a token" if min_version else "answer without a token"] += 1
            return predictor and self.serving.record_answer(predictor, sent_time)

        return check_answer

    def record_queued_erasures(self, statuses):
        """A client has been told that the erasures are durable. A lease from before that may still run (A8)."""
        lease_seconds = max(*self._cluster.lease_settings, self._cluster.config.serving.long_lease_seconds)
        lease_end_time = self._world.time + lease_seconds * max(CLOCK_RATES)
        for status in statuses:
            if status.id in self._deadlines:
                deadline = status.received_at - UNIX_START_SECONDS + self._cluster.config.erasure.deadline_seconds
                self._serving_deadlines.setdefault(status.id, max(deadline + MAX_UNIX_OFFSET_SECONDS, lease_end_time))
        self.serving.check_grantors()

    def list_serving_deadlines(self):
        """Return each version that a queued erasure needs, with the time from which no earlier one may be served."""
        return [
            (self._enforcements[key].version if key in self._enforcements else math.inf, deadline)
            for key, deadline in self._serving_deadlines.items()
        ]

    def _check_serving_deadlines(self, version, sent_time):
        for erasure_id, deadline in self._serving_deadlines.items():
            if sent_time > deadline and self.versions[version].users & self._erasure_users[erasure_id]:
                raise ViolationError("P6", f"{version=} is served after the deadline of erasure {erasure_id}")

    def check_pushed_version(self, version, pages):
        if version not in self.versions or self.versions[version].pages != pages:
            raise ViolationError("P3", f"the pushed voters of {version=} are not the committed ones")

    def _check_version_is_clean(self, version, users):
        if stale_users := self.versions[version].users & users:
            raise ViolationError("P2", f"{version=} was trained on the erased users {sorted(stale_users)}")

    def check_audit(self, model, records):
        if records != self._catalog[model.reference.key].records.keys():
            raise ViolationError("P5", f"{model.reference.key} was not trained on the records that it states")

    # Commits

    def record_commit(self, commit_number, changes):
        """`changes` is None for a takeover."""
        if self.is_rolled_back:
            raise ViolationError("I9", f"{commit_number=} landed in a metadata store that was rolled back")
        self.commit_number = commit_number
        if changes is None:
            self.leader_term = commit_number
            self._takeover_states[commit_number] = dict(self.state)
            self.counters["takeover"] += 1
        elif changes:
            self._apply_changes(commit_number, changes)

    def check_recovered_state(self, commit_number, state):
        if not self.is_rolled_back and state != self._takeover_states[commit_number]:
            raise ViolationError("P1", f"the state that was loaded at {commit_number=} is not the committed one")

    def _apply_changes(self, commit_number, changes):
        if formats.VERSION_KEY in changes.serving and self.version:
            self._cluster.archive.take_snapshot()
        old_shards, statuses, has_new_references = dict(self.shards), [], False
        for key, value in changes.state.items():
            if value is None:
                self.state.pop(key, None)
            else:
                self.state[key] = value
            kind, _, name = key.partition("/")
            has_new_references |= kind in ("shard", "batch")
            if key == HEADER_KEY:
                self._record_ledger_head(decode_header(value).ledger_head)
            elif key == CATALOG_KEY:
                self._record_ensembles(Decoder(Catalog).decode(value))
            elif kind == "shard" and value is None:
                self.shards.pop(int(name), None)
            elif kind == "shard":
                self._record_shard(decode_shard(value))
            elif kind == "batch":
                self.batches[name] = value and decode_batch(value).batch.object.reference
            elif kind == "erasure" and value is not None:
                statuses.append(decode_erasure(value).status)
            elif kind == "erasure" and name not in self._cluster.ledger.archived_erasures:
                raise ViolationError("P1", f"erasure {name} left the state before it reached the ledger's archive")
            elif kind == "erasure" and not self._cluster.archive.has_erasure(name):
                raise ViolationError("archive", f"erasure {name} left the state before the archive had its record")
        if formats.VERSION_KEY in changes.serving:
            self._record_version(changes.serving)
            self._check_vote_floor(old_shards)
        if has_new_references:
            self._record_references()
        self._record_enforcements(commit_number)
        for status in statuses:
            self._record_status(status)

    def _record_ensembles(self, ensembles):
        old, self.ensembles = self.ensembles, ensembles
        changes = {
            "creation": ensembles.last_id > old.last_id,
            "promotion": ensembles.promoted_id != old.promoted_id,
            "deletion": not all(ensembles.find_ensemble(ensemble.id) for ensemble in old.ensembles),
        }
        for name in filter(changes.get, changes):
            self.counters[f"{name} during an erasure"] += any(not status.purged_at for status in self.statuses.values())
            self.counters[f"{name} during an ingest"] += any(self.batches.values())

    def _is_ready(self, shard_index):
        return self.ensembles.find_ensemble(get_ensemble_id(shard_index)).is_ready

    def _record_ledger_head(self, head):
        if head == self.ledger_head:
            return
        entries = self._cluster.ledger.entries
        entry = entries.get(head)
        if entry is None or formats.LedgerHead(head.sequence - 1, entry.parent_digest) != self.ledger_head:
            raise ViolationError("I4", f"{head} is not in the ledger, or does not extend {self.ledger_head}")
        self.ledger_head = head
        for erasure in entry.erasures:
            if erasure.id in self._erasure_users:
                raise ViolationError("P1", f"the retry of erasure {erasure.id} did not join the original")
            self._erasure_users[erasure.id] = frozenset(decode_tombstones(erasure.tombstones))
            self._unenforced_ids.append((erasure.id, head.sequence))

    def _record_shard(self, shard):
        old_shard = self.shards.get(shard.index)
        if old_shard is not None and shard.required_sequence < old_shard.required_sequence:
            raise ViolationError("I3", f"the required_sequence of shard {shard.index} fell")
        if shard.model is not None and shard.model.erasure_sequence < shard.required_sequence:
            raise ViolationError("I3", f"{shard.model.reference.key} votes below {shard.required_sequence=}")
        if shard.needs_full_retrain and shard.model is None:
            self.counters["dropped after an audit"] += 1
        self.shards[shard.index] = shard

    def _record_version(self, serving):
        header = decode_version(serving[formats.VERSION_KEY])
        pages = dict(self.versions[self.version].pages) if self.versions else {}
        for index in range(len(header.page_versions)):
            if value := serving.get(formats.get_voter_page_key(index)):
                pages[index] = decode_page(value)
        voters = {index: reference for page in pages.values() for index, reference in page.voters.items()}
        expected_voters = {
            index: shard.model.reference
            for index, shard in self.shards.items()
            if shard.model and self._is_ready(index)
        }
        is_unchanged = header.version == self.version and pages == self.versions[self.version].pages
        if not (is_unchanged or header.version == self.version + 1) or voters != expected_voters:
            raise ViolationError("P3", f"{header.version=} skips a version, or its pages differ from the shards")
        if header.catalog != self.ensembles or (is_unchanged and self.ensembles.revision > self.version):
            raise ViolationError("P3", f"{header.version=} lacks the committed catalog")
        checksums = {index: checksum for page in pages.values() for index, checksum in page.checksums.items()}
        if checksums != {index: self.shards[index].model.checksum for index in voters}:
            raise ViolationError("P3", f"the checksums of {header.version=} are not those of its voters")
        if (readers := self._cluster.new_model_readers) is not None:
            old_keys = {
                item.key for page in self.versions[self.version].pages.values() for item in page.voters.values()
            }
            self._cluster.unreadable_models |= {
                item.key: readers for item in voters.values() if item.key not in old_keys
            }
        self.version = header.version
        users = frozenset().union(*(self._catalog[reference.key].users for reference in voters.values()))
        self.versions[self.version] = Version(pages, users)
        self._check_version_is_clean(self.version, self._acknowledged_users)

    def _check_vote_floor(self, old_shards):
        """A fence that the deadline did not force must leave `min_voting_share` of the non-empty shards voting.

        A failed audit must drop its shard even below that share, and even if it is the last voter.
        """
        config = self._cluster.config.erasure
        fence_age_seconds = config.deadline_seconds * (1 - DEADLINE_MARGIN_SHARE) / max(CLOCK_RATES)
        due_at = UNIX_START_SECONDS + self._world.time - fence_age_seconds + 3 * MAX_UNIX_OFFSET_SECONDS
        entries = self._cluster.ledger.entries.values()
        promoted = self.ensembles.get_ensemble(None)
        shards, old_shards = (
            {index: shard for index, shard in items.items() if index in promoted.shard_indexes}
            for items in (self.shards, old_shards)
        )
        voter_count = sum(shard.model is not None for shard in shards.values())
        for index, shard in shards.items():
            old_shard = old_shards.get(index)
            has_failed_audit = shard.has_failed_audit and shard.needs_full_retrain
            is_new_failure = has_failed_audit and old_shard and old_shard.last_audit_at != shard.last_audit_at
            if is_new_failure and shard.model:
                raise ViolationError("floor", f"shard {index} votes after a failed audit, with {voter_count=}")
            if shard.model or not shard.record_count or not (old_shard and old_shard.model):
                continue
            is_due = any(
                erasure.received_at <= due_at and self._covers_shard(erasure, index)
                for entry in entries
                if old_shard.required_sequence < entry.sequence <= shard.required_sequence
                for erasure in entry.erasures
            )
            self.counters["deadline fence" if is_due else "early fence"] += 1
            nonempty_count = sum(
                bool(shard.record_count and self.shards[index].record_count) for index, shard in old_shards.items()
            )
            min_count = 0 if has_failed_audit else max(1, config.min_voting_share * nonempty_count)
            if not is_due and voter_count < min_count:
                raise ViolationError("floor", f"fencing shard {index} left {voter_count=} of {nonempty_count=}")

    def _covers_shard(self, erasure, shard_index):
        """An erasure that was submitted before an ensemble's creation has no route for it, and covers all of it."""
        if shard_index in self._list_shard_indexes(decode_tombstones(erasure.tombstones), math.inf):
            return True
        data, ensemble_id = self.state.get(f"erasure/{erasure.id}"), get_ensemble_id(shard_index)
        if data is None or ensemble_id == DEFAULT_ENSEMBLE_ID:
            return False
        return ensemble_id not in RouteCipher(b"").open_routes(decode_erasure(data).sealed_routes, erasure.id)

    def _list_shard_indexes(self, users, sequence):
        """Return the users' shards in the ensembles that were ready before the erasures of `sequence`."""
        ensembles = [item for item in self.ensembles.ensembles if item.is_ready and item.ready_sequence < sequence]
        return [get_shard_index(ensemble, user) for ensemble in ensembles for user in users]

    def _record_enforcements(self, commit_number):
        for erasure_id, sequence in list(self._unenforced_ids):
            indexes = self._list_shard_indexes(self._erasure_users[erasure_id], sequence)
            if all(index in self.shards and self.shards[index].required_sequence >= sequence for index in indexes):
                self._unenforced_ids.remove((erasure_id, sequence))
                self._enforcements[erasure_id] = Enforcement(commit_number, self.version)

    def _record_status(self, status):
        old_status = self.statuses.get(status.id)
        self.statuses[status.id] = status
        if old_status is None:
            self._cluster.archive.take_snapshot()
            deadline_seconds = self._cluster.config.erasure.deadline_seconds
            # An erasure that reached the leader late still needs the margin to be acknowledged.
            earliest_time = self._world.time + deadline_seconds * DEADLINE_MARGIN_SHARE
            self._deadlines[status.id] = max(status.received_at - UNIX_START_SECONDS + deadline_seconds, earliest_time)
        else:
            self._check_status_order(old_status, status)
        users, old_index = self._erasure_users[status.id], get_state_index(old_status) if old_status else 0
        for state in formats.ERASURE_STATES[old_index + 1 : get_state_index(status) + 1]:
            self.counters[state] += 1
            if state == "acknowledged":
                self._record_acknowledgment(status, users)
            elif state == "retrained":
                if any(
                    self.shards[i].trained_sequence < status.sequence
                    for i in self._list_shard_indexes(users, status.sequence)
                ):
                    raise ViolationError("P7", f"erasure {status.id} is retrained before all its shards are")
            else:
                self._purged_users |= users
                for name, disk in self._cluster.disks.items():
                    self.check_written_objects(name, disk.keys)
            self._cluster.archive.check_rollback(state, users)
        if get_state_index(status) > old_index:
            self._cluster.archive.check_status_is_durable(status)
        self._next_deadline = min(self._deadlines.values(), default=math.inf)

    def _record_acknowledgment(self, status, users):
        del self._deadlines[status.id]
        self._serving_deadlines.pop(status.id, None)
        commit_number, version = self._enforcements.get(status.id, Enforcement())
        if self._cluster.ledger.commit_watermark < commit_number:
            raise ViolationError("I4", f"erasure {status.id} is acknowledged before {commit_number=} is in the ledger")
        if status.first_clean_version != version:
            raise ViolationError("I6", f"erasure {status.id} has {status.first_clean_version=}, not {version}")
        self._acknowledged_users |= users
        self.acknowledged_version = max(self.acknowledged_version, version)
        self.serving.check_grantors()
        for later_version in range(version, self.version + 1):
            self._check_version_is_clean(later_version, users)

    # Erasure states that clients see

    def get_statuses(self, erasure_ids):
        return {key: self.statuses[key] for key in erasure_ids if key in self.statuses}

    def check_reported_statuses(self, statuses, expected_statuses):
        """A reply must lie between `expected_statuses`, committed before its request, and the committed state."""
        if self.is_rolled_back:
            return
        reported_statuses = {status.id: status for status in statuses}
        for key, status in reported_statuses.items():
            self._check_status_order(status, self.statuses.get(key))
        for key, status in expected_statuses.items():
            self._check_status_order(status, reported_statuses.get(key))

    def _check_status_order(self, earlier, later):
        if later is None or (
            earlier != later
            and any(getattr(earlier, name) not in (None, getattr(later, name)) for name in STATUS_FIELDS)
        ):
            raise ViolationError("P1", f"an erasure regressed from {earlier} to {later}")

    # Objects

    def get_referenced_keys(self):
        return self._referenced_keys

    def _record_references(self):
        references = [shard.manifest for shard in self.shards.values()]
        references += [shard.model.reference for shard in self.shards.values() if shard.model]
        keys = self._catalog.list_reachable_keys(references + list(self.batches.values()))
        if new_keys := keys - self._referenced_keys:
            # A view of an earlier commit cannot close an attempt that this one leaves open.
            for position in sorted(self._views)[-2:]:
                self._check_view_keeps_objects(self._views[position], new_keys)
        self._referenced_keys = keys

    def record_view(self, view):
        """Return the objects that `view` keeps."""
        position = (view.leader_term, view.round)
        if position not in self._views:
            self._views[position] = LiveObjects(self._catalog, view)
            self._check_view_keeps_objects(self._views[position], self._referenced_keys)
        return self._views[position]

    def _check_view_keeps_objects(self, live_objects, keys):
        if garbage_keys := live_objects.list_garbage(keys):
            raise ViolationError("sweep", f"view {live_objects.position} deletes the referenced {min(garbage_keys)}")

    def record_pin(self, pin, start_time, leader_term):
        snapshot = pin.snapshot
        references = [snapshot.manifest, snapshot.model and snapshot.model.reference]
        keys = self._catalog.list_reachable_keys(references + [batch.object.reference for batch in snapshot.batches])
        self.pins[pin.id] = (keys, start_time + purge.PIN_TIMEOUT_SECONDS / max(CLOCK_RATES), leader_term)

    def check_deleted_objects(self, view, keys):
        """A pin ends with its timeout and with its leader."""
        if live_keys := set(keys).difference(self.record_view(view).list_garbage(set(keys))):
            raise ViolationError("sweep", f"{min(live_keys)} is deleted by a view that keeps it")
        for pinned_keys, expiry_time, leader_term in self.pins.values():
            if leader_term == view.leader_term and self._world.time < expiry_time and pinned_keys.intersection(keys):
                raise ViolationError("sweep", f"the pinned {min(pinned_keys.intersection(keys))} is deleted")

    def check_written_objects(self, store_name, keys):
        if stale_keys := [key for key in keys if not self._catalog[key].users.isdisjoint(self._purged_users)]:
            raise ViolationError("P8", f"{store_name} holds {min(stale_keys)}, which has data of a purged user")
