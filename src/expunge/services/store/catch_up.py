"""Whether a store that has started has every assigned copy that a reachable peer can supply.

A group is complete once one repair pass has read its manifests and found or pulled all of its copies. It then stays
complete, because later writes reach this store directly, and a busy cluster has a copy in flight at every moment.
"""

from collections.abc import Iterable, Mapping, Set


class CatchUpTracker:
    def __init__(self) -> None:
        # Why the store has not caught up, or None.
        self.wait_reason: str | None = "has not counted its copies"
        # Every group has been complete, so `wait_reason` stays None.
        self.is_finished = False
        self._complete_groups: set[str] = set()
        # For each required key that no reachable peer has, the view count at which that was first seen.
        self._unavailable_view_counts: dict[str, int] = {}

    def select_incomplete_groups(self, groups: Iterable[str]) -> set[str]:
        return set() if self.is_finished else set(groups) - self._complete_groups

    def record_pass(
        self, required_keys: Mapping[str, Set[str]], unavailable_keys: Set[str], view_counts: tuple[int, int]
    ) -> None:
        """`required_keys` has, for each incomplete group, its missing copies and unread manifests.

        No reachable peer has `unavailable_keys`. `view_counts` are those at the start and at the end of the pass.
        """
        if self.is_finished:
            return
        start_count, end_count = view_counts
        self._complete_groups.update(group for group, keys in required_keys.items() if not keys)
        known_counts = self._unavailable_view_counts
        counts = self._unavailable_view_counts = {key: known_counts.get(key, end_count) for key in unavailable_keys}
        keys = set[str]().union(*required_keys.values())
        # The peers may merely have swept a key, unless a view that was requested afterwards still references it.
        awaited_count = sum(counts.get(key, start_count) + 2 > start_count for key in keys)
        self.wait_reason = f"lacks at least {awaited_count:,} of its copies" if awaited_count else None
        self.is_finished = not keys
