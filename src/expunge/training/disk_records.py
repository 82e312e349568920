"""Reads objects whose references were lost with the metadata.

Without a reference there is no digest, so each object is verified by its own contents: a batch by the digests in its
index, and a segment by the hash of each record. Each function tries the copies in turn, and returns None if all fail.
"""

import logging
from collections.abc import Callable, Iterator
from typing import Protocol, TypeVar

import msgspec
import numpy as np
import pyarrow as pa

from expunge.catalog import Catalog, get_layouts, get_local_index
from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import get_hashes
from expunge.data.objects.batches import verify_batch
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.data.objects.revisions import decode_unverified_markers
from expunge.data.objects.segments import decode_segment
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.data.records.placement import compute_record_hashes, compute_shard_indexes
from expunge.data.records.schema import get_record_schema, select_record_columns
from expunge.errors import InvariantError
from expunge.formats import BatchObject, get_shard_group
from expunge.training.manifests import decode_shard_manifest
from expunge.training.objects import Data
from expunge.training.shard_copy import ObjectSource

logger = logging.getLogger(__name__)

Contents = TypeVar("Contents")
# What Parquet, NumPy and msgspec raise for damaged bytes.
_DECODING_ERRORS = (InvariantError, msgspec.DecodeError, pa.ArrowException, OSError, ValueError, LookupError)


class StoredObjects(ObjectSource, Protocol):
    """Every object that the stores hold, referenced or not. The methods block."""

    def list_keys(self, group: str) -> list[str]: ...

    def iterate_copies(self, key: str) -> Iterator[Data]:
        """Yield the unverified bytes of each copy."""


def read_stored_manifests(objects: StoredObjects, shard_index: int) -> dict[str, ShardManifest]:
    """Return the shard's readable manifests by key. Any of them may be outdated, or may never have been committed."""
    manifests = {
        key: _decode_first_valid_copy(objects, key, lambda data, key: decode_shard_manifest(data, key, shard_index))
        for key in objects.list_keys(get_shard_group(shard_index))
        if get_object_kind(key) is ObjectKind.MANIFEST
    }
    return {key: manifest for key, manifest in manifests.items() if manifest is not None}


def read_stored_batch(objects: StoredObjects, key: str, catalog: Catalog) -> BatchObject | None:
    layouts = get_layouts(catalog.ensembles)
    return _decode_first_valid_copy(objects, key, lambda data, key: verify_batch(data, key, layouts, catalog.last_id))


def read_stored_markers(objects: StoredObjects, key: str) -> np.ndarray | None:
    return _decode_first_valid_copy(objects, key, decode_unverified_markers)


def read_stored_segment(
    objects: StoredObjects, key: str, shard_index: int, ensemble: EnsembleConfig
) -> pa.Table | None:
    """Return the records of a segment as a validated table, erased ones included."""
    schema = get_record_schema(ensemble)

    def decode_records(data: Data, key: str) -> pa.Table:
        table = decode_segment(data, [*schema.names, "revision", "record_hash"])
        table.validate(full=True)
        records = select_record_columns(table, ensemble).combine_chunks()
        if not np.array_equal(compute_record_hashes(records, ensemble), get_hashes(table["record_hash"])):
            raise InvariantError(f"a record of {key} does not match its hash")
        if (compute_shard_indexes(records["user_id"], ensemble) != get_local_index(shard_index)).any():
            raise InvariantError(f"a record of {key} belongs to another shard than {shard_index=}")
        return records

    return _decode_first_valid_copy(objects, key, decode_records)


def _decode_first_valid_copy(
    objects: StoredObjects, key: str, decode: Callable[[Data, str], Contents]
) -> Contents | None:
    for data in objects.iterate_copies(key):
        try:
            return decode(data, key)
        except _DECODING_ERRORS as error:
            # A library's message could quote a record.
            logger.warning("a copy of %s is damaged: %s", key, type(error).__name__)
    return None
