"""P7: the leader deletes an ensemble by itself only after every record of the promoted one has been read.

Only a read finds damage, so the absence of a reported loss proves nothing. A *read check* is a copy job without
targets: it reads and verifies what the new build will need, and writes nothing. A new leader repeats every check.
"""

from collections.abc import Set

from expunge.control.shards import ShardTransitions
from expunge.control.state.entities import HeaderRecord, Shard
from expunge.control.state.shard_table import ShardTable

# From this version on, every trainer accepts a copy job without targets.
_READ_CHECK_CLUSTER_VERSION = 2


class ReadCheckTracker:
    def __init__(self, header: HeaderRecord, shards: ShardTable, transitions: ShardTransitions) -> None:
        self._header = header
        self._shards = shards
        self._transitions = transitions
        # By the id of an ensemble that is to be deleted, the lowest attempt id whose reads count.
        self._first_attempt_ids: dict[int, int] = {}
        self._unread_shards: set[Shard] = set()

    def reconcile_checks(self, ensemble_ids: Set[int]) -> set[int]:
        """Return the `ensemble_ids` since whose first consecutive call every promoted shard has been read."""
        if self._shards.catalog.cluster_version < _READ_CHECK_CLUSTER_VERSION:
            return set()
        next_attempt_id = self._header.reserved_attempt_id + 1
        self._first_attempt_ids = {key: self._first_attempt_ids.get(key, next_attempt_id) for key in ensemble_ids}
        unread_shards = {key: self._list_unread_shards(value) for key, value in self._first_attempt_ids.items()}
        previous_shards, self._unread_shards = self._unread_shards, set().union(*unread_shards.values())
        for shard in sorted(previous_shards | self._unread_shards, key=lambda shard: shard.record.index):
            self._transitions.set_read_check_due(shard, shard in self._unread_shards)
        return {key for key, shards in unread_shards.items() if not shards}

    def _list_unread_shards(self, first_attempt_id: int) -> list[Shard]:
        return [
            shard
            for shard in self._shards.promoted
            if (shard.record.manifest or shard.first_batch) and shard.copied_attempt_id < first_attempt_id
        ]
