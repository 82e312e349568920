"""Estimates the disk bandwidth, link bandwidth and memory that the stores and trainers need, over all nodes."""

from expunge.cli.plan_report import ResourcePlan
from expunge.cli.training_cost import ModelBytes
from expunge.control.replicas import REPLICA_COUNT
from expunge.control.scheduler import (
    MAX_INGEST_JOBS_PER_SECOND,
    SUMMED_INGEST_INTERVAL_SECONDS,
    get_ingest_interval_seconds,
)
from expunge.planning.recommendation import estimate_disk_bytes
from expunge.planning.workload import Layout, Workload
from expunge.services.store.options import BUFFER_MEMORY_SHARE, CACHE_MEMORY_SHARE
from expunge.services.store.write_behind import RESIDENT_BYTES_PER_CHECKPOINT_BYTE
from expunge.training.jobs import compute_durable_slice_seconds

# The private memory of a trainer after a wave at full size (docs/reference/serving-performance.md).
TRAINER_PROCESS_BYTES = 800 * 1024**2
# What a purge writes to each copy for an erased record: its page, the gaps between pages, and the file system's journal
# (journal/decisions/purge-in-place.md).
PURGED_RECORD_BYTES = 14_000
# The page log writes each page again (journal/bugs/plan-omits-page-log.md).
PAGE_LOG_FACTOR = 1.6


def plan_resources(workload: Workload, layout: Layout, record_bytes: int, model_bytes: ModelBytes) -> ResourcePlan:
    """The bandwidths are those of a wave that hits every shard, beside live ingest."""
    shard_count, peer_count = layout.shard_count, REPLICA_COUNT - 1
    segment_bytes = estimate_disk_bytes(workload, layout, record_bytes, model_bytes=0)
    checkpoint_bytes, weight_bytes = shard_count * model_bytes.checkpoints, shard_count * model_bytes.weights
    slice_seconds = workload.training_seconds / (shard_count * layout.slice_count)
    # A slow model's checkpoints are replicated at once. Those of a fast one wait in one store's buffers.
    is_slow = slice_seconds >= compute_durable_slice_seconds(model_bytes.state)
    replicated_bytes = weight_bytes + (checkpoint_bytes if is_slow else 0)
    buffered_bytes = 0 if is_slow else checkpoint_bytes
    erased_count = workload.record_count * min(1, workload.wave_size / workload.user_count)
    purged_bytes = PAGE_LOG_FACTOR * min(segment_bytes, PURGED_RECORD_BYTES * erased_count)
    written_bytes = REPLICA_COUNT * (purged_bytes + replicated_bytes) + buffered_bytes
    retrain_seconds = workload.training_seconds / min(layout.slot_count, shard_count)
    ingest_interval_seconds = min(get_ingest_interval_seconds(shard_count), SUMMED_INGEST_INTERVAL_SECONDS)
    job_rate = min(workload.records_per_second, shard_count / ingest_interval_seconds, MAX_INGEST_JOBS_PER_SECOND)
    buffer_bytes = RESIDENT_BYTES_PER_CHECKPOINT_BYTE * buffered_bytes
    # The segments should stay in the page cache, because each wave and its purge read them all.
    cache_bytes = REPLICA_COUNT * segment_bytes
    used_bytes = buffer_bytes + cache_bytes + layout.slot_count * TRAINER_PROCESS_BYTES
    return ResourcePlan(
        disk_bytes=round(REPLICA_COUNT * (segment_bytes + replicated_bytes) + buffered_bytes),
        wave_written_bytes=round(written_bytes),
        disk_bytes_per_second=round(written_bytes / max(workload.deadline_seconds, retrain_seconds)),
        link_bytes_per_second=round(
            peer_count * (replicated_bytes / max(1, retrain_seconds) + job_rate * model_bytes.weights)
        ),
        memory_bytes=round(max(buffer_bytes / BUFFER_MEMORY_SHARE, cache_bytes / CACHE_MEMORY_SHARE, used_bytes)),
    )
