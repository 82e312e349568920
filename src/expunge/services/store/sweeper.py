"""Deletes garbage: the unreferenced objects of closed attempts, replicas and cached copies alike (P8).

From the moment a view is applied, the directory refuses writes of its garbage. A sweep then waits for such writes that
were already in progress, so after a complete sweep none of the view's garbage is on this disk or can return to it.
"""

import asyncio
import contextlib
import logging

from expunge.data.object_kinds import get_object_kind
from expunge.errors import UnavailableError
from expunge.formats import BATCH_GROUP, is_model_key, parse_object_key
from expunge.services.store.bucket_directory import BucketDirectory
from expunge.services.store.concurrency import run_for_each
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.references import GroupReferences, References
from expunge.storage.objects import ObjectStore

logger = logging.getLogger(__name__)

_WORKER_COUNT = 16
_MANIFEST_TIMEOUT_SECONDS = 3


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
        self.has_unread_data = False
        self._directory = directory
        self._references = references
        self._objects = objects
        # The references and the change count with which each group last had no unreferenced file.
        self._clean_states: dict[str, tuple[GroupReferences, int]] = {}
        # The leader term and the round of the last sweep, and of the last complete one of each group that it missed.
        self._position = (0, 0)
        self._blocked_positions: dict[str, tuple[int, int]] = {}

    async def sweep(self) -> tuple[int, int]:
        """Sweep the current view, which must not change meanwhile.

        Return the leader term and the round of the last view whose garbage is all gone. Groups count separately: on a
        busy node, some manifest is replaced and swept before it can be read in nearly every round.
        """
        await self._directory.wait_for_operations(lambda key: not self._references.is_known_live(key))
        groups = [group for group in self._directory.sizes if self._clean_states.get(group) != self._get_state(group)]
        garbage_keys = {group: keys for group in groups if (keys := self._find_garbage_keys(group))}
        unread_groups = {group for group, keys in garbage_keys.items() if any(map(self._is_unread, keys))}
        self.has_unread_data = bool(unread_groups)
        if unread_groups - self._blocked_positions.keys():
            logger.error(
                "keeping records that a restore could not read, in %s: run `expunge restore --from-disks`",
                sorted(unread_groups)[:10],
            )
        # A node caches the models of all shards, and reads the manifests only of those for which it holds more.
        groups = [group for group, keys in garbage_keys.items() if not all(map(is_model_key, keys))]
        groups.sort(key=lambda group: self._blocked_positions.get(group, self._position))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_MANIFEST_TIMEOUT_SECONDS):
                await run_for_each(self._read_manifests, groups, _WORKER_COUNT)
        blocked_groups = {group for group in groups if self._references.get_group(group).unread_manifests}
        # A manifest that this process has never read may be missing because the disks are older than the metadata.
        # An unreferenced batch then has the only copy of its records, which a restore merges.
        may_be_rolled_back = any(
            self._blocked_positions.get(group, self._position) == (0, 0) for group in blocked_groups
        )
        if may_be_rolled_back and BATCH_GROUP in garbage_keys:
            del garbage_keys[BATCH_GROUP]
            blocked_groups.add(BATCH_GROUP)
        blocked_groups |= unread_groups

        async def delete_garbage(group: str) -> None:
            try:
                keys = [key for key in self._find_garbage_keys(group) if not self._is_unread(key)]
                if self._references.get_group(group).unread_manifests:
                    keys = list(filter(is_model_key, keys))
                if keys:
                    await self._directory.delete(group, keys)
            except UnavailableError as error:
                logger.error("cannot sweep %s: %s", group, error)
                blocked_groups.add(group)

        await run_for_each(delete_garbage, garbage_keys, _WORKER_COUNT)
        if newly_blocked_groups := blocked_groups - self._blocked_positions.keys():
            logger.warning("the sweep is incomplete, and will be retried: %s", sorted(newly_blocked_groups)[:10])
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

    def _is_unread(self, key: str) -> bool:
        """Return whether `key` holds records that the last restore could not read."""
        if (unread := self._references.view.unread_data) is None:
            return False
        if self._references.view.is_draining and self._disk_id is not None:
            return False  # `remove-node` has discarded this disk.
        _, attempt_id = parse_object_key(key)
        is_disk_unread = self._disk_id is not None and self._disk_id not in unread.read_disk_ids
        return (
            attempt_id < unread.epoch_start
            and (is_disk_unread or key in unread.damaged_keys)
            and get_object_kind(key).holds_records
        )

    async def _read_manifests(self, group: str) -> None:
        try:
            await self._references.get_group(group).read_manifests(self._objects)
        except UnavailableError as error:
            logger.debug("cannot read a manifest of %s: %s", group, error)
