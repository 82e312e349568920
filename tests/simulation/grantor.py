"""A grantor around the real Grantor. Its polls have no timeout, so a reply may arrive at any later time, and twice."""

import math

from expunge.control.leader.term import POLL_SECONDS
from expunge.control.quorum.grantor import Grantor
from expunge.errors import ExpungeError, UnavailableError
from tests.simulation.kernel import Process

POLL_TIMEOUT_SECONDS = 2 * POLL_SECONDS + 0.1
RETRY_DELAY_SECONDS = 0.25


class GrantorProcess(Process):
    def __init__(self, cluster, name):
        predecessor = cluster.world.processes.get(name)
        super().__init__(cluster.world, name)
        self.cluster = cluster
        long_seconds = cluster.config.serving.long_lease_seconds
        # A grantor may restart without the setting.
        long_seconds *= not long_seconds or self.random.random() < 0.8
        self.grantor = Grantor(name, cluster.choose_lease_seconds(), self.read_clock(), long_seconds)
        # The committed version at the last initialization or new generation, which it requires whoever can load it.
        self.forced_version = 0
        if predecessor and cluster.has_process_restarts and self.random.random() < 0.7:
            self._resume_from_memory(predecessor)
        self.grantor.cluster = cluster  # Only planted bugs read this.
        self._leader = self._poll = None
        self._report_time = math.inf
        self.world.schedule_event(0, self, self._send_poll)

    def _resume_from_memory(self, predecessor):
        """The supervisor has outlived `predecessor`, so the clock and the settings are the same."""
        self.clock_rate, self._clock_offset = predecessor.clock_rate, predecessor._clock_offset
        old = predecessor.grantor
        self.grantor = Grantor(self.name, old._lease_seconds, self.read_clock(), old._max_lease_seconds)
        self.grantor.restore_state(old.get_state())
        self.forced_version = predecessor.forced_version
        self.cluster.checker.counters["grantor resumed from memory"] += 1

    def handle_renewal(self, request, send_reply):
        try:
            reply = self.grantor.renew_lease(request, self.read_clock())
        except UnavailableError:
            return
        self.cluster.checker.serving.record_grant(self, reply.granted_seconds)
        if reply.idle_version:
            self.cluster.checker.serving.check_idle_reply(self.name)
        send_reply(reply)
        if self._poll and self._poll.report.enforced_version < self.grantor.min_version:
            self._report_changes()

    def get_countdown_end_time(self):
        return self.world.time + (self.grantor._countdown_end_time - self.read_clock()) / self.clock_rate

    def _report_changes(self):
        now = self.read_clock()
        if self.grantor.create_report(now) != self._poll.report:
            self._send_poll()
        elif (report_time := self.grantor.find_next_report_time(now)) < self._report_time:
            self._report_time = report_time
            self.world.schedule_event((report_time - now) / self.clock_rate + 1e-6, self, self._handle_timer)

    def _handle_timer(self):
        self._report_time = math.inf
        self._report_changes()

    def _send_poll(self):
        sent_time = self.read_clock()
        poll = self._poll = self.grantor.create_poll(sent_time)
        self.cluster.checker.serving.check_report(self, poll.report)
        if self._leader is None and (leaders := self.cluster.list_leaders()):
            self._leader = self.random.choice(leaders)

        def handle_reply(reply):
            if not isinstance(reply, ExpungeError):
                self._apply_update(poll, sent_time, reply)
            elif poll is self._poll:
                self._leader = None
                self.world.schedule_event(RETRY_DELAY_SECONDS, self, lambda: poll is self._poll and self._send_poll())

        if self._leader is None:
            handle_reply(UnavailableError())
        else:
            self.send_request(self._leader.handle_request, poll, POLL_TIMEOUT_SECONDS, handle_reply)
        self._report_changes()

    def _apply_update(self, poll, sent_time, update):
        is_forced = self.grantor.requires_committed_version(update)
        self.grantor.apply_update(poll, sent_time, update, self.read_clock())
        if self.grantor.update is update and is_forced:
            self.forced_version = update.committed_version
            serving = self.cluster.checker.serving
            serving.forced_version = max(serving.forced_version, self.forced_version)
        self.cluster.checker.serving.check_grantors()
        if poll is self._poll:
            self._send_poll()
        else:
            self._report_changes()
