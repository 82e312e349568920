"""The objects that the shards reference, for the sweep view."""

from collections.abc import Iterable

from expunge.catalog import Catalog
from expunge.control.state.entities import Shard
from expunge.control.state.shard_table import ShardTable
from expunge.formats import ModelReference, ObjectReference
from expunge.protocol import ShardReferences


def create_references(index: int, manifest: ObjectReference | None, model: ModelReference | None) -> ShardReferences:
    return ShardReferences(index, manifest, model.reference if model else None)


class ShardReferenceList:
    """A store deletes what a view lacks, so an entry is replaced whenever its record is saved for a commit."""

    def __init__(self, shards: ShardTable, saved_shards: dict[Shard, None]) -> None:
        """`list_references` empties `saved_shards`."""
        self._shards = shards
        self._saved_shards = saved_shards
        self._catalog: Catalog | None = None
        self._references: dict[Shard, ShardReferences] = {}

    def list_references(self) -> list[ShardReferences]:
        shards: Iterable[Shard] = filter(self._references.__contains__, self._saved_shards)
        if self._catalog is not self._shards.catalog:
            self._catalog, self._references, shards = self._shards.catalog, {}, self._shards
        for shard in shards:
            record = shard.record
            self._references[shard] = create_references(record.index, record.manifest, record.model)
        self._saved_shards.clear()
        return list(self._references.values())
