"""A predictor around the real Lease, and one of release 0.2.0 that an upgrade has overlooked.

Its rounds have no timeout, so a reply may arrive at any later time, and twice. It loads one version at a time, always
the latest that it knows, so different predictors skip different versions.
"""

from dataclasses import dataclass
from typing import Any

from expunge import formats, protocol
from expunge.control.quorum.lease import NO_VERSION, Lease
from expunge.control.state.deltas import apply_page_deltas
from expunge.control.versions.announced_voters import ReceivedAnnouncement
from expunge.errors import ExpungeError
from tests.simulation.checker import decode_version
from tests.simulation.controller import LeaderCaller
from tests.simulation.kernel import Process

REQUEST_TIMEOUT_SECONDS = 2
LOAD_RETRY_SECONDS = 0.2
SLOW_LOAD_SECONDS = 0.6
OLD_REGISTRATION_KEY = "serving/predictors/old"


@dataclass(slots=True)
class WaitingRequest:
    min_version: int | None
    arrival_round_number: int
    arrival_time: float
    # Gets the version, or None for a refusal.
    send_reply: Any


class Predictor(LeaderCaller):
    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self.lease = Lease(self.create_id(), cluster.config.serving.lease_seconds, is_long=name.endswith("-0"))
        self._max_load_seconds = self.random.choice([0.02, 0.1, SLOW_LOAD_SECONDS])
        self.is_slow = self._max_load_seconds == SLOW_LOAD_SECONDS
        self.is_worker = name in cluster.worker_predictor_names
        self.start_time = self.world.time
        self.highest_loaded_version = NO_VERSION
        # By grantor, when its last grant ends on this predictor's clock.
        self.grant_end_times = {}
        self._quorum = cluster.quorum
        self._known_version = NO_VERSION
        self._pages = self._polled_pages = {}
        self._loaded_keys = set()
        self._is_loading = self._is_reading = False
        self._announcement = ReceivedAnnouncement()
        self._requests = []
        self._sent_versions = self._current_poll = None
        self.start_task(self._renew_lease)
        self._start_polling()

    def handle_prediction(self, min_version, send_reply):
        self._requests.append(WaitingRequest(min_version, self.lease.started_round_number, self.world.time, send_reply))
        self._answer_requests()
        if self._requests:
            # The real predictor promises only after some time without an answer. Any time must be safe.
            self.checker.counters["promised version"] += self.lease.promise_min_version()
            self._start_round()

    def stop_gracefully(self):
        self._send_to_grantors(self.lease.release_lease(), lambda _: None)
        self.is_alive = False

    def _answer_requests(self):
        lease, now, requests, self._requests = self.lease, self.read_clock(), self._requests, []
        for request in requests:
            if lease.can_answer(request.min_version, request.arrival_round_number, now):
                self.checker.counters["answer under a long lease"] += lease.expires_at > now + 2 * lease.lease_seconds
                request.send_reply(lease.applied_version)
            elif lease.is_held(now) and self.world.time < request.arrival_time + REQUEST_TIMEOUT_SECONDS:
                self._requests.append(request)
            else:
                request.send_reply(None)

    # Rounds

    async def _renew_lease(self):
        while True:
            self._start_round()
            await self.sleep(2 * self.lease.get_renewal_interval_seconds(self.read_clock()))
            self._answer_requests()
            self._report_progress()

    def _start_round(self):
        round_ = self.lease.start_round(self.lease.get_min_served_version(), self.read_clock())
        self._sent_versions = (round_.request.confirmed_version, round_.request.proposed_version)
        self.checker.serving.check_proposal(self, round_.request.proposed_version)
        self._send_to_grantors(round_.request, lambda reply: self._handle_reply(round_, reply))

    def _send_to_grantors(self, request, handle_reply):
        world = self.world
        for grantor in (world.processes[node.name] for node in self._quorum.list_nodes()):

            def send_reply(reply, grantor=grantor):
                world.send_message(grantor, self, handle_reply, reply)

            world.send_message(self, grantor, grantor.handle_renewal, request, send_reply)

    def _handle_reply(self, round_, reply):
        lease = self.lease
        if reply.generation > self._quorum.generation:
            self._quorum = self.cluster.quorum
        end_time = round_.start_time + reply.granted_seconds
        if reply.granted_seconds and end_time > self.grant_end_times.get(reply.node_name, 0):
            self.grant_end_times[reply.node_name] = end_time
        if reply.idle_version:
            self.checker.serving.record_idle_reply(lease.predictor_id, round_.number, reply)
        if not lease.record_reply(round_, reply, self.read_clock()):
            return
        if 0 < reply.granted_seconds < min(self.cluster.lease_settings):
            self.checker.counters["lease limited by a countdown"] = 1
        if lease.required_version > self._known_version and not self._is_reading:
            self._is_reading = True
            self.start_task(self._read_version)
        self._apply_version()

    def _apply_version(self):
        lease = self.lease
        if (version := lease.select_applicable_version()) > lease.applied_version:
            lease.apply_version(version)
        if self._requests:
            self._answer_requests()
        self._report_progress()

    def _report_progress(self):
        lease, poll = self.lease, self._current_poll
        if self._sent_versions != (lease.get_min_served_version(), lease.select_proposal()):
            self._start_round()
        state = (lease.applied_version, lease.loaded_versions, lease.is_held(self.read_clock()))
        if poll is not None and state != (poll.applied_version, poll.loaded_versions, poll.has_lease):
            self._start_polling()

    # Versions

    async def _read_version(self):
        await self.sleep(0.1)
        if self.lease.required_version > self._known_version:
            await self._read_later_version()
        self._is_reading = False

    def _add_version(self, version, pages):
        if version > self._known_version:
            self._known_version, self._pages = version, pages
            if not self._is_loading:
                self._is_loading = True
                self.start_task(self._load_versions)

    async def _load_versions(self):
        while self.highest_loaded_version < (version := self._known_version):
            keys = {reference.key for page in self._pages.values() for reference in page.voters.values()}
            if new_keys := keys - self._loaded_keys:
                await self.sleep(self.random.random() * self._max_load_seconds)
            if all(self.cluster.can_read_model(self.name, key) for key in new_keys):
                self.highest_loaded_version = version
                self._loaded_keys |= keys
                self.lease.record_load(version)
                self._apply_version()
            else:
                self.checker.counters["unloadable version"] = 1
                await self.sleep(LOAD_RETRY_SECONDS)
                if self.lease.required_version > self.lease.applied_version:
                    self.start_task(self._read_later_version)
        self._is_loading = False

    async def _read_later_version(self):
        reply = await self.call(self.cluster.metadata.read_keys, [formats.VERSION_KEY], 0.5)
        if not isinstance(reply, ExpungeError) and reply[0] is not None:
            version = decode_version(reply[0]).version
            self.checker.counters["version read from the metadata store"] += version > self._known_version
            self._add_version(version, self.checker.versions[version].pages)

    def _start_polling(self):
        self.start_task(self._poll_versions, self._create_poll())

    def _create_poll(self):
        lease, self._polled_pages = self.lease, self._pages
        self._current_poll = protocol.PollVersion(
            predictor_id=lease.predictor_id,
            number=self._current_poll.number + 1 if self._current_poll else 0,
            node_name=protocol.WORKER_NAME_PREFIX * self.is_worker + self.name,
            known_version=self._known_version,
            known_active_version=lease.active_version,
            applied_version=lease.applied_version,
            loaded_versions=lease.loaded_versions,
            has_lease=lease.is_held(self.read_clock()),
            known_prefetch_number=self._announcement.number,
            loaded_prefetch_number=self._announcement.number,
            loaded_ensemble_ids=tuple(ensemble.id for ensemble in self.checker.ensembles.ensembles),
        )
        return self._current_poll

    async def _poll_versions(self, poll):
        while poll is self._current_poll:
            update = await self.call_leader(poll, 1)
            if poll is not self._current_poll or isinstance(update, ExpungeError):
                continue
            self._quorum = self.cluster.quorum
            self.lease.record_activation(update.active_version)
            self.checker.counters["version without its announced voters"] += bool(update.omitted_indexes)
            if update := self._announcement.restore_omitted_voters(update):
                self._announcement.record_announcement(update)
            else:
                self.checker.counters["version that is requested again"] += 1
            if update and update.header.version > self._known_version:
                pages = self._polled_pages | apply_page_deltas(self._polled_pages, update)
                self.checker.check_pushed_version(update.header.version, pages)
                self._add_version(update.header.version, pages)
            poll = self._create_poll()
            self._report_progress()


class OldPredictor(Process):
    """Renews its lease while the metadata store has its registration, and serves every version that it reads there."""

    def __init__(self, cluster):
        super().__init__(cluster.world, "old-predictor")
        self._cluster = cluster
        self._expiry_time = self.read_clock() + cluster.config.serving.lease_seconds
        self.start_task(self._follow_versions)

    async def _follow_versions(self):
        while (start_time := self.read_clock()) < self._expiry_time:
            reply = await self.call(self._cluster.metadata.read_keys, [formats.VERSION_KEY, OLD_REGISTRATION_KEY], 0.5)
            header_value, registration = (None, None) if isinstance(reply, ExpungeError) else reply
            if registration is not None:
                self._expiry_time = start_time + self._cluster.config.serving.lease_seconds
            if header_value is not None and self.read_clock() < self._expiry_time:
                self._cluster.checker.start_prediction(1)(decode_version(header_value).version)
            await self.sleep(0.1)
