"""The invariants of leases (I5 to I7), and availability as a promise.

A predictor must answer while it reaches a majority of running grantors, short of the exceptions in
docs/concepts/when-predictions-stop.md. No fault of the metadata store, the ledger, the controllers, the stores or the
other predictors is one of them.
"""

import math
from collections import defaultdict

from expunge.control.quorum.changes import has_majority
from expunge.control.quorum.lease import NO_VERSION
from tests.simulation.kernel import CLOCK_RATES, UNIX_START_SECONDS, Process

SAMPLE_INTERVAL_SECONDS = 0.15
# After an exception has ended: a renewal, a read of the version, its load, and the rounds that apply it.
RECOVERY_SECONDS = 2
# A predictor that has been in contact with the leader for this long is known to it.
CONTACT_SECONDS = 2.5


class ServingChecker:
    def __init__(self, cluster, error_type):
        self._cluster = cluster
        self._world = cluster.world
        self._error_type = error_type
        # The highest versions that a leader has activated, and that a grantor has required without an activation.
        self.active_version = self.forced_version = 0
        # By predictor, when an exception last applied, and when it was last out of contact with the leader.
        self._exception_times = defaultdict(lambda: self._world.time)
        self._contact_loss_times = defaultdict(lambda: self._world.time)
        # By grantor process, when its last grant ends for a predictor with the slowest clock.
        self._grant_end_times = defaultdict(float)
        # By predictor id, round number and generation, the grantors that have replied that they have no grant.
        self._idle_grantor_names = defaultdict(set)
        # The predictors to which a majority has replied that in one round.
        self._idle_predictor_ids = set()
        self._process = Process(self._world, "serving-checker")
        del self._world.processes[self._process.name]  # No fault affects it.
        self._world.schedule_event(0, self._process, self._sample_predictors)

    # Safety

    def check_grantors(self):
        """No majority would give a lease or admit a request at too low a version, whether or not a predictor asks."""
        checker = self._cluster.checker
        grantors = [item for item in self._cluster.list_processes("grantor") if item.is_alive and item.grantor.update]
        if _is_majority([item for item in grantors if item.grantor.min_version < checker.acknowledged_version]):
            raise self._error_type("I6", f"a majority grants leases below {checker.acknowledged_version=}")
        if _is_majority([item for item in grantors if item.grantor.max_version < checker.answered_version]):
            raise self._error_type("I7", f"a majority admits requests below {checker.answered_version=}")
        for version, deadline in checker.list_serving_deadlines():
            late_grantors = [
                item
                for item in grantors
                if item.grantor.min_version < version
                and item.get_countdown_end_time() > max(deadline, self._world.time)
            ]
            if _is_majority(late_grantors):
                raise self._error_type("P6", f"a majority grants leases below {version=} after {deadline=}")

    def list_leasable_users(self):
        """Return the users of every version for which a majority would grant a lease now."""
        grantors = [item for item in self._cluster.list_processes("grantor") if item.is_alive and item.grantor.update]
        return frozenset().union(
            *(
                version.users
                for number, version in self._cluster.checker.versions.items()
                if _is_majority([item for item in grantors if item.grantor.min_version <= number])
            )
        )

    def record_grant(self, grantor, granted_seconds):
        self._grant_end_times[grantor] = max(
            self._grant_end_times[grantor], self._world.time + granted_seconds / min(CLOCK_RATES)
        )

    def check_report(self, grantor, report):
        grantor_name = grantor.name
        for process, end_time in self._grant_end_times.items() if report.enforced_version else ():
            if process.name == grantor_name and process is not grantor and self._world.time < end_time:
                raise self._error_type("I6", f"{grantor_name} has {report=} while its predecessor's grants run")
        for predictor in self._cluster.predictors.values():
            has_grant = predictor.read_clock() < predictor.grant_end_times.get(grantor_name, 0)
            if predictor.is_alive and has_grant and predictor.lease.get_min_served_version() < report.enforced_version:
                raise self._error_type("I6", f"{grantor_name} has {report=}, and {predictor.name} has an older grant")

    # Availability

    def check_activation(self, activation, term_start_time):
        """A leader activates a version only if half of the nodes' predictors hold it, or a deadline is near."""
        if (version := activation.active_version) <= self.active_version:
            return
        self.active_version, holder_count, other_count = version, 0, 0
        predictors = [item for item in self._cluster.predictors.values() if not item.is_worker]
        for predictor in predictors:
            if version <= predictor.highest_loaded_version:
                holder_count += 1
            elif self._world.time < term_start_time + 1:
                other_count += 1  # A new leader must not take the silence of a predictor for its absence.
            elif (
                self._world.time
                > max(self._contact_loss_times[predictor], self._exception_times[predictor]) + CONTACT_SECONDS
            ):
                other_count += self._is_in_contact(predictor) and predictor.lease.is_held(predictor.read_clock())
        # The leader may still count the report of a predictor that has been restarted since.
        holder_count += sum(self._world.time < item.start_time + CONTACT_SECONDS for item in predictors)
        if holder_count < other_count and not self._is_deadline_near():
            raise self._error_type("availability", f"{version=} is activated with {holder_count=}, {other_count=}")

    def check_idle_reply(self, grantor_name):
        for other in self._cluster.predictors.values():
            if other.is_alive and other.read_clock() < other.grant_end_times.get(grantor_name, 0):
                raise self._error_type("I6", f"{grantor_name} is idle, although {other.name} has its grant")

    def record_idle_reply(self, predictor_id, round_number, reply):
        names = self._idle_grantor_names[predictor_id, round_number, reply.generation]
        names.add(reply.node_name)
        if has_majority(names, set(reply.member_names)):
            self._idle_predictor_ids.add(predictor_id)

    def check_proposal(self, predictor, version):
        lease = predictor.lease
        is_starting = lease.applied_version == lease.active_version == NO_VERSION
        is_idle = lease.predictor_id in self._idle_predictor_ids
        if is_starting and is_idle and version > max(self.active_version, self.forced_version):
            self.forced_version = version
            self._cluster.checker.counters["inactive version proposed to idle grantors"] += 1
        if version > max(self.active_version, self.forced_version):
            raise self._error_type("availability", f"a predictor makes the others wait for the inactive {version=}")

    def _sample_predictors(self):
        self._world.schedule_event(SAMPLE_INTERVAL_SECONDS, self._process, self._sample_predictors)
        for predictor in self._cluster.predictors.values():
            if not self._is_in_contact(predictor):
                self._contact_loss_times[predictor] = self._world.time
            if self._has_exception(predictor):
                self._exception_times[predictor] = self._world.time

    def check_refusal(self, predictor, sent_time):
        if sent_time > self._exception_times[predictor] + RECOVERY_SECONDS and not self._has_exception(predictor):
            raise self._error_type("availability", f"{predictor.name} refuses a request that was sent at {sent_time=}")

    def record_answer(self, predictor, sent_time):
        if sent_time > self._exception_times[predictor] + RECOVERY_SECONDS:
            counters, metadata = self._cluster.checker.counters, self._cluster.metadata
            stall_seconds = (
                self._world.time - metadata.stall_start_time if metadata.resume_time > self._world.time else 0
            )
            counters["required answer"] += 1
            counters["required answer in a long stall"] += stall_seconds > max(self._cluster.lease_settings)
            counters["required answer beside an unreadable model"] += bool(self._cluster.unreadable_models)

    def _has_exception(self, predictor):
        if not self._is_running(predictor) or self._is_deadline_near():
            return True
        applied_version = predictor.lease.applied_version
        grantors = [
            item
            for item in self._cluster.list_processes("grantor")
            if self._is_running(item)
            and item.grantor.update is not None
            and not self._has_link_fault(predictor, item)
            and item.forced_version <= applied_version
            # A grantor that hears from no leader still stops at the deadline of the last erasure that it knew.
            and item.get_countdown_end_time() > self._world.time + max(self._cluster.lease_settings)
            # It refuses a version that it does not know, unless the predictor has one of its grants.
            and (
                item.grantor.update.committed_version >= applied_version
                or predictor.grant_end_times.get(item.name, 0) > predictor.read_clock()
            )
        ]
        if not _is_majority(grantors):
            return True
        served_version = max(
            self.active_version, *(item.lease.applied_version for item in self._cluster.predictors.values())
        )
        return applied_version < served_version and (
            predictor.is_slow
            or bool(self._cluster.unreadable_models)
            or self._world.time < self._contact_loss_times[predictor] + RECOVERY_SECONDS
        )

    def _is_in_contact(self, predictor):
        leaders = self._cluster.list_leaders()
        return (
            len(leaders) == 1
            and leaders[0].term.leader.machine.leader_term == self._cluster.checker.leader_term
            and self._world.time > leaders[0].term.start_time + 2 * SAMPLE_INTERVAL_SECONDS
            and self._is_running(leaders[0])
            and self._is_running(predictor)
            and not self._has_link_fault(predictor, leaders[0])
        )

    def _is_running(self, process):
        return process.is_alive and process.resume_time <= self._world.time

    def _has_link_fault(self, first, second):
        link_faults = self._world.link_faults
        return (first.name, second.name) in link_faults or (second.name, first.name) in link_faults

    def _is_deadline_near(self):
        checker, config = self._cluster.checker, self._cluster.config
        received_at = min(
            (item.received_at for item in checker.statuses.values() if not item.acknowledged_at), default=math.inf
        )
        near_age_seconds = 0.95 * config.erasure.deadline_seconds / max(CLOCK_RATES) - 1.05 * max(
            self._cluster.lease_settings
        )
        return UNIX_START_SECONDS + self._world.time + 0.2 > received_at + near_age_seconds


def _is_majority(processes):
    updates = {item.name: item.grantor.update for item in processes}
    return any(
        has_majority((name for name in updates if updates[name].generation == item.generation), set(item.member_names))
        for item in updates.values()
    )
