"""The shards that wait for a slot in one job class, indexed by the nodes that hold their data.

A job is cheapest on its shard's *home* node, which has the checkpoints and the segments, and next on another owner of
the segments. A node without work at home takes a job from the home with the longest queue, so a slow or dead node does
not set the pace. Selecting a job takes time in proportion to the free nodes, whatever the length of the queue.

After MAX_YIELD_SECONDS in the queue, the order of the jobs counts for more than their locality. That exceeds the length
of a wave, whose last jobs would otherwise read their shards from other nodes.
"""

import bisect
from collections.abc import Callable, Mapping
from itertools import chain
from typing import NamedTuple

from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduler import MAX_YIELD_SECONDS, MIN_INGEST_INTERVAL_SECONDS, JobPriority, is_bound_by_reads
from expunge.control.state.entities import Shard


def create_arrival_priority(shard: Shard, now: float) -> JobPriority:
    """Only shards of one period are equally urgent, so a stream of jobs at their home cannot starve any other (P7)."""
    period_index = int(now // (2 * MIN_INGEST_INTERVAL_SECONDS))
    return JobPriority(period_index, False, now, shard.record.index)


class _Entry(NamedTuple):
    shard: Shard
    priority: JobPriority
    # Empty if no owner is known to have the checkpoints.
    home_name: str
    owner_names: tuple[str, ...]
    queue_time: float


class WaitingShards:
    def __init__(self, trainers: TrainerPool) -> None:
        self._trainers = trainers
        self._entries: dict[int, _Entry] = {}
        # Sorted: all priorities, those of each home, and those of each owner by their home. No value is empty.
        self._priorities: list[JobPriority] = []
        self._home_priorities: dict[str, list[JobPriority]] = {}
        self._owned_priorities: dict[str, dict[str, list[JobPriority]]] = {}
        # Most jobs start at their home, so an entry is added to `_owned_priorities` only when that is searched.
        self._unindexed_entries: dict[int, _Entry] = {}

    def __len__(self) -> int:
        return len(self._priorities)

    def get_first_shard(self) -> Shard:
        return self._entries[self._priorities[0].shard_index].shard

    def get_first_queue_time(self) -> float:
        return self._entries[self._priorities[0].shard_index].queue_time

    def add_shard(self, shard: Shard, priority: JobPriority, now: float) -> None:
        """Queue `shard`, or change its priority."""
        if entry := self._entries.get(shard.record.index):
            if entry.priority == priority:
                return
            now = entry.queue_time
            self.remove_shard(shard)
        home_name, owner_names = self._trainers.get_preferred_node(shard), self._trainers.list_segment_nodes(shard)
        entry = _Entry(shard, priority, home_name, owner_names, now)
        self._entries[shard.record.index] = self._unindexed_entries[shard.record.index] = entry
        bisect.insort(self._priorities, priority)
        bisect.insort(self._home_priorities.setdefault(home_name, []), priority)

    def _index_owners(self) -> None:
        for _, priority, home_name, owner_names, _ in self._unindexed_entries.values():
            for name in owner_names:
                bisect.insort(self._owned_priorities.setdefault(name, {}).setdefault(home_name, []), priority)
        self._unindexed_entries.clear()

    def remove_shard(self, shard: Shard) -> None:
        if (entry := self._entries.pop(shard.record.index, None)) is None:
            return
        _delete_priority(self._priorities, entry.priority)
        _remove_priority(self._home_priorities, entry.home_name, entry.priority)
        for name in () if self._unindexed_entries.pop(shard.record.index, None) else entry.owner_names:
            _remove_priority(self._owned_priorities[name], entry.home_name, entry.priority)
            if not self._owned_priorities[name]:
                del self._owned_priorities[name]

    def take_shard(self, node_loads: Mapping[str, int], now: float) -> Shard | None:
        """Remove and return the shard to start next, or None if all should wait for a slot beside their data.

        The keys of `node_loads` are the nodes with a free slot. Those with a lower value get their own shards first.
        """
        first = self._entries[self._priorities[0].shard_index]
        if 0 in map(node_loads.get, (first.home_name,) if first.home_name else first.owner_names):
            priority: JobPriority | None = first.priority
        elif (
            now < first.queue_time + MAX_YIELD_SECONDS
            and is_bound_by_reads(first.shard)
            and self._trainers.can_read_locally(first.shard)
        ):
            priority = self._select_local_job(first, node_loads, lambda _: True)
        else:
            priority = self._select_local_job(first, node_loads, first.priority.is_equally_urgent) or first.priority
        if priority is None:
            return None
        shard = self._entries[priority.shard_index].shard
        self.remove_shard(shard)
        return shard

    def _select_local_job(
        self, first: _Entry, node_loads: Mapping[str, int], is_eligible: Callable[[JobPriority], bool]
    ) -> JobPriority | None:
        """A wave calls this for most jobs, with hundreds of free nodes, so no bytecode runs for each node."""
        if names := node_loads.keys() & self._home_priorities.keys():
            queues = list(map(self._home_priorities.__getitem__, names))
            _, priorities = min(zip(map(node_loads.__getitem__, names), queues, strict=True))
            if is_eligible(priorities[0]) or is_eligible((priorities := min(queues))[0]):
                return priorities[0]
        self._index_owners()
        free_owner_names = filter(self._owned_priorities.__contains__, node_loads)
        for name in chain(filter(node_loads.__contains__, first.owner_names), free_owner_names):
            if candidates := [
                (-len(self._home_priorities[home_name]), priorities[0])
                for home_name, priorities in self._owned_priorities[name].items()
                if is_eligible(priorities[0])
            ]:
                return min(candidates)[1]
        return None


def _remove_priority(queues: dict[str, list[JobPriority]], name: str, priority: JobPriority) -> None:
    priorities = queues[name]
    _delete_priority(priorities, priority)
    if not priorities:
        del queues[name]


def _delete_priority(priorities: list[JobPriority], priority: JobPriority) -> None:
    del priorities[0 if priorities[0] is priority else bisect.bisect_left(priorities, priority)]
