"""The calls that a store process answers for objects."""

from collections.abc import Mapping
from typing import TypeAlias

import msgspec

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.config import TrainingSpecification
from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.errors import NotFoundError
from expunge.formats import Message, ObjectReference
from expunge.protocol import Request, UnreadData
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.restore_files import RestoreAttempt
from expunge.transport.rpc import BulkRead, BulkRequest

# Objects of one group, with their bytes.
ObjectGroup: TypeAlias = list[tuple[ObjectReference, bytes | memoryview]]


class WriteObjects(BulkRequest[str], frozen=True):
    """Store objects of one group in order, and return the node's name. Raises AttemptClosedError or DiskFullError.

    The copies are durable, except for a write of the class MODEL and for an object whose `reference.node` is set.
    """

    references: list[ObjectReference]
    io_class: IoClass
    # By key. Raises NotFoundError, and writes nothing, if the store lacks a valid base. These objects are stored first.
    patches: dict[str, ObjectPatch]
    # The joined objects that have no patch.
    data: memoryview


def create_write_request(
    objects: ObjectGroup, io_class: IoClass, patches: Mapping[str, ObjectPatch] | None = None
) -> WriteObjects:
    patches = dict(patches or {})
    parts = [data for reference, data in objects if reference.key not in patches]
    data = parts[0] if len(parts) == 1 else b"".join(parts)
    return WriteObjects([reference for reference, _ in objects], io_class, patches, memoryview(data))


class UploadObject(BulkRequest[None], frozen=True):
    """Verify `data` and put it into the S3 bucket. Raises AttemptClosedError."""

    reference: ObjectReference
    data: memoryview


class CopySharedBuffer(Request[bool], frozen=True):
    """Copy a recomputable object from a memory file of a process of this node. Return False if memory is short.

    Raises AttemptClosedError.
    """

    reference: ObjectReference
    pid: int
    descriptor: int
    # The random name of the memory file, since `descriptor` may have been closed and reused.
    name: str


class ModelSweptError(NotFoundError):
    """The store has no copy of a model, and its view shows that every store deletes it. No version will need it."""

    code = "model_swept"


class ObjectRange(BulkRead[memoryview], frozen=True):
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
    """A process of this node found a corrupt file, or cannot read an object in the bucket. The store checks it."""

    key: str


class ConfirmCopies(Request[list[str]], frozen=True):
    """Verify and fsync this store's copies, and return the keys of the valid ones. Without references, a heartbeat."""

    references: list[ObjectReference]
    # Another node, which has taken over the address, raises UnavailableError.
    node_name: str


class GetCatchUpWaitReason(Request[str | None], frozen=True):
    """Return None if the store is a member and has caught up (`services/store/catch_up.py`), and otherwise why not."""


# The calls of a restore. A store answers them only while it is restoring, when it sweeps nothing.


class DiskDescription(Message, frozen=True):
    disk_id: str
    specification: TrainingSpecification
    # The groups that have an object on this disk.
    groups: list[str]
    catalog: Catalog | None = None
    deleted_ensembles: tuple[EnsembleDefinition, ...] = ()
    # None once the store has reached a leader.
    restore_attempt: RestoreAttempt | None = None
    free_bytes: int = 0
    # Identifies the file system among those of its machine.
    device_id: int = 0
    # The part of `free_bytes` that no write may use.
    reserve_bytes: int = 0
    # Of the default ensemble's model. Empty if the disk was empty before the restore, and so never knew it.
    model_version: str = ""
    # In bytes, by key.
    batch_sizes: dict[str, int] = msgspec.field(default_factory=dict)
    # That of the last view by which the store has swept.
    unread_data: UnreadData | None = None


class DescribeDisk(Request[DiskDescription], frozen=True):
    pass


class ListObjects(BulkRequest[list[str]], frozen=True):
    """Return the key of each file of `group`."""

    group: str


class ReadUnverifiedObject(BulkRequest[memoryview], frozen=True):
    """Return the file of `key` as it is. Raises NotFoundError if it cannot be read."""

    key: str


class DeleteObjects(BulkRequest[None], frozen=True):
    group: str
    keys: list[str]


class SaveRestoreAttempt(Request[None], frozen=True):
    attempt: RestoreAttempt
