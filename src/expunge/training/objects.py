"""Object access for code that runs in a worker thread."""

from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from typing import Protocol, TypeAlias, TypeVar

from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.formats import ByteRange, ObjectReference

Data: TypeAlias = bytes | memoryview
Result = TypeVar("Result")
READ_AHEAD_COUNT = 8


class PackWriter(Protocol):
    """Writes one recomputable object in parts. The object is read only by ranges, so it need not have a digest."""

    def append(self, data: Data) -> None:
        """Add `data`, which the caller may overwrite afterwards. `finish` reports any failure."""

    def finish(self) -> Future[ObjectReference]: ...


class ObjectAccess(Protocol):
    """Each method starts an operation of the object store, so that transfers overlap with computation.

    A read is verified against its digest. A failed operation raises ExpungeError from `Future.result`.
    """

    def start_get(self, reference: ObjectReference) -> Future[Data]:
        """Read a whole object."""

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[list[Data]]:
        """Read a range of each object concurrently."""

    def start_put(self, key: str, data: Data, *, is_durable: bool = True) -> Future[ObjectReference]:
        """Write an object."""

    def start_put_group(
        self, objects: list[tuple[ObjectReference, Data]], patches: Mapping[str, ObjectPatch] | None = None
    ) -> Future[None]:
        """Write durable objects of one shard. No disk gets a manifest before its segments.

        A store that has the base of one of `patches`, which are by key, need not get that object.
        """
        for stage in split_write_stages(objects):
            for write in [self.start_put(reference.key, data) for reference, data in stage]:
                write.result()
        return create_completed_future(None)

    def start_put_model(self, reference: ObjectReference, data: Data) -> Future[None]:
        """Write a model that is quickly recomputed. It survives the loss of one machine, but perhaps not of power."""
        return self.start_put_group([(reference, data)])

    def open_pack(self, key: str, is_droppable: bool = False) -> PackWriter:
        """With `is_droppable`, the write fails if memory is short, instead of waiting for the disk."""
        return BufferedPackWriter(self, key)


class BufferedPackWriter:
    def __init__(self, objects: ObjectAccess, key: str) -> None:
        self._objects = objects
        self._key = key
        self._buffer = bytearray()

    def append(self, data: Data) -> None:
        self._buffer += data

    def finish(self) -> Future[ObjectReference]:
        return self._objects.start_put(self._key, memoryview(self._buffer), is_durable=False)


def split_write_stages(objects: Sequence[tuple[ObjectReference, Data]]) -> list[Sequence[tuple[ObjectReference, Data]]]:
    """Split a group, whose manifest comes last, into consecutive stages of concurrent writes."""
    kinds = [get_object_kind(reference.key) for reference, _ in objects]
    has_dependency = kinds[-1] is ObjectKind.MANIFEST and any(kind.holds_records for kind in kinds)
    return [objects[:-1], objects[-1:]] if has_dependency else [objects]


def create_completed_future(result: Result) -> Future[Result]:
    future: Future[Result] = Future()
    future.set_result(result)
    return future


def read_ahead(reads: Iterable[Future[Result]]) -> Iterator[Future[Result]]:
    """Yield the lazily started `reads` in order, with a bounded number in progress."""
    started_reads: deque[Future[Result]] = deque()
    for read in reads:
        started_reads.append(read)
        if len(started_reads) > READ_AHEAD_COUNT:
            yield started_reads.popleft()
    while started_reads:
        yield started_reads.popleft()


def read_objects(objects: ObjectAccess, references: Iterable[ObjectReference]) -> Iterator[Data]:
    """Yield the objects in order. A local one is read just before its use, so it is still in the CPU cache."""
    return (read.result() for read in read_ahead(map(objects.start_get, references)))


def read_ranges(objects: ObjectAccess, ranges: list[tuple[ObjectReference, ByteRange]]) -> list[Data]:
    return objects.start_get_ranges(ranges).result() if ranges else []
