"""A partial copy holds some byte ranges of a batch on one node: the index, and the shards that the node owns.

It is a cache. It has no fsync, no reference and no repair, and the store deletes it together with its batch (P8). A
reader verifies each range by the digest from the batch's index, and reads the batch itself if that fails. A restore
merges its records if the batch itself is lost.

Layout, in little-endian uint64: the number of ranges, their offsets in the batch, and their sizes. Their bytes follow.
"""

import itertools
import os
from array import array
from collections.abc import Sequence

from expunge.data.objects.object_kinds import PARTIAL_COPY_GROUP
from expunge.formats import BATCH_GROUP, ByteRange
from expunge.storage.objects.files import get_object_path
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.protocol import ObjectRange

_WORD_BYTES = 8
# The index, and one range for each shard.
_MAX_RANGE_COUNT = 1 + 2**16
# This covers the header of a copy with up to 127 ranges.
_FIRST_READ_BYTES = 2048


def get_partial_copy_key(batch_key: str) -> str:
    return PARTIAL_COPY_GROUP + batch_key.removeprefix(BATCH_GROUP)


def encode_partial_copy(batch_data: memoryview, ranges: Sequence[ByteRange]) -> bytes:
    header = array("Q", [len(ranges), *(item.offset for item in ranges), *(item.size for item in ranges)])
    return b"".join([header, *(batch_data[item.offset : item.offset + item.size] for item in ranges)])


def split_partial_copy(data: bytes | memoryview) -> list[memoryview]:
    """Return the unverified bytes of each range. The first is the batch's index."""
    view = memoryview(data)

    def read_word(index: int) -> int:
        return int.from_bytes(view[index * _WORD_BYTES : (index + 1) * _WORD_BYTES], "little")

    range_count = min(read_word(0), _MAX_RANGE_COUNT)
    sizes = (read_word(1 + range_count + index) for index in range(range_count))
    offsets = itertools.accumulate(sizes, initial=(1 + 2 * range_count) * _WORD_BYTES)
    return [view[start:end] for start, end in itertools.pairwise(offsets)]


def read_partial_copy(objects_directory: str, object_range: ObjectRange) -> bytes | None:
    """Return the verified bytes of `object_range`, or None if no partial copy on this node has them."""
    if not object_range.key.startswith(f"{BATCH_GROUP}/"):
        return None
    try:
        descriptor = os.open(get_object_path(objects_directory, get_partial_copy_key(object_range.key)), os.O_RDONLY)
        try:
            header = os.pread(descriptor, _FIRST_READ_BYTES, 0)
            range_count = min(int.from_bytes(header[:_WORD_BYTES], "little"), _MAX_RANGE_COUNT)
            if (header_size := (1 + 2 * range_count) * _WORD_BYTES) > len(header):
                header = os.pread(descriptor, header_size, 0)
            words = array("Q", header[_WORD_BYTES:header_size])
            earlier_sizes = words[range_count : range_count + words.index(object_range.offset, 0, range_count)]
            data = os.pread(descriptor, object_range.size, header_size + sum(earlier_sizes))
        finally:
            os.close(descriptor)
    except (OSError, ValueError, OverflowError):
        # The file is absent, lacks the range, is still being written, or was torn by a power loss.
        return None
    return data if compute_digest(data) == object_range.digest else None
