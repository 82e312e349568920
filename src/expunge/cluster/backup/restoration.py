"""I9: a restore, against running stores and a running metadata store, with no controller.

1. Every check. Nothing has changed yet.
2. A new epoch is marked in the ledger. From here on the old metadata counts as rolled back, so no controller leads.
3. The shards are copied into the object store under the new epoch, without the data that the ledger erases.
4. One commit replaces the control state. The stores then sweep every older object.
After a crash at any point, the same command starts again with a later epoch.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec.structs import replace

from expunge.cluster.backup.directory import Backup
from expunge.cluster.backup.ledger_history import LOST_LEDGER_ADVICE, LedgerHistory, LedgerLoss, read_history
from expunge.config import NodeConfig, ProcessSettings
from expunge.control import restore
from expunge.control.acknowledgment import MAX_CLOCK_DRIFT
from expunge.control.replicas import compute_quorum_size, rank_nodes
from expunge.data.parallel import map_in_threads
from expunge.data.tombstones import TombstoneIndex
from expunge.errors import DiskFullError, InvalidInputError, InvariantError, UnavailableError
from expunge.formats import EPOCH_SHIFT, ERASURE_STATES, ErasureDetails, ShardCopy, get_shard_group
from expunge.models.registry import load_model
from expunge.protocol import Request, ShardSnapshot
from expunge.services.identity import IDENTITY_KEY
from expunge.services.object_access import BlockingObjectAccess
from expunge.storage.commit_log import CommitLog, read_position
from expunge.storage.ledger import MARK_KEY, Ledger
from expunge.storage.ledger_protocol import ReadItems
from expunge.storage.metadata import MetadataStore
from expunge.storage.object_backends import open_object_store
from expunge.storage.object_protocol import ConfirmCopies
from expunge.training.shard_copy import ShardCopier
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

NODE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.1
# A leader commits four times a second.
LEADER_SILENCE_SECONDS = 0.6


@dataclass(frozen=True)
class RestoreResult:
    epoch: int
    version: int
    record_count: int
    removed_record_count: int
    erasure_sequence: int
    voting_shards: int
    dropped_shards: int


class Restoration:
    """`settings` is that of any process of the cluster."""

    def __init__(self, settings: ProcessSettings, pool: RpcPool, backup: Backup, accepted_loss: LedgerLoss) -> None:
        self._settings = settings
        self._cluster = settings.config.cluster
        self._pool = pool
        self._backup = backup
        self._accepted_loss = accepted_loss
        self._ledger = Ledger(pool, self._cluster.get_quorum_nodes())

    async def read_ledger(self) -> LedgerHistory:
        """Return the ledger's chain, or raise InvalidInputError if it may lack an erasure."""
        quorum_nodes = self._cluster.get_quorum_nodes()
        nodes = await self._list_answering_nodes(quorum_nodes, ReadItems([MARK_KEY]))
        if silent_names := [node.name for node in quorum_nodes if node not in nodes]:
            has_majority = len(nodes) >= compute_quorum_size(len(quorum_nodes))
            if not has_majority or self._accepted_loss == "none":
                raise InvalidInputError(
                    f"the ledger does not answer on {silent_names}: start `expunge node --restore` there"
                    + (", or pass --allow-two-ledgers if the machine is lost" if has_majority else "")
                )
        return await read_history(Ledger(self._pool, nodes), self._backup, self._accepted_loss)

    async def restore_cluster(
        self, store: MetadataStore, lease_seconds: float, report_progress: Callable[[int, int], None]
    ) -> RestoreResult:
        """`lease_seconds` is 0 if no predictor can be running."""
        log = CommitLog(store, await read_position(store))
        history, nodes, _ = await asyncio.gather(
            self.read_ledger(), self._list_store_nodes(), asyncio.sleep(LEADER_SILENCE_SECONDS)
        )
        if await read_position(store) != log.position:
            raise InvalidInputError("the cluster is running: a leader commits to its metadata store. Stop it first")
        known_erasures, members = await self._read_old_state(log)
        if self._accepted_loss != "all_nodes" and restore.load_ledger_head(log.state).sequence > history.head.sequence:
            raise InvalidInputError(
                f"the ledger is behind the metadata store, so it was rolled back: {LOST_LEDGER_ADVICE}"
            )
        epoch_start = restore.compute_epoch_start([history.commit_number, log.position.commit_number])

        await self._start_epoch(history, epoch_start)
        await log.stop_serving()
        lease_end_time = time.monotonic() + lease_seconds * (1 + MAX_CLOCK_DRIFT)
        finished_ids = await self._archive_old_state(log, known_erasures.values())
        copies = await self._copy_shards(history, nodes, epoch_start + 1, report_progress)
        # I6: the commit acknowledges erasures, so a predictor that was overlooked must have lost its lease.
        await asyncio.sleep(lease_end_time - time.monotonic())

        state = restore.RestoredState(epoch_start + 1, history.head, time.time())
        state.add_shards(copies)
        # For an erasure that both have applied, the backup has the count.
        results = [result for copy in (*copies, *self._backup.shards) for result in copy.results]
        state.add_erasures(history.entries, finished_ids, known_erasures, results)
        state.add_members({node.name: node for node in (*members, *self._cluster.nodes)}.values())
        # An empty cluster that was founded only to be restored may have recorded other defaults than the backup's.
        await store.compare_and_write({}, {IDENTITY_KEY: msgspec.json.encode(self._backup.ledger.identity)})
        await log.replace_state(epoch_start + 1, state.take_changes())
        record_count = sum(copy.record_count for copy in copies)
        return RestoreResult(
            epoch=epoch_start >> EPOCH_SHIFT,
            version=epoch_start + 1,
            record_count=record_count,
            removed_record_count=sum(copy.record_count for copy in self._backup.shards) - record_count,
            erasure_sequence=history.head.sequence,
            voting_shards=sum(copy.model is not None for copy in copies),
            dropped_shards=sum(copy.model is None and copy.record_count > 0 for copy in copies),
        )

    async def _list_store_nodes(self) -> list[NodeConfig]:
        nodes = await self._list_answering_nodes(self._cluster.nodes, ConfirmCopies([]))
        if len(nodes) < compute_quorum_size(len(self._cluster.nodes)):
            raise InvalidInputError(f"only {len(nodes)} stores accept writes: start `expunge node --restore` on each")
        return nodes

    async def _list_answering_nodes(
        self, nodes: Sequence[NodeConfig], request: ReadItems | ConfirmCopies
    ) -> list[NodeConfig]:
        async def call_node(node: NodeConfig, request: Request[Any]) -> bool:
            port = node.get_port("ledger" if isinstance(request, ReadItems) else "store")
            deadline = time.monotonic() + NODE_TIMEOUT_SECONDS
            while (timeout_seconds := deadline - time.monotonic()) > 0:
                with contextlib.suppress(UnavailableError):
                    await self._pool.call(node.host, port, request, timeout_seconds)
                    return True
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            return False

        answers = await asyncio.gather(*(call_node(node, request) for node in nodes))
        return [node for node, has_answered in zip(nodes, answers, strict=True) if has_answered]

    async def _read_old_state(self, log: CommitLog) -> tuple[dict[str, ErasureDetails], list[NodeConfig]]:
        """Return the latest known state of the unfinished erasures, and the members. Old metadata is still true."""
        try:
            await log.read_state()
            erasures, members = restore.load_erasures(log.state), restore.load_members(log.state)
        except (InvariantError, msgspec.DecodeError) as error:
            logger.warning("ignoring the old control state: %s", error)
            log.state, erasures, members = {}, [], []
        erasures = sorted(
            [*self._backup.ledger.unfinished_erasures, *erasures],
            key=lambda details: (ERASURE_STATES.index(details.status.get_state()), len(details.results)),
        )
        return {details.status.id: details for details in erasures}, members

    async def _start_epoch(self, history: LedgerHistory, epoch_start: int) -> None:
        if history.entries:
            # Only the last entry can be on a minority of the nodes.
            await self._ledger.append_entry(history.entries[-1])
        await self._ledger.write_mark(epoch_start, history.head)
        if self._accepted_loss == "all_nodes":
            # In descending order, so that the backups' markers are merged only after their entries.
            for items in reversed(list(self._backup.iterate_ledger_pages())):
                await self._ledger.merge_items(items)

    async def _archive_old_state(self, log: CommitLog, erasures: Iterable[ErasureDetails]) -> set[str]:
        """Move the old versions and the purged erasures to the ledger. Return the ids of all finished erasures."""
        if log.state:
            await self._ledger.put_versions(restore.load_version_history(log.state, self._settings.config))
        await self._ledger.put_erasures([details for details in erasures if details.status.purged_at is not None])
        return {status.id for status in await self._ledger.list_erasure_statuses(0, math.inf)}

    async def _copy_shards(
        self,
        history: LedgerHistory,
        nodes: list[NodeConfig],
        attempt_id: int,
        report_progress: Callable[[int, int], None],
    ) -> list[ShardCopy]:
        specification = self._settings.config.get_specification()
        model = load_model(specification)
        tombstones = TombstoneIndex(bytes.fromhex(self._settings.secrets.tombstone_key))
        tombstones.add_entries(history.entries)
        # An object with one copy goes to the node of the client, which is the node that will train its shard.
        clients = {node.name: open_object_store(replace(self._settings, node=node), self._pool) for node in nodes}
        for client in clients.values():
            client.set_nodes(nodes)
        loop = asyncio.get_running_loop()
        destinations = {name: BlockingObjectAccess(client, loop) for name, client in clients.items()}

        def copy_shard(old: ShardCopy) -> ShardCopy:
            index, head = old.shard_index, history.head
            destination = destinations[rank_nodes(get_shard_group(index), destinations)[0]]
            with self._backup.open_shard(index) as source:
                copier = ShardCopier(specification, model, tombstones, source, destination, attempt_id)
                return copier.copy_shard(ShardSnapshot(index, old.manifest, [], 0, head.sequence, head, old.model))

        def copy_all_shards() -> list[ShardCopy]:
            copies = []
            for copy in map_in_threads(copy_shard, self._backup.shards):
                copies.append(copy)
                report_progress(len(copies), len(self._backup.shards))
            return copies

        try:
            return await asyncio.to_thread(copy_all_shards)
        except DiskFullError as error:
            raise DiskFullError(
                f"{error}. The old objects are no longer needed: stop each node, delete its `objects` directory, and"
                " run the restore again"
            ) from error
        finally:
            for name, client in clients.items():
                destinations[name].cancel_operations()
                await client.close()
