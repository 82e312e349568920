"""The thresholds and intervals of a store."""

from dataclasses import dataclass

# The parts of a node's memory that its store may use for buffers, and may fill with cached files.
BUFFER_MEMORY_SHARE = 1 / 8
CACHE_MEMORY_SHARE = 1 / 2


@dataclass(frozen=True, kw_only=True)
class StoreOptions:
    # Batches and recomputable objects are refused below this much free space (at most a tenth of the disk), so that
    # retraining and purging still work. Other objects are refused below a sixteenth of it, which the ledger keeps.
    # `ObjectDirectory.check_free_space` raises it for a large shard and for the batches that await compaction.
    reserve_bytes: int = 2 * 1024**3
    # If true, batches may use the reserve too.
    is_restoring: bool = False
    # The memory for checkpoints and models that are not yet on the disk. Without it, they are written at once.
    buffer_bytes: int = 0
    # They are written after this long, and a model usually after MODEL_DELAY_SHARE of it. New records replace a shard's
    # last checkpoint sooner, and an object that has been replaced is never written.
    write_delay_seconds: float = 20
    # A write is refused while this much of its class waits for the disk, or half of `buffer_bytes` if that is more.
    # Writers wait for two copies only, so the third would fill the memory of a node whose disk is slow.
    queued_write_bytes: int = 512 * 1024**2
    # An object is pulled only after it has been missing for one interval, since its third copy may be in flight.
    repair_interval_seconds: float = 1
    # After an owner has been unreachable for this long, the next node in rank holds its copies.
    owner_timeout_seconds: float = 60
    # While the objects are smaller than this, the scrub brings them back into the page cache without pauses.
    cache_bytes: int = 0
    scrub_bytes_per_second: float = 8e6
    scrub_pause_seconds: float = 30
    # With s3: purges wait this long for a PUT whose outcome is unknown, in case it is still applied.
    late_upload_seconds: float = 30
