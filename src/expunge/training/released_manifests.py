"""Manifest format 1, in which each slice and each checkpoint has objects of its own.

It is read for ever, and written while the cluster's protocol version is 1.
"""

import msgspec

from expunge.data.shard_manifest import CheckpointEntry, Partition, Segment, ShardManifest, SliceEntry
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


def decode_released_manifest(data: Data) -> ShardManifest:
    stored = _DECODER.decode(data)
    return ShardManifest(
        stored.format_version,
        stored.shard_index,
        stored.erasure_sequence,
        [SliceEntry(item.index, item.digest, item.record_count) for item in stored.slices if item.record_count],
        stored.checkpoints,
        [item.create_partition() for item in stored.slices],
    )


def encode_released_manifest(manifest: ShardManifest) -> bytes:
    entries, slices = {entry.index: entry for entry in manifest.slices}, []
    for partition in manifest.partitions:
        base, delta = partition.base, partition.delta
        (index,) = base.slice_indexes
        entry = entries.get(index, SliceEntry(index, b"", 0))
        slices.append(
            _Slice(
                index,
                base.reference,
                entry.digest,
                entry.record_count,
                partition.has_erased_records,
                base.user_filter,
                _DeltaSegment(delta.reference, delta.user_filter, delta.row_count) if delta else None,
            )
        )
    header = manifest.format_version, manifest.shard_index, manifest.erasure_sequence
    return msgspec.msgpack.encode(_Manifest(*header, slices, manifest.checkpoints))
