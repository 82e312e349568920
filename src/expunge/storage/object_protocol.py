"""The calls that a store process answers for objects."""

from typing import TypeAlias

from expunge.catalog import Catalog
from expunge.config import TrainingSpecification
from expunge.formats import Message, ObjectReference
from expunge.protocol import Request
from expunge.transport.rpc import BulkRequest

# Objects of one group, with their bytes.
ObjectGroup: TypeAlias = list[tuple[ObjectReference, bytes | memoryview]]


class WriteObject(BulkRequest[None], frozen=True):
    """Store a copy, and fsync it unless `reference.node` is set. Raises AttemptClosedError or DiskFullError."""

    reference: ObjectReference
    data: memoryview


class WriteObjects(BulkRequest[None], frozen=True):
    """Store durable copies of objects of one group, in order. `data` joins them."""

    references: list[ObjectReference]
    data: memoryview


class ObjectPatch(Message, frozen=True):
    """An object as runs of the concatenated objects `base_keys`. The bytes between those runs are `literals`."""

    base_keys: list[str]
    # The offset in the object, the offset in the bases and the size of each run, in ascending order of the first.
    copies: list[tuple[int, int, int]]
    literals: bytes


class WritePatchedObjects(BulkRequest[None], frozen=True):
    """As WriteObjects. Raises NotFoundError, and writes nothing, if this store lacks a valid copy of a base."""

    references: list[ObjectReference]
    patches: list[ObjectPatch]


class UploadObject(BulkRequest[None], frozen=True):
    """Verify `data` and put it into the S3 bucket. Raises AttemptClosedError."""

    reference: ObjectReference
    data: memoryview


class ReserveObjects(Request[None], frozen=True):
    """Create an empty file for each of `keys`, for a process of this node to fill with a recomputable object.

    The keys belong to one group. Raises AttemptClosedError or DiskFullError.
    """

    keys: list[str]


class ObjectRange(BulkRequest[memoryview], frozen=True):
    """Read `size` bytes from `offset`. Raises NotFoundError if the store has no copy in which they match `digest`."""

    key: str
    offset: int
    size: int
    digest: bytes


def get_whole_range(reference: ObjectReference) -> ObjectRange:
    return ObjectRange(reference.key, 0, reference.size, reference.digest)


class CacheObject(Request[None], frozen=True):
    """Return once this store's disk has a valid copy."""

    reference: ObjectReference


class ReportCorruptCopy(Request[None], frozen=True):
    """A process of this node read a file that did not match its digest. The store verifies it and repairs it."""

    key: str


class ConfirmCopies(Request[list[str]], frozen=True):
    """Verify and fsync this store's copies, and return the keys of the valid ones. Without references, a heartbeat."""

    references: list[ObjectReference]


# The calls of a restore. A store answers them only while it is restoring, when it sweeps nothing.


class DiskDescription(Message, frozen=True):
    disk_id: str
    specification: TrainingSpecification
    # The groups that have an object on this disk.
    groups: list[str]
    catalog: Catalog | None = None


class DescribeDisk(Request[DiskDescription], frozen=True):
    pass


class ListObjects(BulkRequest[list[str]], frozen=True):
    """Return the key of each file of `group`."""

    group: str


class ReadUnverifiedObject(BulkRequest[memoryview], frozen=True):
    """Return the file of `key` as it is. Raises NotFoundError if it cannot be read."""

    key: str
