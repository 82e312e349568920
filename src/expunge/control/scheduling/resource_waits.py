"""The shards that wait for a slot with their ensemble's device, threads and pinned environment, while others are free.

They are outside the fair queue, which assumes that any free slot can run any job. If the cluster has no such slot at
all, the job does not wait: its trainer fails it, and the rules for failed training keep the purges going (P8).
"""

import itertools
import math

from expunge.catalog import get_ensemble_id
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduling.job_classes import JobClass
from expunge.control.state.entities import Shard
from expunge.control.state.shard_table import ShardTable


class ResourceWaits:
    def __init__(self, shards: ShardTable, trainers: TrainerPool) -> None:
        """It is valid until the catalog changes."""
        self._shard_table = shards
        self._trainers = trainers
        # By class and ensemble id, ordered sets in the order in which the queue has selected the shards.
        self._shards: dict[tuple[JobClass, int], dict[Shard, None]] = {}

    def hold_shard(self, shard: Shard, job_class: JobClass) -> bool:
        """Return whether `shard`, which the queue has selected, must wait here."""
        ensemble_id = get_ensemble_id(shard.record.index)
        if self._count_startable_jobs(job_class, ensemble_id):
            self._shards.get((job_class, ensemble_id), {}).pop(shard, None)
            return False
        self._shards.setdefault((job_class, ensemble_id), {})[shard] = None
        return True

    def release_shards(self) -> list[Shard]:
        """Remove and return, of each class, as many shards as may now start. The queue then decides among them."""
        released: list[Shard] = []
        for (job_class, ensemble_id), shards in list(self._shards.items()):
            count = int(min(self._count_startable_jobs(job_class, ensemble_id), len(shards)))
            for shard in list(itertools.islice(shards, count)):
                del shards[shard]
                released.append(shard)
            if not shards:
                del self._shards[job_class, ensemble_id]
        return released

    def count_shards(self, job_class: JobClass) -> int:
        return sum(len(shards) for (item, _), shards in self._shards.items() if item is job_class)

    def _count_startable_jobs(self, job_class: JobClass, ensemble_id: int) -> float:
        if not self._trainers.is_restricted(job_class.kind, ensemble := self._shard_table.ensembles[ensemble_id]):
            return math.inf
        return self._trainers.count_suitable_slots(job_class.kind, ensemble, must_be_free=True)
