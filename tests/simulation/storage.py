"""Models of the metadata store and of the contents of objects. A record is a pair of a user and a serial."""

import contextlib
from dataclasses import dataclass, field

from expunge.errors import ExpungeError, UnavailableError
from expunge.formats import TOMBSTONE_BYTES, ObjectReference, parse_object_key
from expunge.storage.metadata.commit_log import COMMIT_NUMBER_KEY
from tests.simulation.kernel import Future, Process

CALL_TIMEOUT_SECONDS = 0.5


class MetadataServer(Process):
    """A linearizable store. The network makes a transaction time out, land late or arrive twice."""

    def __init__(self, world, checker):
        super().__init__(world, "metadata")
        self._checker = checker
        self.values = {}
        self.stall_start_time = 0.0

    def read_keys(self, keys, send_reply):
        send_reply([self.values.get(key) for key in keys])

    def read_range(self, key_range, send_reply):
        send_reply(sorted(item for item in self.values.items() if key_range[0] <= item[0] < key_range[1]))

    def compare_and_write(self, transaction, send_reply):
        expected, writes, deleted_ranges, changes = transaction
        values = self.values
        for key, value in expected.items():
            if values.get(key) != value:
                return send_reply(False)
        for start, end in deleted_ranges:
            writes = {key: None for key in values if start <= key < end} | writes
        for key, value in writes.items():
            if value is None:
                values.pop(key, None)
            else:
                values[key] = value
        if writes[COMMIT_NUMBER_KEY] != expected[COMMIT_NUMBER_KEY]:
            self._checker.record_commit(int(writes[COMMIT_NUMBER_KEY]), changes)
        return send_reply(True)


class MetadataClient:
    """The MetadataStore of a controller. `changes` tells the checker what the transaction in progress commits."""

    def __init__(self, process):
        self._process = process
        self.changes = None
        # Set when the term ends. As with a cancelled asyncio task, its commit is not repeated.
        self.is_cancelled = False

    @property
    def _server(self):
        return self._process.cluster.metadata

    async def read(self, keys):
        return _raise_error(await self._process.call(self._server.read_keys, keys, CALL_TIMEOUT_SECONDS))

    async def read_range(self, start, end):
        return _raise_error(await self._process.call(self._server.read_range, (start, end), CALL_TIMEOUT_SECONDS))

    def open_replicas(self):
        assert self._process.cluster.checker.is_rolled_back, "only a rollback between two reads fails a checksum"
        return contextlib.nullcontext([self])

    async def compare_and_write(self, expected, writes, deleted_ranges=()):
        if self.is_cancelled:
            await Future()
        transaction = (expected, writes, deleted_ranges, self.changes)
        return _raise_error(await self._process.call(self._server.compare_and_write, transaction, CALL_TIMEOUT_SECONDS))


def _raise_error(reply):
    if isinstance(reply, ExpungeError):
        raise UnavailableError(str(reply))
    return reply


def encode_tombstones(users):
    return b"".join(user.to_bytes(TOMBSTONE_BYTES, "little") for user in users)


def decode_tombstones(data):
    return [
        int.from_bytes(data[start : start + TOMBSTONE_BYTES], "little")
        for start in range(0, len(data), TOMBSTONE_BYTES)
    ]


@dataclass(slots=True)
class ObjectContent:
    # The records that the object holds or was trained on. In a segment, each has the first batch that delivered it.
    records: dict = field(default_factory=dict)
    # A manifest's objects by kind.
    listed_keys: dict = field(default_factory=dict)
    users: frozenset = frozenset()
    attempt_id: int = 0


class ObjectCatalog(dict):
    """The content of every object that was ever created, by key, whether or not a disk holds it."""

    def create_object(self, key, records=(), listed_keys=None):
        assert key not in self, f"an object key was reused: {key=}"
        users = frozenset(user for user, _ in records)
        self[key] = ObjectContent(records, listed_keys or {}, users, parse_object_key(key)[1])
        return ObjectReference(key, 1, b"")

    def list_reachable_keys(self, references):
        keys = {reference.key for reference in references if reference is not None}
        return keys.union(*(self[key].listed_keys.values() for key in keys))


class LiveObjects:
    """The objects that one SweepView keeps, computed for the checker independently of the real store."""

    def __init__(self, catalog, view):
        references = [reference for shard in view.shards for reference in (shard.manifest, shard.model)]
        self.view = view
        self.position = (view.leader_term, view.round)
        self.referenced_keys = catalog.list_reachable_keys(references + view.batches)
        self._catalog = catalog

    def list_garbage(self, keys):
        view, catalog = self.view, self._catalog
        return [
            key
            for key in keys - self.referenced_keys
            if catalog[key].attempt_id <= view.last_attempt_id and catalog[key].attempt_id not in view.open_attempt_ids
        ]
