"""Moves durable objects to their owners, in the background.

The owners of an object are the first REPLICA_COUNT nodes in rank that have not timed out. A node pulls what
it owns, and drops a surplus copy only after every owner has verified and fsynced its own. A node confirms no copy
that it is about to drop, so nodes that disagree about the owners can never all drop theirs.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import time
from collections import defaultdict

from expunge.config import NodeConfig
from expunge.control.replicas import ReplicaLayout, get_layout, get_placement_group
from expunge.data.objects.object_kinds import get_object_kind
from expunge.errors import ExpungeError, UnavailableError
from expunge.formats import BATCH_GROUP, ObjectReference, is_model_key
from expunge.services.store.catch_up import CatchUpTracker
from expunge.services.store.concurrency import repeat_forever, run_for_each
from expunge.services.store.copies_in_flight import CopiesInFlight
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.options import StoreOptions
from expunge.services.store.peer_probes import PROBE_TIMEOUT_SECONDS, PeerProbes
from expunge.services.store.references import GroupReferences, References, get_group
from expunge.services.store.scrubber import Scrubber
from expunge.storage.objects.client import ObjectLostError
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import ConfirmCopies
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

# Each worker holds one object in memory.
_WORKER_COUNT = 4
# A pass starts no transfer after this long, so that the next one works from current references.
_PASS_SECONDS = 10
_MANIFEST_TIMEOUT_SECONDS = 2
_MAX_MANIFEST_READ_COUNT = 4
_CONFIRM_TIMEOUT_SECONDS = 30
_MAX_CONFIRMED_COUNT = 64
_MAX_REPORTED_KEYS = 100


class Repairer:
    def __init__(
        self,
        node: NodeConfig,
        directory: ObjectDirectory,
        references: References,
        objects: ObjectStore,
        pool: RpcPool,
        options: StoreOptions,
    ) -> None:
        self._node = node
        self._directory = directory
        self._references = references
        self._objects = objects
        self._pool = pool
        self._options = options
        self.probes = PeerProbes(lambda peer: self._confirm_copies(peer, [], PROBE_TIMEOUT_SECONDS))
        self._layout, self._live_names = get_layout([node]), frozenset([node.name])
        # The references, the change count, the layout and the live nodes with which each group last needed no repair.
        self._complete_states: dict[str, tuple[GroupReferences, int, ReplicaLayout, frozenset[str]]] = {}
        self._missing_keys: set[str] = set()
        # The manifests that the last pass needed and could not read. Each may list missing objects.
        self._unread_manifests: list[ObjectReference] = []
        self.catch_up = CatchUpTracker()
        self._in_flight = CopiesInFlight()
        # See the field of PollSweep.
        self.counted_node_names: frozenset[str] = frozenset()
        # Since when each model has been missing. None before the first pass.
        self._missing_model_times: dict[str, float] | None = None
        # For each key of which no member had a valid copy, the view count at which that was first seen.
        self._lost_view_counts: dict[str, int] = {}

    def get_missing_copy_count(self) -> int:
        return len(self._list_counted_keys()) + sum(self._directory.has_copy(item) for item in self._unread_manifests)

    def get_in_flight_copy_count(self) -> int:
        """These are among the missing copies."""
        return self._in_flight.count_copies(self._list_counted_keys(), time.monotonic())

    def _list_counted_keys(self) -> list[str]:
        """A model's third copy is pulled after the write delay, so it counts only once that pull is as late again."""
        model_times, earliest_time = (
            self._missing_model_times or {},
            time.monotonic() - 2 * self._options.write_delay_seconds,
        )
        return [key for key in self._missing_keys if model_times.get(key, -math.inf) <= earliest_time]

    def record_lost_key(self, key: str) -> None:
        self._lost_view_counts.setdefault(key, self._references.view_count)

    def clear_lost_key(self, key: str) -> None:
        self._lost_view_counts.pop(key, None)

    def list_lost_keys(self, holds_replicas: bool = True) -> tuple[str, ...]:
        """Return the lost keys that a view requested after the loss still references; others were merely swept.

        `holds_replicas` is false with s3, where a local copy does not replace the bucket's.
        """
        references = self._references
        keys = {key for key, view_count in self._lost_view_counts.items() if references.view_count >= view_count + 2}
        # A draining store may have sent the copy since.
        lost_keys = {
            key
            for key in keys
            if (item := references.get_reference(key)) and not (holds_replicas and self._directory.has_copy(item))
        }
        for key in keys - lost_keys:
            del self._lost_view_counts[key]
        # The leader retrains the former and reports the others, so neither may displace the other.
        output_keys = {key for key in lost_keys if get_object_kind(key).is_training_output}
        return (*sorted(output_keys)[:_MAX_REPORTED_KEYS], *sorted(lost_keys - output_keys)[:_MAX_REPORTED_KEYS])

    async def run(self) -> None:
        """Repair until cancelled. Call this after the first sweep."""
        async with asyncio.TaskGroup() as tasks:
            for step in (self._repair_groups, self.probes.probe_due_peers):
                tasks.create_task(repeat_forever(step, self._options.repair_interval_seconds))
            scrubber = Scrubber(self._directory, self._references, self._options)
            tasks.create_task(repeat_forever(scrubber.scrub_copies, self._options.scrub_pause_seconds))

    async def check_index_and_peers(self) -> None:
        """With s3, where a node holds no replicas, this step is repeated in place of `run`."""
        await self._directory.verify_index()
        self._update_membership()
        await self.probes.probe_due_peers()

    def _update_membership(self) -> None:
        nodes = self._references.view.nodes
        self.probes.set_peers(node.get_config() for node in nodes if node.name != self._node.name)
        self._layout = get_layout({node.name: node for node in (self._node, *nodes)}.values())
        live_names = self.probes.peers.keys() - self.probes.find_failing_names(self._options.owner_timeout_seconds)
        if live_names | {self._node.name} != self._live_names:
            self._live_names = frozenset(live_names | {self._node.name})

    def _get_owners(self, key: str) -> tuple[str, ...]:
        # Without `live_names`, the layout has the result in its cache.
        live_names = self._live_names if len(self._live_names) < len(self._layout.zones) else None
        return self._layout.select_owners(get_placement_group(key), live_names)

    async def _repair_groups(self) -> None:
        await self._directory.verify_index()
        self._update_membership()
        unread_manifests: list[ObjectReference] = []
        missing: list[ObjectReference] = []
        surplus: list[ObjectReference] = []
        manifest_deadline = time.monotonic() + _PASS_SECONDS
        groups, view_count = list(self._references.groups), self._references.view_count
        inspected_groups: dict[str, GroupReferences] = {}

        async def inspect_group(group: str) -> None:
            group_references = inspected_groups[group] = self._references.get_group(group)
            state = (group_references, self._directory.change_counts[group], self._layout, self._live_names)
            if self._complete_states.get(group) == state:
                return
            # A node caches the models of all shards, and needs the manifests only of those for which it holds more.
            is_needed = bool(group_references.roots.manifests) and (
                self._node.name in self._layout.select_owners(group, self._live_names)
                or not all(map(is_model_key, self._directory.sizes.get(group, ())))
            )
            if is_needed and time.monotonic() < manifest_deadline:
                with contextlib.suppress(UnavailableError, TimeoutError):
                    async with asyncio.timeout(_MANIFEST_TIMEOUT_SECONDS):
                        await group_references.read_manifests(self._objects)
            if is_needed:
                unread_manifests.extend(group_references.unread_manifests)
            group_missing, group_surplus = self._compare_copies(group_references)
            missing.extend(group_missing)
            surplus.extend(group_surplus)
            if not group_missing and not group_surplus and not (is_needed and group_references.unread_manifests):
                self._complete_states[group] = state
            await asyncio.sleep(0)  # Object calls share this event loop.

        await run_for_each(inspect_group, groups, _WORKER_COUNT)
        missing = self._exclude_new_models(missing)
        placement = (self._layout, self._live_names, self._references.reconnection_count)
        self._in_flight.record_pass(placement, inspected_groups, missing, time.monotonic())
        incomplete_groups = self.catch_up.select_incomplete_groups(groups)
        overdue = [
            item for item in missing if item.key in self._missing_keys or get_group(item.key) in incomplete_groups
        ]
        earlier_keys, self._missing_keys = self._missing_keys, {reference.key for reference in missing}
        self._unread_manifests, self.counted_node_names = unread_manifests, self._live_names
        self._lost_view_counts = {
            key: view_count for key, view_count in self._lost_view_counts.items() if key in self._missing_keys
        }
        random.shuffle(overdue)  # Objects that cannot be read must not starve the others.
        overdue.sort(key=lambda item: item.key not in earlier_keys)  # A newer object is often replaced during its pull.
        deadline = time.monotonic() + _PASS_SECONDS
        await run_for_each(self._pull_copy, (item for item in overdue if time.monotonic() < deadline), _WORKER_COUNT)
        await self._record_catch_up(incomplete_groups, missing, view_count)
        await self._drop_surplus(surplus)

    async def _record_catch_up(self, groups: set[str], missing: list[ObjectReference], view_count: int) -> None:
        required_keys: dict[str, set[str]] = {group: set() for group in groups}
        absent = [
            item
            for item in missing
            if get_group(item.key) in groups
            and not self._directory.has_copy(item)
            # The records of a compacted batch are in the shards' segments.
            and (get_group(item.key) != BATCH_GROUP or self._references.get_reference(item.key))
        ]
        for item in (*absent, *self._unread_manifests):
            if (group := get_group(item.key)) in groups and self._node.name in self._get_owners(item.key):
                required_keys[group].add(item.key)
        await self._complete_changed_groups(required_keys)
        is_available = bool(absent) and any(
            await asyncio.gather(*(self._may_have_any_copy(peer, absent) for peer in self.probes.peers.values()))
        )
        unavailable_keys = set() if is_available else {item.key for item in absent}
        self.catch_up.record_pass(required_keys, unavailable_keys, (view_count, self._references.view_count))

    async def _complete_changed_groups(self, required_keys: dict[str, set[str]]) -> None:
        """Empty the `required_keys` of each changed group whose current objects can be pulled at once.

        Under ingest, a shard's newest objects are replaced sooner than a pass on a slow link reaches them.
        """

        async def complete_group(group: str) -> None:
            with contextlib.suppress(UnavailableError):
                missing, _ = self._compare_copies(await self._read_current_group(group))
                missing = [item for item in missing if not is_model_key(item.key) or item.key in required_keys[group]]
                for reference in missing:
                    if time.monotonic() < deadline:
                        await self._pull_copy(reference)
                    if not self._directory.has_copy(reference):
                        return
                required_keys[group].clear()

        groups = [
            group
            for group, keys in required_keys.items()
            if group != BATCH_GROUP and not all(map(self._references.get_reference, keys))
        ]
        random.shuffle(groups)
        deadline = time.monotonic() + _PASS_SECONDS
        await run_for_each(complete_group, (group for group in groups if time.monotonic() < deadline), _WORKER_COUNT)

    async def _may_have_any_copy(self, peer: NodeConfig, references: list[ObjectReference]) -> bool:
        """A failed pull does not show this, because on a slow link it times out although the peer has the copy."""
        try:
            await self._confirm_copies(peer, [], PROBE_TIMEOUT_SECONDS)
        except ExpungeError:
            return False
        try:
            for start in range(0, len(references), _MAX_CONFIRMED_COUNT):
                if await self._confirm_copies(peer, references[start : start + _MAX_CONFIRMED_COUNT]):
                    return True
        except ExpungeError:
            return True
        return False

    async def _confirm_copies(
        self, peer: NodeConfig, references: list[ObjectReference], timeout_seconds: float = _CONFIRM_TIMEOUT_SECONDS
    ) -> list[str]:
        return await self._pool.call(
            peer.host, peer.get_port("store"), ConfirmCopies(references, peer.name), timeout_seconds
        )

    def _exclude_new_models(self, missing: list[ObjectReference]) -> list[ObjectReference]:
        """A new model has two copies, and is usually replaced before it needs a third.

        None counts as new in the first pass, since a power loss may have destroyed both copies.
        """
        now, known_times = time.monotonic(), self._missing_model_times
        times = self._missing_model_times = {
            reference.key: -math.inf if known_times is None else known_times.get(reference.key, now)
            for reference in missing
            if is_model_key(reference.key)
        }
        return [item for item in missing if times.get(item.key, -math.inf) <= now - self._options.write_delay_seconds]

    def _compare_copies(self, group: GroupReferences) -> tuple[list[ObjectReference], list[ObjectReference]]:
        """Return the durable objects that this node owns and lacks, and those that it holds and does not own."""
        missing, surplus = [], []
        for key, reference in group.by_key.items():
            if reference.node:
                continue
            if self._node.name in self._get_owners(key):
                if not self._directory.has_copy(reference):
                    missing.append(reference)
            # A copy of a model is the cache of this node's predictors.
            elif key in self._directory.sizes.get(get_group(key), ()) and reference not in group.roots.models:
                surplus.append(reference)
        return missing, surplus

    async def _pull_copy(self, reference: ObjectReference) -> None:
        key = reference.key
        try:
            if not self._directory.has_copy(reference) and await self._is_referenced(key):
                self._directory.check_free_space(reference, IoClass.REPAIR)
                data = await self._objects.get(reference)
                if await self._is_referenced(key):
                    await self._directory.write_group([(reference, data)], IoClass.REPAIR)
        except ObjectLostError:
            self.record_lost_key(key)
        except ExpungeError as error:
            logger.debug("cannot repair %s: %s", key, error)
            if self._references.get_reference(key) is not None:
                self._in_flight.record_failure(key)
        else:
            self._missing_keys.discard(key)
            self._lost_view_counts.pop(key, None)

    async def _is_referenced(self, key: str) -> bool:
        """Ingest replaces a manifest during a pass and during a transfer. The new one lists most keys again."""
        if self._references.get_reference(key) is not None:
            return True
        return not is_model_key(key) and key in (await self._read_current_group(get_group(key))).by_key

    async def _read_current_group(self, group: str) -> GroupReferences:
        """Return the references of the current view, with every manifest read, or raise UnavailableError."""
        for read_count in itertools.count():
            if not (references := self._references.get_group(group)).unread_manifests:
                break
            if read_count == _MAX_MANIFEST_READ_COUNT:
                raise UnavailableError(f"cannot read the current manifest of {group}: {read_count=}")
            try:
                await references.read_manifests(self._objects)
            except UnavailableError as error:
                if references is self._references.get_group(group):  # Otherwise the peers may have swept it.
                    raise UnavailableError(f"cannot read a manifest of {group}: {error}") from error
        return references

    async def _drop_surplus(self, surplus: list[ObjectReference]) -> None:
        by_placement: dict[str, list[ObjectReference]] = defaultdict(list)
        for reference in surplus:
            by_placement[get_placement_group(reference.key)].append(reference)
        deadline = time.monotonic() + _PASS_SECONDS
        unreachable_names: set[str] = set()
        for references in random.sample(list(by_placement.values()), len(by_placement)):
            owners = self._get_owners(references[0].key)
            if time.monotonic() > deadline or unreachable_names.intersection(owners):
                continue
            references = references[:_MAX_CONFIRMED_COUNT]
            self._directory.dropping_keys = {reference.key for reference in references}
            try:
                for name in owners:
                    try:
                        references = await self._select_confirmed(self.probes.peers[name], references)
                    except ExpungeError:
                        unreachable_names.add(name)
                        references = []
                if references:
                    with contextlib.suppress(UnavailableError):
                        await self._directory.delete(get_group(references[0].key), [item.key for item in references])
            finally:
                self._directory.dropping_keys = set()

    async def _select_confirmed(self, peer: NodeConfig, references: list[ObjectReference]) -> list[ObjectReference]:
        if not references:
            return []
        if peer.name in self.probes.find_failing_names(_CONFIRM_TIMEOUT_SECONDS / 3):
            raise UnavailableError(f"{peer.name} does not answer heartbeats")
        keys = await self._confirm_copies(peer, references)
        return [reference for reference in references if reference.key in keys]
