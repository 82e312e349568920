"""The shards that wait for a slot with their ensemble's device, threads and pinned environment, while others are free.

They are outside the fair queue, which assumes that any free slot can run any job. If the cluster has no such slot at
all, the job does not wait: its trainer fails it, and the rules for failed training keep the purges going (P8).
"""

import heapq
import math
from collections.abc import Callable

from expunge.catalog import get_ensemble_id
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduler import JobPriority
from expunge.control.scheduling.fair_queue import Flow
from expunge.control.scheduling.job_classes import ClusterConditions, JobClass
from expunge.control.scheduling.waiting_shards import create_arrival_priority
from expunge.control.state.entities import Shard
from expunge.control.state.shard_table import ShardTable


class ResourceWaits:
    def __init__(
        self,
        shards: ShardTable,
        trainers: TrainerPool,
        conditions: ClusterConditions,
        get_flow: Callable[[JobClass], Flow],
    ) -> None:
        """It is valid until the catalog changes, and keeps the `held_count` of each flow current."""
        self._shard_table = shards
        self._trainers = trainers
        self._conditions = conditions
        self._get_flow = get_flow
        # By class and ensemble id.
        self._shards: dict[tuple[JobClass, int], dict[Shard, JobPriority]] = {}

    def hold_shard(self, shard: Shard, job_class: JobClass) -> bool:
        """Return whether `shard`, which the queue has selected, must wait here."""
        ensemble_id = get_ensemble_id(shard.record.index)
        if self._count_startable_jobs(job_class, ensemble_id):
            if self._shards.get((job_class, ensemble_id), {}).pop(shard, None):
                self._get_flow(job_class).held_count -= 1
            return False
        shards = self._shards.setdefault((job_class, ensemble_id), {})
        self._get_flow(job_class).held_count += shard not in shards
        if job_class.get_priority is not None:
            shards[shard] = job_class.get_priority(shard, self._conditions)
        elif shard not in shards:
            shards[shard] = create_arrival_priority(shard, self._conditions.now)
        return True

    def release_shards(self) -> list[Shard]:
        """Remove and return, of each class, as many shards as may now start. The queue then decides among them."""
        released: list[Shard] = []
        for (job_class, ensemble_id), shards in list(self._shards.items()):
            count = int(min(self._count_startable_jobs(job_class, ensemble_id), len(shards)))
            for shard in heapq.nsmallest(count, shards, key=shards.__getitem__):
                del shards[shard]
                released.append(shard)
            self._get_flow(job_class).held_count -= count
            if not shards:
                del self._shards[job_class, ensemble_id]
        return released

    def _count_startable_jobs(self, job_class: JobClass, ensemble_id: int) -> float:
        if not self._trainers.is_restricted(job_class.kind, ensemble := self._shard_table.ensembles[ensemble_id]):
            return math.inf
        return self._trainers.count_suitable_slots(job_class.kind, ensemble, must_be_free=True)
