"""Tells a third copy that its writer is still sending from one that is missing.

Two copies confirm a write, so a store can see the reference to an object before the object. A copy counts as in flight
only if its reference is new, and the store has been an owner and in contact with the leader since before that.
"""

from collections.abc import Iterable, Mapping

from expunge.formats import ObjectReference
from expunge.services.store.references import GroupReferences, get_group

MAX_FLIGHT_SECONDS = 30


class CopiesInFlight:
    def __init__(self) -> None:
        self._placement: object = None
        # By group, the references of an earlier pass. Only complete ones show that a key is new.
        self._known_groups: dict[str, GroupReferences] = {}
        self._start_times: dict[str, float] = {}

    def record_pass(
        self, placement: object, groups: Mapping[str, GroupReferences], missing: Iterable[ObjectReference], now: float
    ) -> None:
        """A pass has found `missing` in `groups`. `placement` changes with the owners, and after a lost contact."""
        if placement != self._placement:
            self._placement, self._known_groups, self._start_times = placement, dict(groups), {}
            return
        times = self._start_times
        self._start_times = {
            item.key: times.get(item.key, now) for item in missing if item.key in times or self._is_new(item.key)
        }
        known_groups = self._known_groups
        self._known_groups = {name: group for name, group in known_groups.items() if name in groups}
        self._known_groups.update((name, group) for name, group in groups.items() if not group.unread_manifests)

    def _is_new(self, key: str) -> bool:
        known = self._known_groups.get(get_group(key))
        return known is None or not (known.unread_manifests or key in known.by_key)

    def record_failure(self, key: str) -> None:
        """The store could not repair `key` either."""
        self._start_times.pop(key, None)

    def count_copies(self, keys: Iterable[str], now: float) -> int:
        """Return how many of `keys` are in flight."""
        return sum(key in self._start_times and now < self._start_times[key] + MAX_FLIGHT_SECONDS for key in keys)
