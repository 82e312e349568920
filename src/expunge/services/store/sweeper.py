"""Deletes garbage: the unreferenced objects of closed attempts, replicas and cached copies alike (P8).

From the moment a view is applied, the directory refuses writes of its garbage. A sweep then waits for such writes that
were already in progress, so after a complete sweep none of the view's garbage is on this disk or can return to it.
"""

import asyncio
import contextlib
import itertools
import logging

from expunge.errors import UnavailableError
from expunge.formats import is_model_key
from expunge.services.store.bucket_directory import BucketDirectory
from expunge.services.store.concurrency import run_for_each
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.references import GroupReferences, References
from expunge.services.store.sweep_guard import SweepGuard
from expunge.storage.objects.interface import ObjectStore

logger = logging.getLogger(__name__)

_WORKER_COUNT = 16
_MANIFEST_TIMEOUT_SECONDS = 3
# A store that starts awaits manifests for a few sweeps, which is no health problem.
_MIN_REPORTED_SWEEP_COUNT = 10


class Sweeper:
    def __init__(
        self,
        directory: ObjectDirectory | BucketDirectory,
        references: References,
        objects: ObjectStore,
        disk_id: str | None = None,
    ) -> None:
        """`disk_id` is None for a bucket, without which no restore succeeds."""
        self._disk_id = disk_id
        self._guard: SweepGuard | None = None
        self.has_unread_data = False
        # The consecutive sweeps in which the guard has kept a key, and a manifest that it awaits was unreadable.
        self._waiting_sweep_count = 0
        self._directory = directory
        self._references = references
        self._objects = objects
        # The references and the change count with which each group last had no unreferenced file.
        self._clean_states: dict[str, tuple[GroupReferences, int]] = {}
        # The leader term and the round of the last sweep, and of the last complete one of each group that it missed.
        self._position = (0, 0)
        self._blocked_positions: dict[str, tuple[int, int]] = {}

    @property
    def awaits_manifests(self) -> bool:
        return self._waiting_sweep_count >= _MIN_REPORTED_SWEEP_COUNT

    async def sweep(self) -> tuple[int, int]:
        """Sweep the current view, which must not change meanwhile.

        Return the leader term and the round of the last view whose garbage is all gone. Groups count separately: on a
        busy node, some manifest is replaced and swept before it can be read in nearly every round.
        """
        await self._directory.wait_for_operations(lambda key: not self._references.is_known_live(key))
        groups = [group for group in self._directory.sizes if self._clean_states.get(group) != self._get_state(group)]
        garbage_keys = {group: keys for group in groups if (keys := self._find_garbage_keys(group))}
        # A node caches the models of all shards, and reads the manifests only of those for which it holds more.
        groups = [group for group, keys in garbage_keys.items() if not all(map(is_model_key, keys))]
        groups.sort(key=lambda group: self._blocked_positions.get(group, self._position))
        if self._guard is None:
            # No store serves before its first sweep, so that one must not wait for the manifests of other nodes.
            self._guard = SweepGuard(self._references, self._disk_id, itertools.chain(*self._directory.sizes.values()))
            required_groups = groups
        else:
            # The groups that wait for these get new manifests meanwhile, and could use up the time of every sweep.
            required_groups = list(dict.fromkeys(self._guard.select_due_groups() + groups))
        read_errors = await self._read_manifests(required_groups)
        # By group, why its sweep is incomplete.
        blocked_groups = {
            group: f"cannot read a manifest: {read_errors.get(group, 'the read has timed out')}"
            for group in groups
            if self._references.get_group(group).unread_manifests
        }
        guard, unread_keys, waiting_keys = self._guard, set[str](), set[str]()
        guard.record_read_manifests()

        async def delete_garbage(group: str) -> None:
            try:
                keys = self._find_garbage_keys(group)
                unread_keys.update(filter(guard.is_unread, keys))
                waiting_keys.update(filter(guard.awaits_manifests, keys))
                if kept_keys := unread_keys.intersection(keys) | waiting_keys.intersection(keys):
                    key = min(kept_keys)
                    reason = "has unread records" if key in unread_keys else "awaits a read of every shard's manifest"
                    blocked_groups[group] = f"{key} {reason}"
                    keys = [key for key in keys if key not in kept_keys]
                if self._references.get_group(group).unread_manifests:
                    keys = list(filter(is_model_key, keys))
                if keys:
                    await self._directory.delete(group, keys)
            except UnavailableError as error:
                logger.error("cannot sweep %s: %s", group, error)
                blocked_groups[group] = str(error)

        await run_for_each(delete_garbage, garbage_keys, _WORKER_COUNT)
        if unread_keys and not self.has_unread_data:
            logger.error("keeping unread records, such as %s: run `expunge restore --from-disks`", min(unread_keys))
        self.has_unread_data = bool(unread_keys)
        is_waiting = bool(waiting_keys) and guard.has_unread_due_group()
        self._waiting_sweep_count = self._waiting_sweep_count + 1 if is_waiting else 0
        if new_groups := blocked_groups.keys() - self._blocked_positions.keys():
            message = "the sweep is incomplete in %d groups, and will be retried; %s: %s"
            logger.warning(message, len(blocked_groups), min(new_groups), blocked_groups[min(new_groups)])
        self._blocked_positions = {
            group: self._blocked_positions.get(group, self._position) for group in blocked_groups
        }
        self._position = (self._references.view.leader_term, self._references.view.round)
        return min(self._blocked_positions.values(), default=self._position)

    def _get_state(self, group: str) -> tuple[GroupReferences, int]:
        return self._references.get_group(group), self._directory.change_counts[group]

    def _find_garbage_keys(self, group: str) -> list[str]:
        """Return the keys that are garbage unless an unread manifest lists them."""
        unreferenced_keys = self._directory.sizes[group].keys() - self._references.get_group(group).by_key.keys()
        if not unreferenced_keys:
            self._clean_states[group] = self._get_state(group)
        return [key for key in unreferenced_keys if not self._references.is_known_live(key)]

    async def _read_manifests(self, groups: list[str]) -> dict[str, str]:
        """Return the errors by group."""
        errors: dict[str, str] = {}

        async def read_group(group: str) -> None:
            try:
                await self._references.get_group(group).read_manifests(self._objects)
            except UnavailableError as error:
                errors[group] = str(error)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_MANIFEST_TIMEOUT_SECONDS):
                await run_for_each(read_group, groups, _WORKER_COUNT)
        return errors
