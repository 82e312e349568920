"""What is planned for: the data, its layout in shards and slices, and the erasure requests.

User indexes are in sign-up order, and a user's first record is in the slice of the sign-up.
"""

import random
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

from expunge.config import NonNegativeSeconds, PositiveSeconds, Share
from expunge.errors import InvalidInputError

WaveShape = Literal["new", "adjacent", "uniform"]
Placement = Literal["hash", "id_block"]
Rate = Annotated[float, Meta(ge=0, le=1e6)]

WAVE_SHAPES: tuple[WaveShape, ...] = ("new", "adjacent", "uniform")
SECONDS_PER_DAY = 86_400
# A larger wave is simulated as this many requests of several accounts each.
MAX_WAVE_REQUESTS = 50_000
MAX_BLOCK_COUNT = 2_000_000


class Workload(Struct, frozen=True, kw_only=True):
    """The defaults are a messaging service whose model takes three days to train."""

    record_count: Annotated[int, Meta(ge=1, le=10**12)] = 300_000_000
    user_count: Annotated[int, Meta(ge=1, le=10**10)] = 90_000_000
    history_days: Annotated[int, Meta(ge=1, le=36_500)] = 1080
    # The time that one slot takes to train on all records.
    training_seconds: PositiveSeconds = 72 * 3600
    # Every slice takes equally long, whatever it holds, as under `min_slice_seconds`.
    is_paced: bool = False
    erasures_per_day: Rate = 3000
    records_per_second: Rate = 1
    wave_size: Annotated[int, Meta(ge=1, le=2_000_000)] = 50_000
    wave_seconds: NonNegativeSeconds = 60
    deadline_seconds: PositiveSeconds = 900
    min_voting_share: Share = 0.75


class WorkerSupply(Struct, frozen=True, kw_only=True):
    max_slot_count: Annotated[int, Meta(ge=0, le=4096)] = 0
    # From the metric's request for a slot until the slot joins.
    start_seconds: NonNegativeSeconds = 60
    # This share of the workers vanishes `loss_seconds` into a wave, and is not replaced.
    lost_share: Share = 0
    loss_seconds: NonNegativeSeconds = 180


class Layout(Struct, frozen=True, kw_only=True):
    shard_count: Annotated[int, Meta(ge=1, le=4096)] = 1024
    slice_count: Annotated[int, Meta(ge=1, le=4096)] = 36
    placement: Placement = "hash"
    id_block_size: Annotated[int, Meta(ge=1, le=2**40)] = 8192
    slot_count: Annotated[int, Meta(ge=1, le=4096)] = 64
    workers: WorkerSupply = WorkerSupply()
    # With 0, only the scheduler is simulated, without the costs of reading records and of coordinating nodes.
    node_count: Annotated[int, Meta(ge=0, le=1000)] = 0


class ShardCost(NamedTuple):
    """The slices before `first_slice` are empty. An empty shard has only such slices."""

    first_slice: int
    slice_seconds: float


class Request(NamedTuple):
    """One erasure request. `targets` holds the shard index and the first slice of each of its users."""

    time: float
    targets: list[tuple[int, int]]
    is_wave: bool = True


class Population:
    """Places the users of `workload` under `layout`, and draws requests from them."""

    def __init__(self, workload: Workload, layout: Layout, seed: int = 0) -> None:
        self.workload = workload
        self.layout = layout
        self._random = random.Random(seed)
        block_count = -(-workload.user_count // layout.id_block_size) if layout.placement == "id_block" else 0
        if block_count > MAX_BLOCK_COUNT:
            raise InvalidInputError(
                f"at most {MAX_BLOCK_COUNT:,} blocks can be simulated; raise {layout.id_block_size=}"
            )
        self._block_shards = self._random.choices(range(layout.shard_count), k=block_count)
        self.shard_costs = self._compute_shard_costs()

    def get_retrain_seconds(self, shard_index: int) -> float:
        cost = self.shard_costs[shard_index]
        return (self.layout.slice_count - cost.first_slice) * cost.slice_seconds

    def get_longest_retrain_seconds(self) -> float:
        return max(map(self.get_retrain_seconds, range(self.layout.shard_count)))

    def count_nonempty_shards(self) -> int:
        return sum(cost.first_slice < self.layout.slice_count for cost in self.shard_costs)

    def locate_user(self, user_index: int) -> tuple[int, int]:
        """Return the shard index and the first slice of a user. Under `hash`, each call draws the shard anew."""
        first_slice = user_index * self.layout.slice_count // self.workload.user_count
        if self._block_shards:
            return self._block_shards[user_index // self.layout.id_block_size], first_slice
        return self._random.randrange(self.layout.shard_count), first_slice

    def draw_user(self) -> tuple[int, int]:
        return self.locate_user(self._random.randrange(self.workload.user_count))

    def create_wave(self, shape: WaveShape, start_time: float = 0, request_count: int | None = None) -> list[Request]:
        """Return a wave that arrives evenly over `wave_seconds`, by default as one request for each account."""
        user_count = self.workload.user_count
        size = min(self.workload.wave_size, user_count)
        if shape == "uniform":
            targets = [self.draw_user() for _ in range(size)]
        elif shape == "adjacent":
            first_index = self._random.randint(0, min(user_count // (2 * self.layout.slice_count), user_count - size))
            targets = [self.locate_user(first_index + offset) for offset in range(size)]
        else:
            last_slice = self.layout.slice_count - 1
            targets = [(self.locate_user(index)[0], last_slice) for index in range(user_count - size, user_count)]
        count = min(request_count or MAX_WAVE_REQUESTS, size)
        return [
            Request(
                start_time + self.workload.wave_seconds * index / count,
                targets[size * index // count : size * (index + 1) // count],
            )
            for index in range(count)
        ]

    def draw_interval_seconds(self, rate: float) -> float:
        """Return the time to the next event of a Poisson process with `rate` events a second."""
        return self._random.expovariate(rate) if rate else float("inf")

    def _compute_shard_costs(self) -> list[ShardCost]:
        workload, layout = self.workload, self.layout
        mean_slice_seconds = workload.training_seconds / layout.shard_count / layout.slice_count
        if not self._block_shards:
            return [ShardCost(0, mean_slice_seconds)] * layout.shard_count
        block_counts, first_slices = [0] * layout.shard_count, [layout.slice_count] * layout.shard_count
        for block_index, shard_index in enumerate(self._block_shards):
            block_counts[shard_index] += 1
            first_slice = self.locate_user(block_index * layout.id_block_size)[1]
            first_slices[shard_index] = min(first_slices[shard_index], first_slice)
        if workload.is_paced:
            return [ShardCost(first_slice, mean_slice_seconds) for first_slice in first_slices]
        block_seconds = workload.training_seconds / len(self._block_shards)
        return [
            ShardCost(first_slice, block_count * block_seconds / max(1, layout.slice_count - first_slice))
            for block_count, first_slice in zip(block_counts, first_slices, strict=True)
        ]
