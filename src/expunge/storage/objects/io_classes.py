"""The classes by which a store's I/O scheduler orders bulk work."""

import enum


class IoClass(enum.IntEnum):
    """In descending order of their share of the disk."""

    # Batches, and the segments, manifests and reads of jobs on the served ensembles.
    INGEST = enum.auto()
    # A store confirms a write of this class from memory.
    MODEL = enum.auto()
    REPAIR = enum.auto()
    # Rewritten segments, and deletions.
    PURGE = enum.auto()
    # Checkpoints, the build of an ensemble, and the scrub.
    BACKGROUND = enum.auto()
