"""What an object holds, by its key alone. A restore from the disks has no references that could tell."""

import enum

from expunge.formats import BATCH_GROUP, is_model_key, parse_object_key

# The group of the objects of `storage/objects/partial_copies.py`.
PARTIAL_COPY_GROUP = "partial-batches"
# The name of a batch that a copy job wrote starts with this.
COPIED_BATCH_PREFIX = "copy-"


class ObjectKind(enum.Enum):
    BATCH = enum.auto()
    PARTIAL_COPY = enum.auto()
    SEGMENT = enum.auto()
    MARKERS = enum.auto()
    MANIFEST = enum.auto()
    CHECKPOINT = enum.auto()
    MODEL = enum.auto()

    @property
    def holds_records(self) -> bool:
        """Objects of the other kinds can be recomputed."""
        return self in (ObjectKind.BATCH, ObjectKind.SEGMENT, ObjectKind.MARKERS)

    @property
    def is_training_output(self) -> bool:
        """A train job recomputes a lost object of these kinds to the same bits, without an operator."""
        return self in (ObjectKind.MODEL, ObjectKind.CHECKPOINT)


def is_copied_batch_key(key: str) -> bool:
    return key.startswith(f"{BATCH_GROUP}/") and f"-{COPIED_BATCH_PREFIX}" in key


def get_object_kind(key: str) -> ObjectKind:
    """An unknown name counts as a segment, so that a restore keeps such an object if it cannot decode it."""
    group, _ = parse_object_key(key)
    if group == BATCH_GROUP:
        return ObjectKind.BATCH
    if group == PARTIAL_COPY_GROUP:
        return ObjectKind.PARTIAL_COPY
    if is_model_key(key):
        return ObjectKind.MODEL
    if "-markers" in key:
        return ObjectKind.MARKERS
    if "-checkpoint" in key:
        return ObjectKind.CHECKPOINT
    return ObjectKind.MANIFEST if "-manifest" in key else ObjectKind.SEGMENT
