"""A predictor around the real Lease.

It does all that services/predictor/ does and more, because the Lease must be safe by itself: it syncs while it is not
registered, and may release an id that a sync did not find, or keep it without registering it again.
"""

from dataclasses import dataclass
from typing import Any

from expunge import formats, protocol
from expunge.control.deltas import apply_page_deltas
from expunge.control.lease import NO_VERSION, Lease
from expunge.errors import ExpungeError
from tests.simulation.controller import LeaderCaller

REQUEST_TIMEOUT_SECONDS = 2
RENEWALS_PER_LEASE = 3


@dataclass(slots=True)
class WaitingRequest:
    min_version: int | None
    arrival_sync_number: int
    arrival_time: float
    send_reply: Any


class Predictor(LeaderCaller):
    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self.lease = Lease(cluster.config.serving.lease_seconds)
        self._max_load_seconds = self.random.choice([0.02, 0.2, 0.6])
        self._should_release_missing_id = self.random.random() < 0.5
        self._known_version = NO_VERSION
        self._pages = self._polled_pages = {}
        self._loaded_keys = set()
        self._prefetch_number = 0
        self._requests = []
        self._current_poll = None
        self._first_registered_sync_number = float("inf")
        self._is_key_missing = False
        self.start_task(self._renew_lease)
        self.start_task(self._keep_registered)

    def handle_prediction(self, min_version, send_reply):
        self._requests.append(WaitingRequest(min_version, self.lease.started_sync_number, self.world.time, send_reply))
        self._answer_requests()
        if self._requests:
            self.start_task(self._admit_requests)

    async def _admit_requests(self):
        if self.cluster.has_version_checks and (leaders := self.cluster.list_leaders()):
            check = self.lease.start_sync(self.read_clock())
            reply = await self.call(self.random.choice(leaders).handle_request, protocol.GetVersionBound(), 0.3)
            if isinstance(reply, int):
                self.lease.finish_check(check, reply, self.read_clock())
                self._answer_requests()
        if self._requests:
            self._start_sync()

    def _answer_requests(self):
        lease, now, requests, self._requests = self.lease, self.read_clock(), self._requests, []
        for request in requests:
            if lease.can_answer(request.min_version, request.arrival_sync_number, now):
                request.send_reply(lease.applied_version)
            elif lease.is_held(now) and self.world.time < request.arrival_time + REQUEST_TIMEOUT_SECONDS:
                self._requests.append(request)

    async def _renew_lease(self):
        while True:
            self._start_sync()
            await self.sleep(self.lease.lease_seconds / RENEWALS_PER_LEASE)

    def _start_sync(self):
        """The sync has no timeout, so its reply may arrive at any later time, and twice."""
        sync, world, metadata = self.lease.start_sync(self.read_clock()), self.world, self.cluster.metadata
        keys = [formats.VERSION_KEY, formats.get_registration_key(sync.registration_id)]

        def send_reply(values):
            world.send_message(metadata, self, self._finish_sync, sync, *values)

        world.send_message(self, metadata, metadata.read_keys, keys, send_reply)

    def _finish_sync(self, sync, header_value, registration_value):
        if header_value is None:
            return
        header = self.checker.version_headers[header_value]
        version = header.version
        self.lease.finish_sync(sync, version, registration_value is not None, self.read_clock(), header.countdown)
        if self.lease.is_limited_by_countdown():
            self.checker.counters["lease limited by a countdown"] = 1
        if registration_value is None and sync.number >= self._first_registered_sync_number:
            self._is_key_missing = self._should_release_missing_id
            if not self._is_key_missing and self.random.random() < 0.8:
                request = protocol.RegisterPredictor(sync.registration_id, self.name, "", self.lease.applied_version)
                self.start_task(self.call_leader, request, 2)
                self.checker.counters["repeated registration"] += 1
        if version > self._known_version:
            self._load_version(version, self.checker.versions[version].pages)
        if self._requests:
            self._answer_requests()

    def _load_version(self, version, pages):
        self._known_version, self._pages = version, pages
        self.lease.observe_version(version)
        keys = {reference.key for page in pages.values() for reference in page.voters.values()}
        delay_seconds = 0 if keys <= self._loaded_keys else self.random.random() * self._max_load_seconds
        self.world.schedule_event(delay_seconds, self, self._apply_version, version, keys)

    def _apply_version(self, version, keys):
        if version > self.lease.applied_version:
            self._loaded_keys |= keys
            self.lease.apply_version(version, self.read_clock())
            self._answer_requests()
            if self._current_poll is not None:
                self._start_polling(self._current_poll.registration_id)

    async def _keep_registered(self):
        lease = self.lease
        while True:
            registration_id = self.create_id()
            lease.begin_registration(registration_id, self.read_clock())
            request = protocol.RegisterPredictor(registration_id, self.name, "", lease.applied_version)
            if await self.call_leader(request, 2) is None:
                self._first_registered_sync_number = lease.started_sync_number + 1
                self._start_sync()
                self._start_polling(registration_id)
                while not lease.has_lapsed(self.read_clock()) and not self._is_key_missing:
                    await self.sleep(lease.lease_seconds / 2)
            lease.end_registration()
            self._current_poll, self._is_key_missing, self._first_registered_sync_number = None, False, float("inf")
            await self.call_leader(protocol.ReleasePredictor(registration_id), 1)

    def _start_polling(self, registration_id):
        self.start_task(self._poll_versions, self._create_poll(registration_id))

    def _create_poll(self, registration_id):
        self._polled_pages = self._pages
        self._current_poll = protocol.PollVersion(
            registration_id,
            self._known_version,
            self.lease.applied_version,
            *[self._prefetch_number] * 2,
            loaded_ensemble_ids=tuple(ensemble.id for ensemble in self.checker.ensembles.ensembles),
        )
        return self._current_poll

    async def _poll_versions(self, poll):
        while poll is self._current_poll:
            update = await self.call_leader(poll, 1)
            if poll is not self._current_poll or isinstance(update, ExpungeError):
                continue
            self._prefetch_number = update.prefetch_number
            if update.header.version > self._known_version:
                pages = self._polled_pages | apply_page_deltas(self._polled_pages, update)
                self.checker.check_pushed_version(update.header.version, pages)
                self._load_version(update.header.version, pages)
            poll = self._create_poll(poll.registration_id)
