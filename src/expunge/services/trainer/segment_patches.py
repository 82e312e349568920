"""Describes a rewritten segment by its differences from the segments that the job has read.

A purge removes a few records from each segment, and the owners already hold the rest. Sending whole segments made the
network the limit of a wave's purge (journal/decisions/job-data-path.md).
"""

from collections import deque
from typing import NamedTuple

import numpy as np

from expunge.data.objects.binary_diff import find_copies
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.data.objects.segments import SegmentReader
from expunge.formats import ObjectReference
from expunge.storage.objects.protocol import ObjectPatch
from expunge.training.objects import READ_AHEAD_COUNT, Data

# A smaller segment costs less to send than its base costs to read.
MIN_PATCHED_BYTES = 64 * 1024
# Segments are read up to two groups ahead of the job, and written up to one group behind it.
_MAX_BASE_COUNT = 4 * READ_AHEAD_COUNT
_SAMPLE_COUNT = 8


class _Base(NamedTuple):
    key: str
    data: Data
    # The first hash words of a few records.
    sample: np.ndarray


def _is_patchable(reference: ObjectReference) -> bool:
    return reference.size >= MIN_PATCHED_BYTES and get_object_kind(reference.key) is ObjectKind.SEGMENT


class SegmentPatcher:
    def __init__(self) -> None:
        self._bases: deque[_Base] = deque(maxlen=_MAX_BASE_COUNT)

    def add_base(self, reference: ObjectReference, data: Data) -> None:
        """Any thread may call this."""
        if _is_patchable(reference):
            words = SegmentReader(data).get_record_hashes()[:, 0]
            self._bases.append(
                _Base(reference.key, data, words[np.arange(_SAMPLE_COUNT) * len(words) // _SAMPLE_COUNT])
            )

    def create_patch(self, reference: ObjectReference, data: Data) -> ObjectPatch:
        """The patch of an object that shares no records with a base has no `base_keys`."""
        bases = list(self._bases) if _is_patchable(reference) else []
        if bases:
            words = SegmentReader(data).get_record_hashes()[:, 0]
            is_shared = np.isin(np.array([base.sample for base in bases]), words, assume_unique=True).any(axis=1)
            bases = [bases[index] for index in np.flatnonzero(is_shared)]
        if not bases:
            return ObjectPatch([], [], bytes(data))
        old_data = np.frombuffer(
            bases[0].data if len(bases) == 1 else b"".join([base.data for base in bases]), np.uint8
        )
        copies = find_copies(old_data, np.frombuffer(data, np.uint8)).tolist()
        starts, ends = [0, *(offset + size for offset, _, size in copies)], [*(copy[0] for copy in copies), len(data)]
        literals = b"".join(data[start:end] for start, end in zip(starts, ends, strict=True))
        return ObjectPatch([base.key for base in bases], copies, literals)
