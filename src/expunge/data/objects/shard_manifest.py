"""The manifest, which lists the objects of one shard apart from its model. It is itself an object.

The shard's records, in training order, are split into partitions by key range (`record_order.py`). Partitions are
independent of slices: one may hold many small slices, or a part of a large one.
"""

from expunge.formats import ByteRange, Message, ObjectReference

# Undated slices start at -2**31, and no date is even 2**20 days before 1970.
_MIN_DATED_SLICE = -(2**20)


def is_dated_slice(slice_index: int) -> bool:
    return slice_index >= _MIN_DATED_SLICE


class Segment(Message, frozen=True):
    reference: ObjectReference
    # The part of the object that lists its users.
    user_filter: ByteRange
    # Format 1 stores this only for a delta segment, so readers take the exact count from the segment.
    row_count: int
    # The slices that have rows in the segment, and the first row of each.
    slice_indexes: list[int]
    first_rows: list[int]
    # See `checksums.py`. Empty before format 3.
    checksum: bytes = b""


class Partition(Message, frozen=True):
    """The records from the key (first slice of `base`, `start_hash_word`) up to that of the next partition.

    The first partition also covers all lower keys.
    """

    base: Segment
    # A small second segment, so that a few new records do not rewrite the first. They share no record.
    delta: Segment | None = None
    # Whether a segment holds a record that was erased through the manifest's `erasure_sequence`.
    has_erased_records: bool = False
    # Zero unless the previous partition can hold records of the same slice. Else that of the first record of `base`.
    start_hash_word: int = 0

    def list_segments(self) -> list[Segment]:
        return [self.base, self.delta] if self.delta else [self.base]


class SliceEntry(Message, frozen=True):
    """The one or more records of a slice that remain at the manifest's `erasure_sequence`."""

    index: int
    # BLAKE3 of their hashes, in training order.
    digest: bytes
    record_count: int


class PackRange(Message, frozen=True):
    """`size` bytes at `offset` within `block`, whose digest is a checksum from format 3 on."""

    block: ByteRange
    offset: int
    size: int


class CheckpointEntry(Message, frozen=True):
    chain_key: bytes
    reference: ObjectReference
    # A full checkpoint loads by itself; any other is a delta from the preceding checkpoint.
    is_full: bool
    # None if the checkpoint is the whole object.
    pack_range: PackRange | None = None

    @property
    def size(self) -> int:
        return (self.pack_range or self.reference).size

    @property
    def is_durable(self) -> bool:
        return not self.reference.node


class ShardManifest(Message, frozen=True):
    format_version: int
    shard_index: int
    erasure_sequence: int
    slices: list[SliceEntry]
    checkpoints: list[CheckpointEntry]
    partitions: list[Partition]
    # No segment holds a record that is dated before this day.
    cutoff_day: int = 0
    # See `revisions.py`. The largest run comes first.
    marker_runs: tuple[ObjectReference, ...] = ()
    # The first word (uint64) of the hash of each user whose segments may still hold a superseded record.
    revised_users: bytes = b""

    def list_segments(self) -> list[ObjectReference]:
        return [segment.reference for partition in self.partitions for segment in partition.list_segments()]

    def list_irreplaceable_objects(self) -> list[ObjectReference]:
        return [*self.list_segments(), *self.marker_runs]

    def list_references(self) -> list[ObjectReference]:
        return self.list_irreplaceable_objects() + list(
            {entry.reference.key: entry.reference for entry in self.checkpoints}.values()
        )
