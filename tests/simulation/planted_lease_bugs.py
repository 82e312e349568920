"""Planted bugs in leases, activation and acknowledgment. Most are designs that look right."""

import math
from typing import Any, NamedTuple
from unittest import mock

from msgspec import msgpack
from msgspec.structs import replace

from expunge.control.leader.term import Leader
from expunge.control.quorum import grantor, lease
from expunge.control.quorum.grantor import Grantor
from expunge.control.quorum.lease import Lease
from expunge.control.versions.acknowledgment import GrantorTracker
from expunge.control.versions.activation import VersionActivator
from expunge.formats import VERSION_KEY, VersionHeader
from expunge.migrations.old_control_states import OLD_REGISTRATION_KEY_RANGE
from expunge.protocol import GrantorUpdate
from expunge.storage.metadata.commit_log import CommitLog
from tests.simulation.cluster import FIRST_GRANTOR_SEED, LONG_LEASE_SEEDS, PROCESS_RESTART_SEEDS

apply_update = Grantor.apply_update
compute_enforced_version = Grantor.compute_enforced_version
compute_granted_seconds = Grantor.compute_granted_seconds
create_poll = Grantor.create_poll
renew_lease = Grantor.renew_lease
restore_state = Grantor.restore_state
handle_serving_poll = Leader._handle_serving_poll


class PlantedBug(NamedTuple):
    # The properties whose violation shows the bug.
    expected_properties: str
    target: Any
    attribute_name: str
    replacement: Any
    first_seed: int = 0

    def plant_bug(self):
        return mock.patch.object(self.target, self.attribute_name, self.replacement)


def initialize_by_waiting(self, poll, sent_time, update, now):
    """As in PaxosLease, a restarted grantor only waits until its grants have expired."""
    is_initialized = self.update is not None
    apply_update(self, poll, sent_time, update, now)
    if not is_initialized:
        self.min_version = update.min_version


def ignore_long_lease(self, poll, sent_time, update, now):
    """A restarted grantor waits for the ordinary lease only."""
    apply_update(self, poll, sent_time, update, now)
    if self.update is not None:
        ordinary_seconds = grantor.compute_retention_seconds(max(self.cluster.lease_settings))
        self._recovery_time = self._start_time + ordinary_seconds


def initialize_from_peers(self, poll, sent_time, update, now):
    """Both versions are the highest that another grantor of this run has."""
    is_initialized = self.update is not None
    apply_update(self, poll, sent_time, update, now)
    if not is_initialized:
        peers = [item.grantor for item in self.cluster.list_processes("grantor") if item.grantor is not self]
        self.min_version = self.max_version = max((peer.max_version for peer in peers), default=0)


def initialize_from_metadata_store(self, now):
    """Without a leader, the grantor takes the version of the metadata store. This matters only after a rollback.

    That update has no countdown, so it is withheld while an erasure is queued: only its version may reveal the bug.
    """
    cluster = self.cluster
    if self.update is None and cluster.checker.is_rolled_back and not cluster.checker.list_serving_deadlines():
        version = msgpack.decode(cluster.metadata.values[VERSION_KEY], type=VersionHeader).version
        names = tuple(node.name for node in cluster.quorum.members)
        update = GrantorUpdate(1, cluster.quorum.generation, names, version, 0, math.inf, 0)
        apply_update(self, create_poll(self, now), now, update, now)
        cluster.checker.serving.check_grantors()
    return create_poll(self, now)


def answer_first_poll_at_once(leader, poll):
    """The leader also answers before its commit, so it may have been deposed."""
    handle_serving_poll(leader, poll)
    if getattr(poll.request, "is_linearizable", False) and not poll.request.report.generation:
        # The longest setting, so that only the versions of the reply can be outdated.
        leader.machine.grantors._committed_record.lease_seconds[poll.request.node_name] = 2
        leader._serving_polls.append(poll)


def forget_max_version(self, poll, sent_time, update, now):
    is_initialized = self.update is not None
    apply_update(self, poll, sent_time, update, now)
    if not is_initialized:
        self.max_version = update.min_version


def report_before_old_grants_expire(self, now):
    return compute_enforced_version(self, now) if now >= self._recovery_time else self.min_version


def forget_longer_lease(self, poll, sent_time, update, now):
    apply_update(self, poll, sent_time, update, now)
    self._recovery_time = min(self._recovery_time, self._start_time + 1.05 * self._lease_seconds)


def ignore_proposals(self, request, now):
    """Only the leader raises `max_version`, with `min_version`."""
    return renew_lease(self, replace(request, proposed_version=min(request.proposed_version, self.max_version)), now)


def keep_versions_at_new_generation(self, poll, sent_time, update, now):
    is_initialized, versions = self.update is not None, (self.min_version, self.max_version)
    apply_update(self, poll, sent_time, update, now)
    if is_initialized and self.update is update:
        self.min_version, self.max_version = (max(version, update.min_version) for version in versions)


def end_countdown_at_commit(self):
    return self._requirements[-1].countdown_end_time if self._requirements else math.inf


def join_running_round(self, arrival_round_number):
    """Admit a request by the round that was in progress when it arrived."""
    joined_numbers = vars(self).setdefault("joined_numbers", set())
    if self._checked_round_number < arrival_round_number:
        joined_numbers.add(arrival_round_number)
    return self._checked_round_number >= arrival_round_number + (arrival_round_number not in joined_numbers)


def create_memory_bug(expected_properties, replacement):
    return PlantedBug(expected_properties, Grantor, "restore_state", replacement, PROCESS_RESTART_SEEDS.start)


def keep_recovery_time(self, state):
    """The successor does not wait for its predecessor's grants."""
    restore_state(self, state)
    self._recovery_time = state.recovery_time


