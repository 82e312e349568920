"""A gateway: ingest, erasure, the feed of erasure states, pins and audits. It tells the checker what clients learn."""

import contextlib
from array import array

from expunge import formats, protocol
from expunge.catalog import DEFAULT_ENSEMBLE_ID, create_default_catalog
from expunge.control.state.entities import encode_shard_indexes
from expunge.errors import CatalogChangedError, ConflictError, ExpungeError, NotFoundError, UnavailableError
from tests.simulation.controller import LeaderCaller
from tests.simulation.ensembles import create_routes
from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.ledger import CheckedLedger
from tests.simulation.storage import encode_tombstones
from tests.simulation.store import write_objects

MAX_INGEST_ATTEMPTS = 3


class Gateway(LeaderCaller):
    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self._loop = SimulatedLoop(self)
        self._ledger = CheckedLedger(cluster, self._loop)
        self._waiting_erasures = []
        self._ensembles = create_default_catalog(cluster.config.get_specification()).ensembles
        self.open_operation_count = 0
        self.start_task(self._follow_changes)

    async def run_operation(self, function, *arguments):
        self.open_operation_count += 1
        await function(self, *arguments)
        self.open_operation_count -= 1

    async def ingest_records(self, records, encoding_seconds):
        for _ in range(MAX_INGEST_ATTEMPTS):
            attempt = await self.call_leader(protocol.OpenIngest())
            erased_users = self.cluster.ledger.get_erased_users(attempt.ledger_head, attempt.ledger_head.sequence)
            accepted_records = [record for record in records if record[0] not in erased_users]
            await self.sleep(encoding_seconds)
            key = formats.create_object_key(formats.BATCH_GROUP, attempt.attempt_id, "batch")
            reference = self.cluster.catalog.create_object(key, accepted_records)
            is_written = bool(accepted_records) and await write_objects(self, [reference])
            batch_object = formats.BatchObject(reference, 0, b"") if is_written else None
            ensembles = attempt.catalog.ensembles
            routes = create_routes(ensembles, [user for user, _ in accepted_records])
            is_bulk = self.random.random() < 0.1
            user_prefixes = None if is_bulk else array("I", [user for user, _ in accepted_records]).tobytes()
            reply = await self.call_leader(
                protocol.CommitBatch(attempt.attempt_id, batch_object, routes, is_bulk, user_prefixes)
            )
            if not accepted_records or (is_written and not isinstance(reply, ExpungeError)):
                self.checker.accepted_records.update(accepted_records)
                return

    async def erase_users(self, users):
        """Requests that arrive during a submission wait for the next, as in the real gateway."""
        self._waiting_erasures.append((users, self.read_clock()))
        if len(self._waiting_erasures) > 1:
            return
        while self._waiting_erasures:
            now = self.read_clock()
            requests = [
                protocol.ErasureRequest(
                    str(users),
                    now - arrival_time,
                    encode_tombstones(users),
                    self._encode_shard_indexes(users),
                    routes=create_routes([item for item in self._ensembles if item.id != DEFAULT_ENSEMBLE_ID], users),
                )
                for users, arrival_time in self._waiting_erasures
            ]
            expected_statuses = self.checker.get_statuses(request.id for request in requests)
            routed_ids = tuple(ensemble.id for ensemble in self._ensembles)
            statuses = await self.call_leader(protocol.SubmitErasures(requests, routed_ensemble_ids=routed_ids), 1)
            if isinstance(statuses, CatalogChangedError):
                self._ensembles = (await self.call_leader(protocol.GetCatalog())).ensembles
            elif not isinstance(statuses, ExpungeError):
                self.checker.check_reported_statuses(statuses, expected_statuses)
                self.checker.record_queued_erasures(statuses)
                del self._waiting_erasures[: len(requests)]

    async def look_up_erasures(self):
        expected_statuses = dict(self.checker.statuses)
        statuses = await self.call_leader(protocol.GetErasures(list(expected_statuses)))
        finished_ids = expected_statuses.keys() - {status.id for status in statuses}
        with contextlib.suppress(UnavailableError):
            finished = await self._loop.run_coroutine(self._ledger.get_erasures(sorted(finished_ids)))
            finished_statuses = [details.status for details in finished.values()]
            self.checker.check_reported_statuses([*statuses, *finished_statuses], expected_statuses)

    async def read_watermark(self):
        """A backup starts with this."""
        with contextlib.suppress(UnavailableError):
            await self._loop.run_coroutine(self._ledger.read_watermark())

    async def write_ledger_items(self, items):
        await self._loop.run_coroutine(self._ledger.merge_items(items))

    async def export_shard(self, shard_index, export_seconds):
        start_time, leader_term = self.world.time, self.checker.leader_term
        pin = await self.call_leader(protocol.PinShard(shard_index))
        if isinstance(pin, NotFoundError):
            return
        self.checker.record_pin(pin, start_time, leader_term)
        await self.sleep(export_seconds)
        self.checker.pins.pop(pin.id)
        await self.call_leader(protocol.ReleasePin(pin.id), 1)

    async def audit_shard(self, shard_index):
        ticket = await self.call_leader(protocol.RequestAudit(shard_index))
        if isinstance(ticket, NotFoundError) or (isinstance(ticket, ConflictError) and "being built" in str(ticket)):
            return
        while await self.call_leader(protocol.PollAudit(shard_index, ticket)) is None:
            pass

    async def _follow_changes(self):
        leader_term = cursor = 0
        while True:
            changes = await self.call_leader(protocol.PollErasureChanges(leader_term, cursor))
            self.checker.check_reported_statuses(changes.statuses or (), {})
            leader_term, cursor = changes.leader_term, changes.cursor

    def _encode_shard_indexes(self, users):
        return encode_shard_indexes([self.cluster.get_shard_index(user) for user in users])
