"""The real ledger: LedgerNode on an in-memory SQLite database, and the quorum client. Only the network is a model."""

import contextlib
import sqlite3
from collections import defaultdict

from msgspec import msgpack

from expunge.config import FIRST_QUORUM_GENERATION, NodeConfig, Quorum
from expunge.errors import ExpungeError
from expunge.formats import ErasureDetails, LedgerHead
from expunge.services.ledger.database import LedgerDatabase
from expunge.services.ledger.node import LedgerNode
from expunge.storage.ledger import client as ledger
from expunge.storage.ledger.protocol import LedgerItem
from expunge.storage.quorum_view import QuorumView
from tests.simulation.checker import ViolationError
from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.kernel import Process
from tests.simulation.storage import CALL_TIMEOUT_SECONDS, decode_tombstones


class LedgerDisk:
    """Stands for a node's ledger directory, and for each path in it. Of the files, only `start-id` has content."""

    def __init__(self, cluster, node_name):
        self.cluster, self.node_name = cluster, node_name
        self.connection = sqlite3.connect(":memory:")
        cluster.world.cleanups.append(self.connection.close)
        self._start_id = b""

    def copy_disk(self):
        copy = LedgerDisk(self.cluster, self.node_name)
        self.connection.backup(copy.connection)
        copy._start_id = self._start_id
        return copy

    def list_items(self):
        with contextlib.suppress(sqlite3.OperationalError):  # No process has created the table yet.
            return [LedgerItem(*row) for row in self.connection.execute("SELECT key, rank, checksum, value FROM items")]
        return []

    def __truediv__(self, name):
        return self

    def read_bytes(self):
        return self._start_id

    def write_bytes(self, data):
        self._start_id = data

    def touch(self, mode):
        pass

    def unlink(self, missing_ok):
        pass


class InMemoryDatabase(LedgerDatabase):
    """`path` is a LedgerDisk."""

    def _connect(self):
        return self.path.connection

    def close(self):
        pass

    def check_file(self):
        pass

    def scrub_files(self):
        """The database has no file."""

    def scrub_rows(self):
        """No simulated fault damages a row."""

    def write_items(self, items):
        super().write_items(items)
        self.path.cluster.ledger.record_items(self.path.node_name, items)


class LedgerPool:
    """An RpcPool. The host of a ledger node is the name of its process."""

    def __init__(self, world, loop):
        self._world, self._loop = world, loop

    async def call(self, host, port, request, timeout_seconds):
        return await self._loop.call_process(self._world.processes[host].handle_request, request, CALL_TIMEOUT_SECONDS)


class LedgerProcess(Process):
    def __init__(self, cluster, name):
        super().__init__(cluster.world, name)
        self._loop = SimulatedLoop(self)
        state, pool = cluster.ledger, LedgerPool(self.world, self._loop)
        view = QuorumView(Quorum(FIRST_QUORUM_GENERATION, tuple(state.nodes)))
        node = LedgerNode(state.disks[name], bytes(32), pool, name, view, state.start_ids[name], trusts_disk=False)
        self._handlers = node.get_handlers()
        self.start_task(lambda: self._loop.run_coroutine(node.run()))

    def handle_request(self, request, send_reply):
        self.world.run_task(self._answer_request(request, send_reply))

    async def _answer_request(self, request, send_reply):
        try:
            send_reply(await self._loop.run_coroutine(self._handlers[type(request)](request)))
        except ExpungeError as error:
            send_reply(error)


class CheckedLedger(ledger.Ledger):
    """The real client. It checks that a read finds every write that was confirmed before the read started."""

    def __init__(self, cluster, loop):
        super().__init__(LedgerPool(cluster.world, loop), cluster.ledger.nodes)
        self._preferred_node = cluster.ledger.nodes[0]  # The real choice is not seeded.
        self._state = cluster.ledger

    async def write_watermark(self, commit_number, head, change_number):
        await super().write_watermark(commit_number, head, change_number)
        self._state.confirmed_commit_number = max(self._state.confirmed_commit_number, commit_number)

    async def read_watermark(self):
        expected_number = self._state.confirmed_commit_number
        commit_number, head = await super().read_watermark()
        if commit_number < expected_number:
            raise ViolationError("ledger", f"read the watermark {commit_number} after {expected_number} was confirmed")
        return commit_number, head


class LedgerState:
    """The nodes' disks, and for the checker what a majority of the nodes has written."""

    def __init__(self, cluster, names):
        self.nodes = [NodeConfig(name, host=name) for name in names]
        self.disks = {name: LedgerDisk(cluster, name) for name in names}
        # Changes when a node's machine restarts, and not only its process.
        self.start_ids = dict.fromkeys(names, "first")
        self.entries = {}
        self.commit_watermark = 0
        self.archived_erasures = {}
        # The statuses in any state.
        # The highest commit watermark that a client has been told is durable.
        self.confirmed_commit_number = 0
        self._majority_size = len(names) // 2 + 1
        self._writers = defaultdict(set)
        self._watermarks = dict.fromkeys(names, 0)
        self._erased_users = {LedgerHead(): frozenset()}

    def record_items(self, node_name, items):
        for item in items:
            if item.key == ledger.WATERMARK_KEY:
                self._watermarks[node_name] = max(self._watermarks[node_name], item.rank)
                self.commit_watermark = sorted(self._watermarks.values())[-self._majority_size]
                continue
            self._writers[item.key, item.rank].add(node_name)
            if len(self._writers[item.key, item.rank]) != self._majority_size:
                continue
            if item.key.startswith(ledger.ENTRY_PREFIX):
                self._record_entry(ledger.get_entry_head(item), ledger.decode_entry(item))
            elif item.key.startswith((ledger.FINISHED_ERASURE_PREFIX, ledger.LATE_ERASURE_PREFIX)):
                status = msgpack.decode(item.value, type=ErasureDetails).status
                if status.purged_at is not None:
                    self.archived_erasures[status.id] = status

    def get_erased_users(self, head, sequence):
        """Return the users of the entries through `sequence`, on the chain that ends with `head`."""
        while head.sequence > sequence:
            head = self._get_parent(head)
        return self._erased_users[head]

    def list_chain(self, head):
        """Return the entries through `head` by their heads, in ascending order."""
        heads = []
        while head.sequence:
            heads.append(head)
            head = self._get_parent(head)
        return {head: self.entries[head] for head in reversed(heads)}

    def _record_entry(self, head, entry):
        self.entries[head] = entry
        users = (user for erasure in entry.erasures for user in decode_tombstones(erasure.tombstones))
        self._erased_users[head] = self._erased_users[self._get_parent(head)].union(users)

    def _get_parent(self, head):
        return LedgerHead(head.sequence - 1, self.entries[head].parent_digest)