async def delete_old_registrations_only(log):
    await log._write({}, [OLD_REGISTRATION_KEY_RANGE], log.position)


_BUGS = {
    "grantor_initializes_by_waiting": PlantedBug("P2 I6", Grantor, "apply_update", initialize_by_waiting),
    "grantor_initializes_from_peers": PlantedBug("P2 P3 I6 I7", Grantor, "apply_update", initialize_from_peers),
    "grantor_initializes_from_deposed_leader": PlantedBug(
        "P2 P3 P6 I6 I7 availability", Leader, "_handle_serving_poll", answer_first_poll_at_once
    ),
    "grantor_initializes_from_rolled_back_store": PlantedBug(
        "P2 I6 I7", Grantor, "create_poll", initialize_from_metadata_store
    ),
    "grantor_forgets_max_version": PlantedBug("P3 I7", Grantor, "apply_update", forget_max_version),
    "report_before_old_grants_expire": PlantedBug(
        "P2 I6", Grantor, "compute_enforced_version", report_before_old_grants_expire
    ),
    "grantor_forgets_longer_lease": PlantedBug("P2 I6", Grantor, "apply_update", forget_longer_lease),
    "restart_ignores_long_lease": PlantedBug(
        "P2 I6", Grantor, "apply_update", ignore_long_lease, first_seed=LONG_LEASE_SEEDS.start
    ),
    "memory_lacks_min_version": create_memory_bug(
        "P2 I6", lambda self, state: restore_state(self, state._replace(min_version=0))
    ),
    "memory_lacks_max_version": create_memory_bug(
        "P3 I7", lambda self, state: restore_state(self, state._replace(max_version=state.min_version))
    ),
    "memory_lacks_countdown": create_memory_bug(
        "P6", lambda self, state: restore_state(self, state._replace(countdown_end_time=math.inf))
    ),
    "resumed_grantor_reports_at_once": create_memory_bug("P2 I6", keep_recovery_time),
    "report_ignores_grants": PlantedBug("P2 I6", Grantor, "compute_enforced_version", lambda self, _: self.min_version),
    "grant_below_min_version": PlantedBug(
        "P2 I6",
        Grantor,
        "compute_granted_seconds",
        lambda self, request, now: compute_granted_seconds(self, replace(request, confirmed_version=math.inf), now),
    ),
    "no_drift_margin": PlantedBug("P2 I6", grantor, "MAX_CLOCK_DRIFT", 0),
    "only_leader_raises_max_version": PlantedBug("availability P7", Grantor, "renew_lease", ignore_proposals),
    "countdown_ignored": PlantedBug("P6", Grantor, "compute_countdown_end", lambda *arguments: math.inf),
    "countdown_from_reply": PlantedBug(
        "P6", Grantor, "compute_countdown_end", lambda self, update, _, now: now + update.countdown_seconds
    ),
    "countdown_ends_at_commit": PlantedBug("P6", GrantorTracker, "_find_countdown_end", end_countdown_at_commit),
    "deposed_leader_erases_countdown": PlantedBug("P6", Grantor, "is_update_outdated", lambda *arguments: False),
    "queued_before_majority": PlantedBug("P6", GrantorTracker, "get_reported_commit_number", lambda self: math.inf),
    "acknowledgment_without_reports": PlantedBug(
        "P2 I6", GrantorTracker, "get_enforced_version", lambda self: self.min_version
    ),
    "quorum_change_without_handover": PlantedBug("P2 P3 P6 I6 I7", GrantorTracker, "has_handed_over", lambda *_: True),
    "new_generation_keeps_versions": PlantedBug(
        "P2 P3 I6 I7", Grantor, "apply_update", keep_versions_at_new_generation
    ),
    "upgrade_without_wait": PlantedBug("P3 I7", CommitLog, "_retire_old_predictors", delete_old_registrations_only),
    "activation_before_load": PlantedBug("availability", VersionActivator, "is_version_loaded", lambda *_: True),
    "proposal_before_activation": PlantedBug(
        "availability", Lease, "select_proposal", lambda self: self._find_loaded_version(math.inf)
    ),
    "version_applied_before_majority": PlantedBug("P3 I7", Lease, "select_applicable_version", Lease.select_proposal),
    "lease_from_minority": PlantedBug("P2 P3 P6 I6 I7", lease, "compute_majority_size", lambda member_count: 1),
    "lease_timed_from_reply": PlantedBug(
        "P2 I6", Lease, "compute_expiry", lambda self, round_, granted_seconds, now: now + granted_seconds
    ),
    "no_lease_check": PlantedBug("P2 P6 I6", Lease, "is_held", lambda self, now: self.applied_version > 0),
    "promise_ignored": PlantedBug("P2 P6 I6", Lease, "has_kept_promise", lambda self: True),
    "no_round_without_token": PlantedBug("P3", Lease, "has_checked_since", lambda self, number: True),
    "earlier_round_reused": PlantedBug("P3", Lease, "has_checked_since", join_running_round),
    "token_ignored": PlantedBug("P3", Lease, "has_reached", lambda self, min_version: True),
}
# The ordinary seeds show these too rarely.
_RARE_BUG_NAMES = (
    "grantor_initializes_by_waiting",
    "grantor_initializes_from_deposed_leader",
    "grantor_forgets_longer_lease",
    "new_generation_keeps_versions",
    "quorum_change_without_handover",
    "upgrade_without_wait",
)
LEASE_BUGS = _BUGS | {name: _BUGS[name]._replace(first_seed=FIRST_GRANTOR_SEED) for name in _RARE_BUG_NAMES}
