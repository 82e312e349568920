"""Manifest format 1, in which each slice and each checkpoint has objects of its own."""

import msgspec

from expunge.data.objects.shard_manifest import CheckpointEntry, Partition, Segment, ShardManifest, SliceEntry
from expunge.format_versions import MANIFEST_FORMAT
from expunge.formats import ByteRange, Message, ObjectReference
from expunge.training.objects import Data


class _DeltaSegment(Message, frozen=True):
    segment: ObjectReference
    user_filter: ByteRange
    row_count: int


class _Slice(Message, frozen=True):
    index: int
    segment: ObjectReference
    digest: bytes
    record_count: int
    has_erased_records: bool
    user_filter: ByteRange
    delta: _DeltaSegment | None = None

    def create_partition(self) -> Partition:
        base = Segment(self.segment, self.user_filter, self.record_count, [self.index], [0])
        item = self.delta
        delta = Segment(item.segment, item.user_filter, item.row_count, [self.index], [0]) if item else None
        return Partition(base, delta, self.has_erased_records)


class _Manifest(Message, frozen=True):
    format_version: int
    shard_index: int
    erasure_sequence: int
    slices: list[_Slice]
    checkpoints: list[CheckpointEntry]


_DECODER = msgspec.msgpack.Decoder(_Manifest)


def decode_manifest_v1(data: Data) -> ShardManifest:
    """Return the equivalent manifest of the current format, with one partition for each slice."""
    stored = _DECODER.decode(data)
    return ShardManifest(
        MANIFEST_FORMAT.version,
        stored.shard_index,
        stored.erasure_sequence,
        [SliceEntry(item.index, item.digest, item.record_count) for item in stored.slices if item.record_count],
        stored.checkpoints,
        [item.create_partition() for item in stored.slices],
    )
