"""A store around the real Sweeper and References, and the quorum write that other processes send to stores."""

import asyncio
from collections import Counter, defaultdict

from msgspec import msgpack

from expunge import formats, protocol
from expunge.control.nodes.membership import load_previous_directories
from expunge.control.state.deltas import apply_view_delta
from expunge.data.objects.shard_manifest import CheckpointEntry, ShardManifest
from expunge.errors import AttemptClosedError, ExpungeError, ObjectUnavailableError, UnavailableError
from expunge.format_versions import MANIFEST_FORMAT
from expunge.services.store.references import References, get_group
from expunge.services.store.sweeper import Sweeper
from tests.simulation.controller import LeaderCaller
from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.kernel import TIMEOUT, Future

RETRY_SECONDS = 0.2
WRITE_TIMEOUT_SECONDS = 1
WRITE_QUORUM_SIZE = 2
REFUSED = AttemptClosedError("the store has no view yet, or its view makes the object garbage")


class Disk:
    def __init__(self, disk_id):
        self.id = disk_id
        self.keys = set()
        # Deletions fail until this time.
        self.recovery_time = 0.0


class Store(LeaderCaller):
    """It is also the sweeper's ObjectDirectory and ObjectStore. Repair is a model."""

    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self._node = cluster.get_node(name)
        self._disk = cluster.disks[name]
        self._loop = SimulatedLoop(self)
        self._references = References()
        self._sweeper = Sweeper(self, self._references, self, self._disk.id)
        self._is_swept = False
        self.sizes, self.change_counts = defaultdict(dict), Counter()
        self._list_keys(self._disk.keys)
        self.start_task(self._maintain_objects)

    def write_objects(self, keys, send_reply):
        if self._is_swept and all(map(self._references.is_known_live, keys)):
            self._add_copies(keys)
            send_reply(self.name)
        else:
            send_reply(REFUSED)

    def _add_copies(self, keys):
        self.checker.check_written_objects(self.name, keys)
        self._disk.keys |= keys
        self._list_keys(keys)

    def _list_keys(self, keys):
        for key in sorted(keys):
            self.sizes[get_group(key)][key] = 1
            self.change_counts[get_group(key)] += 1

    async def _maintain_objects(self):
        swept_position = (0, 0)
        while True:
            known = self._references.view
            poll = protocol.PollSweep(
                self._node, self._disk.id, *swept_position, known_term=known.leader_term, known_round=known.round
            )
            view = apply_view_delta(known, await self.call_leader(poll))
            live_objects = self.checker.record_view(view)
            await self._declare_destroyed_disks()
            if not self._references.apply_view(view):
                continue
            try:
                swept_position = await self._loop.run_coroutine(self._sweeper.sweep())
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None
            self._is_swept = True
            if missing_keys := live_objects.referenced_keys - self._disk.keys:
                self._add_copies({key for key in missing_keys if self.cluster.has_copy(key)})
            if swept_position != live_objects.position:
                await self.sleep(RETRY_SECONDS)

    async def _declare_destroyed_disks(self):
        """The operator's step after a wipe, which is the only way in which a simulated node changes its disk."""
        for directory_id, record in load_previous_directories(self.checker.state).items():
            if record.node.name == self.name and record.disk_id != self._disk.id:
                await self.call_leader(protocol.RemoveNode(directory_id))

    async def wait_for_operations(self, is_awaited):
        """A simulated write takes no time."""

    async def delete(self, group, keys):
        await asyncio.sleep(self.random.random() * 0.15)
        if self.world.time < self._disk.recovery_time:
            raise UnavailableError("a fault makes this deletion fail")
        self.checker.check_deleted_objects(self._references.view, keys)
        self._disk.keys.difference_update(keys)
        self.sizes[group] = {key: 1 for key in self.sizes[group] if key not in keys}
        self.change_counts[group] += 1

    async def get(self, reference):
        """Return a manifest. A read from another store can fail."""
        is_local = reference.key in self._disk.keys
        if not is_local and (not self.cluster.has_copy(reference.key) or self._references.view.round % 3 == 0):
            raise ObjectUnavailableError(f"{reference.key} has no reachable copy")
        keys = self.cluster.catalog[reference.key].listed_keys.values()
        entries = [CheckpointEntry(b"", formats.ObjectReference(key, 1, b""), True) for key in keys]
        return msgpack.encode(ShardManifest(MANIFEST_FORMAT.version, 0, 0, [], entries, []))


async def write_objects(process, references):
    """Send the objects to every store, and return whether a quorum confirmed them."""
    world, future, keys, store_names = process.world, Future(), {item.key for item in references}, set()

    def handle_reply(reply):
        if not isinstance(reply, ExpungeError):
            store_names.add(reply)
            if len(store_names) == WRITE_QUORUM_SIZE:
                future.resolve()

    for name in process.cluster.disks:
        store = world.processes[name]

        def send_reply(reply, store=store):
            world.send_message(store, process, handle_reply, reply)

        world.send_message(process, store, store.write_objects, keys, send_reply)
    world.schedule_event(WRITE_TIMEOUT_SECONDS, process, future.resolve, TIMEOUT)
    return await future is None
