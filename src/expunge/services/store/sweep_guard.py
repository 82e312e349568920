"""A store deletes records only on positive evidence that they are superseded or erased.

That a view does not reference an object is such evidence only if the view's state knew the object, and its successor
exists. The guard therefore keeps an object with records in two cases, in both of which purges wait:
- The state has never read it (`UnreadData`). Unread manifests stay too, as evidence of erasures that the ledger lacks.
- It predates this process, and some referenced manifest has not been readable since. The disks may then be older than
  the metadata. Later manifests prove nothing more, and a busy node nearly always has one that it has yet to read.
"""

import math
import time
from collections.abc import Iterable

from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.services.store.references import References

# After a start of all nodes, every store reads every manifest. Without this limit they saturate each other, and delay
# the predictors' first sum (journal/bugs/serving-cold-start-takes-a-minute.md). The node's own manifests do not count.
VERIFIED_GROUPS_PER_SECOND = 100


def _holds_records(key: str) -> bool:
    """A restore merges the partial copies of a lost batch."""
    kind = get_object_kind(key)
    return kind.holds_records or kind is ObjectKind.PARTIAL_COPY


class SweepGuard:
    def __init__(self, references: References, disk_id: str | None, initial_keys: Iterable[str]) -> None:
        """`disk_id` is None for a bucket. `initial_keys` are the stored keys at the first sweep."""
        self._references = references
        self._disk_id = disk_id
        self._initial_keys = set(filter(_holds_records, initial_keys))
        # The groups whose manifests this process has read at least once.
        self._verified_groups: set[str] = set()
        # The last result of `select_due_groups`, and its time.
        self._due_groups: list[str] = []
        self._selection_time = time.monotonic() - 1

    def select_due_groups(self) -> list[str]:
        """Return the unverified groups whose manifests this sweep reads. An unreadable one is selected again."""
        last_time, self._selection_time = self._selection_time, time.monotonic()
        max_count = math.ceil(VERIFIED_GROUPS_PER_SECOND * (self._selection_time - last_time))
        self._due_groups = self._list_unverified_groups()[:max_count]
        return self._due_groups

    def has_unread_due_group(self) -> bool:
        return any(self._references.get_group(group).unread_manifests for group in self._due_groups)

    def _list_unverified_groups(self) -> list[str]:
        """Return the groups whose manifests must be read before the records that predate this process are deleted."""
        groups = self._references.groups.items() if self._initial_keys else ()
        return [group for group, item in groups if item.unread_manifests and group not in self._verified_groups]

    def record_read_manifests(self) -> None:
        if self._list_unverified_groups():
            groups = self._references.groups.items()
            self._verified_groups.update(
                group for group, item in groups if item.roots.manifests and not item.unread_manifests
            )
        else:
            self._initial_keys.clear()

    def awaits_manifests(self, key: str) -> bool:
        return key in self._initial_keys

    def is_unread(self, key: str) -> bool:
        view = self._references.view
        # `remove-node` has discarded a draining disk.
        if view.unread_data is None or (view.is_draining and self._disk_id is not None):
            return False
        if not _holds_records(key) and get_object_kind(key) is not ObjectKind.MANIFEST:
            return False
        return view.unread_data.covers_key(key, self._disk_id)
