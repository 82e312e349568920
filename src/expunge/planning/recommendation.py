"""Rules of thumb for a layout, and the size of its objects. The simulation then checks the layout."""

import math

from msgspec.structs import replace

from expunge.config import EnsembleConfig
from expunge.control.scheduler import get_fence_age_seconds, get_max_retrain_seconds
from expunge.planning.workload import SECONDS_PER_DAY, Layout, Placement, Population, Workload

MIN_SHARD_COUNT = 16
MAX_SHARD_COUNT = 4096
# With a fast model, shards stay near this size, at which the ensemble is about as accurate as one unsharded model.
RECORDS_PER_SHARD = 300_000
MAX_FAST_SHARD_COUNT = 1024
# Each slot should finish this many retrains before a wave's deadline, and they should return this share of the shards.
ROUNDS_BEFORE_DEADLINE = 3
MIN_WAVE_VOTING_SHARE = 0.15
SLICE_COUNT = 36
# With fewer blocks of ids, one shard holds most of the recent records, and dropping it costs recall.
MIN_SHARD_BLOCK_COUNT = 5
MAX_ORDINARY_SLOT_SHARE = 0.5

# A record's hashes, ids, date and label in a segment, and the fixed part of a segment and of a checkpoint.
RECORD_OVERHEAD_BYTES = 64
SLICE_OVERHEAD_BYTES = 4096


def round_up_to_power_of_two(value: float) -> int:
    return 1 << max(0, math.ceil(math.log2(max(value, 1))))


def get_retrain_window_seconds(workload: Workload) -> float:
    """Return the time from the end of a wave's arrival to the first fence that its deadline forces."""
    fence_age_seconds = get_fence_age_seconds(workload.deadline_seconds)
    return max(fence_age_seconds - workload.wave_seconds, fence_age_seconds / 2)


def recommend_shard_count(workload: Workload) -> int:
    count_for_deadline = workload.training_seconds * ROUNDS_BEFORE_DEADLINE / get_retrain_window_seconds(workload)
    count_for_size = min(workload.record_count / RECORDS_PER_SHARD, MAX_FAST_SHARD_COUNT)
    return min(round_up_to_power_of_two(max(count_for_deadline, count_for_size, MIN_SHARD_COUNT)), MAX_SHARD_COUNT)


def recommend_slice_days(workload: Workload) -> int:
    return math.ceil(workload.history_days / SLICE_COUNT)


def compute_ordinary_slot_count(workload: Workload, shard_count: int) -> float:
    """Return the mean number of slots that individual erasures occupy. Each replays half a shard on average."""
    return workload.erasures_per_day / SECONDS_PER_DAY * workload.training_seconds / shard_count / 2


def recommend_slot_count(workload: Workload, shard_count: int) -> int:
    retrain_seconds = workload.training_seconds / shard_count
    round_count = max(1, get_retrain_window_seconds(workload) // retrain_seconds)
    count_for_wave = MIN_WAVE_VOTING_SHARE * min(shard_count, workload.wave_size) / round_count
    count_for_ordinary_day = compute_ordinary_slot_count(workload, shard_count) / MAX_ORDINARY_SLOT_SHARE
    slot_count = round_up_to_power_of_two(max(count_for_wave, count_for_ordinary_day, shard_count / 16, 2))
    return min(slot_count, shard_count)


def recommend_placement(workload: Workload, slot_count: int, has_sequential_ids: bool) -> Placement:
    """`id_block` pays only where a wave of adjacent accounts would otherwise reach its deadline."""
    is_slow = workload.training_seconds / slot_count > get_retrain_window_seconds(workload)
    return "id_block" if has_sequential_ids and is_slow else "hash"


def recommend_id_block_size(user_count: int, shard_count: int) -> int:
    """Return the default size, or a smaller power of two that leaves each shard MIN_SHARD_BLOCK_COUNT blocks."""
    max_size = max(1, user_count // (MIN_SHARD_BLOCK_COUNT * shard_count))
    return min(EnsembleConfig().id_block_size, 1 << (max_size.bit_length() - 1))


def split_large_shards(workload: Workload, layout: Layout, seed: int) -> Layout:
    """Double the shards until the largest retrains within the limit. `id_block` makes their sizes uneven."""
    max_seconds = get_max_retrain_seconds(workload.deadline_seconds)
    while (
        2 * layout.shard_count <= MAX_SHARD_COUNT
        and Population(workload, layout, seed).get_longest_retrain_seconds() > max_seconds
    ):
        shard_count = 2 * layout.shard_count
        block_size = min(layout.id_block_size, recommend_id_block_size(workload.user_count, shard_count))
        layout = replace(layout, shard_count=shard_count, id_block_size=block_size)
    return layout


def estimate_disk_bytes(workload: Workload, layout: Layout, record_bytes: int, model_bytes: float) -> int:
    """Return the size of one copy of a settled cluster. `model_bytes` covers one shard's checkpoints and weights."""
    shard_bytes = model_bytes + layout.slice_count * SLICE_OVERHEAD_BYTES
    return round(workload.record_count * (record_bytes + RECORD_OVERHEAD_BYTES) + layout.shard_count * shard_bytes)
