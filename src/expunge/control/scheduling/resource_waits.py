"""The shards whose job needs a GPU or threads, and waits for a slot that has them while other slots are free.

They are outside the fair queue, which assumes that any free slot can run any job. If the cluster has no such slot at
all, the job does not wait: its trainer fails it, and the rules for failed training keep the purges going (P8).
"""

import itertools
import math

from expunge.catalog import SlotResources
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.scheduling.job_classes import JobClass
from expunge.control.state.entities import Shard


class ResourceWaits:
    def __init__(self, trainers: TrainerPool) -> None:
        self._trainers = trainers
        # Ordered sets, in the order in which the queue has selected the shards.
        self._shards: dict[tuple[JobClass, SlotResources], dict[Shard, None]] = {}

    def hold_shard(self, shard: Shard, job_class: JobClass, required: SlotResources) -> bool:
        """Return whether `shard`, which the queue has selected, must wait here."""
        if self._count_startable_jobs(job_class, required):
            self._shards.get((job_class, required), {}).pop(shard, None)
            return False
        self._shards.setdefault((job_class, required), {})[shard] = None
        return True

    def release_shards(self) -> list[Shard]:
        """Remove and return, of each class, as many shards as may now start. The queue then decides among them."""
        released: list[Shard] = []
        for (job_class, required), shards in list(self._shards.items()):
            count = int(min(self._count_startable_jobs(job_class, required), len(shards)))
            for shard in list(itertools.islice(shards, count)):
                del shards[shard]
                released.append(shard)
            if not shards:
                del self._shards[job_class, required]
        return released

    def count_shards(self, job_class: JobClass) -> int:
        return sum(len(shards) for (item, _), shards in self._shards.items() if item is job_class)

    def _count_startable_jobs(self, job_class: JobClass, required: SlotResources) -> float:
        if not self._trainers.is_restricted(job_class.kind, required):
            return math.inf
        return self._trainers.count_suitable_slots(job_class.kind, required, must_be_free=True)
