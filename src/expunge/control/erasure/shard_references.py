"""The objects that the shards reference, for the sweep view."""

from itertools import compress
from operator import attrgetter, ne

from expunge.control.state.shard_table import ShardTable
from expunge.formats import ModelReference, ObjectReference
from expunge.protocol import ShardReferences

_get_objects = attrgetter("index", "manifest", "model")


def create_references(index: int, manifest: ObjectReference | None, model: ModelReference | None) -> ShardReferences:
    return ShardReferences(index, manifest, model.reference if model else None)


class ShardReferenceList:
    """A store deletes what a view lacks, so each call compares every record. Bytecode runs only for a changed one."""

    def __init__(self, shards: ShardTable) -> None:
        self._shards = shards
        self._objects: list[tuple[int, ObjectReference | None, ModelReference | None]] = []
        self._references: list[ShardReferences] = []

    def list_references(self) -> list[ShardReferences]:
        objects = list(map(_get_objects, map(attrgetter("record"), self._shards)))
        if len(objects) == len(self._objects):
            for position in compress(range(len(objects)), map(ne, objects, self._objects)):
                self._references[position] = create_references(*objects[position])
        else:
            self._references = [create_references(*item) for item in objects]
        self._objects = objects
        return self._references.copy()
