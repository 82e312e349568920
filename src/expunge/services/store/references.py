"""The objects that the latest SweepView keeps alive, directly or through manifests."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec

from expunge.control.status.health import CONTACT_TIMEOUT_SECONDS
from expunge.errors import AttemptClosedError, InvalidInputError, ObjectUnavailableError
from expunge.formats import BATCH_GROUP, ObjectReference, parse_object_key
from expunge.protocol import ShardReferences, SweepView
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.partial_copies import get_partial_copy_key
from expunge.training.manifests import decode_manifest


def get_group(key: str) -> str:
    return key.partition("/")[0]


@dataclass
class GroupRoots:
    """The references of one group that a view states directly."""

    manifests: list[ObjectReference] = field(default_factory=list)
    models: list[ObjectReference] = field(default_factory=list)
    batches: list[ObjectReference] = field(default_factory=list)


class GroupReferences:
    """The references of one group. The instance is replaced when its roots change, and only then."""

    def __init__(self, roots: GroupRoots) -> None:
        self.roots = roots
        # Complete only once `unread_manifests` is empty.
        self.by_key = {reference.key: reference for reference in (*roots.manifests, *roots.models, *roots.batches)}
        self.unread_manifests = set(roots.manifests)

    async def read_manifests(self, objects: ObjectStore) -> None:
        """Complete `by_key`, or raise ObjectUnavailableError."""
        for reference in list(self.unread_manifests):
            self.add_manifest(reference, await objects.get(reference))

    def add_manifest(self, reference: ObjectReference, data: bytes | memoryview) -> None:
        """`data` is the verified content of `reference`. Raises ObjectUnavailableError."""
        try:
            manifest = decode_manifest(data, reference.key, ObjectUnavailableError)
        except msgspec.DecodeError as error:
            raise ObjectUnavailableError(f"{reference.key} is not a manifest: {error}") from error
        self.by_key.update((listed.key, listed) for listed in manifest.list_references())
        self.unread_manifests.discard(reference)


class References:
    """Before the first view, nothing is referenced and every attempt counts as open."""

    def __init__(self) -> None:
        self.view = SweepView(0, 0, -1, [], [], [], [])
        self.view_count = 0
        # How many views have followed a time without any, in which writers may have skipped this store.
        self.reconnection_count = 0
        self._view_time = -math.inf
        self.groups: dict[str, GroupReferences] = {}
        # The shards of `view` by their `id()`, and those ids by the groups that the shards reference.
        self._shards: dict[int, ShardReferences] = {}
        self._shard_ids: dict[str, set[int]] = defaultdict(set)
        self._open_attempt_ids: frozenset[int] = frozenset()
        self._partial_copy_keys: set[str] = set()
        self._no_references = GroupReferences(GroupRoots())

    def apply_view(self, view: SweepView) -> bool:
        """Replace the view, unless `view` is older than the current one. Return whether it was applied."""
        if (view.leader_term, view.round) < (self.view.leader_term, self.view.round):
            return False
        self._update_groups(view)
        self.view = view
        self.view_count += 1
        self.reconnection_count += (now := time.monotonic()) > self._view_time + CONTACT_TIMEOUT_SECONDS
        self._view_time = now
        self._open_attempt_ids = frozenset(view.open_attempt_ids)
        self._partial_copy_keys = {get_partial_copy_key(batch.key) for batch in view.batches}
        return True

    def _update_groups(self, view: SweepView) -> None:
        """Views arrive several times a second and differ in few shards, so only the groups of those are rebuilt.

        A view from a delta shares its other shards with the last one, and ids compare much faster than values.
        """
        old_shards, self._shards = self._shards, dict(zip(map(id, view.shards), view.shards, strict=True))
        changed_groups = set()
        for shard_id in old_shards.keys() ^ self._shards.keys():
            for group in _list_groups(old_shards.get(shard_id) or self._shards[shard_id]):
                self._shard_ids[group] ^= {shard_id}
                changed_groups.add(group)
        self._set_roots(BATCH_GROUP, GroupRoots(batches=list(view.batches)))
        for group in changed_groups:
            self._set_roots(group, _collect_roots(map(self._shards.__getitem__, self._shard_ids[group]), group))

    def _set_roots(self, group: str, roots: GroupRoots) -> None:
        if roots == self._no_references.roots:
            self.groups.pop(group, None)
            self._shard_ids.pop(group, None)
        elif roots != self.get_group(group).roots:
            self.groups[group] = GroupReferences(roots)

    def get_group(self, group: str) -> GroupReferences:
        return self.groups.get(group, self._no_references)

    def get_reference(self, key: str) -> ObjectReference | None:
        return self.get_group(get_group(key)).by_key.get(key)

    def is_attempt_open(self, key: str) -> bool:
        _, attempt_id = parse_object_key(key)
        return attempt_id > self.view.last_attempt_id or attempt_id in self._open_attempt_ids

    def is_known_live(self, key: str) -> bool:
        """Return whether `key` is certainly not garbage. False is conclusive once the group's manifests are read."""
        return self.get_reference(key) is not None or key in self._partial_copy_keys or self.is_attempt_open(key)

    def check_key_is_live(self, key: str) -> None:
        if not self.is_known_live(key):
            raise AttemptClosedError(f"{key} is unreferenced, and its attempt is closed")

    def check_write(self, reference: ObjectReference) -> None:
        """Raise unless the key of `reference` is live, and is unreferenced or referenced with the same digest."""
        self.check_key_is_live(reference.key)
        if (known := self.get_reference(reference.key)) is not None and known.digest != reference.digest:
            raise InvalidInputError(f"{reference.key} is already referenced with another digest")


def _list_groups(shard: ShardReferences) -> set[str]:
    return {get_group(reference.key) for reference in (shard.manifest, shard.model) if reference is not None}


def _collect_roots(shards: Iterable[ShardReferences], group: str) -> GroupRoots:
    """Return the roots of `group`, in an order that does not depend on that of `shards`."""

    def select_references(references: Iterable[ObjectReference | None]) -> list[ObjectReference]:
        return sorted((item for item in references if item and get_group(item.key) == group), key=lambda item: item.key)

    shards = list(shards)
    return GroupRoots(
        select_references(shard.manifest for shard in shards), select_references(shard.model for shard in shards)
    )
