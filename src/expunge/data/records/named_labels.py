"""A record's `labels`, which are stored by name, so that a record means the same in every ensemble and cluster.

The stored value is a JSON object of the known labels, sorted and without spaces, as in `{"scam":0,"spam":1}`, or null
if none is known. A column has few distinct values, so each is parsed once. See journal/decisions/named-labels.md.
"""

import functools
import json
import re
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.config import LABEL_NAME_PATTERN, MAX_LABEL_COUNT, EnsembleConfig
from expunge.data.kernels.columns import get_contiguous_array, is_string_column
from expunge.errors import InvalidInputError

UNKNOWN_LABEL = -1
LABELS_REASON = "must be an object that maps each name to 0, 1 or null"
# Four ensembles may declare different names.
MAX_RECORD_LABEL_COUNT = 4 * MAX_LABEL_COUNT
_MAX_LABELS_BYTES = 128 * MAX_RECORD_LABEL_COUNT
_CACHE_SIZE = 16384


def encode_labels(items: Iterable[tuple[str, object]]) -> str | None:
    """Return the stored value of the pairs of a name and a label, or raise InvalidInputError with the reason."""
    labels: dict[str, object] = {}
    for name, value in items:
        if not (isinstance(name, str) and re.match(LABEL_NAME_PATTERN, name)):
            raise InvalidInputError("has a name that is not 1 to 63 letters, digits, underscores and hyphens")
        if name in labels:
            raise InvalidInputError(f"has the name {name} more than once")
        if value not in (0, 1, None):
            raise InvalidInputError(f"{LABELS_REASON}, but {name} has another value")
        labels[name] = value
    if len(labels) > MAX_RECORD_LABEL_COUNT:
        raise InvalidInputError(f"has more than {MAX_RECORD_LABEL_COUNT} names")
    members = [f'"{name}":{int(value == 1)}' for name, value in sorted(labels.items()) if value is not None]
    return f"{{{','.join(members)}}}" if members else None


def parse_labels(text: str) -> Sequence[tuple[str, object]]:
    """Return the members of the JSON object `text`, repeated names included."""
    try:
        members = json.loads(text, object_pairs_hook=tuple) if len(text) <= _MAX_LABELS_BYTES else None
    except (ValueError, RecursionError):
        members = None
    if not isinstance(members, tuple):
        raise InvalidInputError(LABELS_REASON)
    return members


def format_label_maps(maps: pa.Array) -> pa.Array:
    """Return each Arrow map as a JSON object, repeated names included. No entry becomes a Python object."""
    offsets = np.asarray(maps.offsets, np.int64)
    keys, items = (column[offsets[0] : offsets[-1]] for column in (maps.keys, maps.items))
    if not (is_string_column(keys) and (pa.types.is_primitive(items.type) or items.type == pa.null())):
        raise InvalidInputError(f"field labels: {LABELS_REASON}, but the column type is {maps.type}")
    keys, quote = keys.cast(pa.large_string()), _create_text('"')
    # A name with a quote could pass for several. An empty one is refused like any invalid name.
    keys = pc.if_else(pc.match_substring_regex(keys, r'["\\]'), _create_text(""), keys)
    values = items.cast(pa.large_string()).fill_null("null")
    members = pc.binary_join_element_wise(quote, keys, _create_text('":'), values, _create_text(""))
    lists = pa.LargeListArray.from_arrays(offsets - offsets[0], members, mask=maps.is_null())
    texts = pc.binary_join(lists, _create_text(","))
    return pc.binary_join_element_wise(_create_text("{"), texts, _create_text("}"), _create_text(""))


def _create_text(text: str) -> pa.Scalar:
    return pa.scalar(text, pa.large_string())


def join_label_columns(columns: Mapping[str, pa.Array]) -> pa.Array:
    """Return a dictionary array of JSON objects, given one or more columns of int8 by name. Nulls are kept."""
    matrix = np.column_stack([np.asarray(column.fill_null(UNKNOWN_LABEL)) for column in columns.values()])
    rows = pa.Array.from_buffers(pa.binary(len(columns)), len(matrix), [None, pa.py_buffer(matrix)]).dictionary_encode()
    texts = [
        json.dumps({name: None if value == 0xFF else value for name, value in zip(columns, row, strict=True)})
        for row in rows.dictionary.to_pylist()
    ]
    return pa.DictionaryArray.from_arrays(rows.indices, pa.array(texts, pa.large_string()))


def get_single_labels(table: pa.Table) -> np.ndarray:
    """Return the column `label` as int8, with UNKNOWN_LABEL for null."""
    column = get_contiguous_array(table["label"])
    return np.asarray(column.fill_null(UNKNOWN_LABEL) if column.null_count else column)


def get_label_matrix(table: pa.Table, ensemble: EnsembleConfig) -> np.ndarray:
    """Return int8[row_count, len(ensemble.label_names)]: what the validated `table` states for each of those names."""
    names = ensemble.label_names
    if "labels" in table.column_names:
        column = get_contiguous_array(table["labels"]).dictionary_encode()
        rows = [*(_select_labels(text, names) for text in column.dictionary.to_pylist()), _select_labels(None, names)]
        indexes = np.asarray(column.indices.fill_null(len(rows) - 1) if column.null_count else column.indices)
        matrix = np.frombuffer(b"".join(rows), np.int8).reshape(len(rows), len(names)).take(indexes, axis=0)
    else:
        matrix = np.full((table.num_rows, len(names)), UNKNOWN_LABEL, np.int8)
    if ensemble.default_label_name is not None:
        labels = matrix[:, names.index(ensemble.default_label_name)]
        np.copyto(labels, get_single_labels(table), where=labels == UNKNOWN_LABEL)
    return matrix


@functools.lru_cache(_CACHE_SIZE)
def _select_labels(text: str | None, names: tuple[str, ...]) -> bytes:
    labels = json.loads(text or "{}")
    return bytes(labels.get(name, UNKNOWN_LABEL) & 0xFF for name in names)
