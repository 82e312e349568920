"""The fields that only ensembles with `label_names` read: `labels`, `weight`, and `features` beside `text`.

Every ensemble stores them, because any ensemble may be the source of another's records. A table has such a column only
if its source had, so records with one `label` cost nothing. The columns accompany `label`, which they allow to be null.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import get_contiguous_array

LABELS_FIELD = pa.field("labels", pa.large_string())
# Null stands for 1.
WEIGHT_FIELD = pa.field("weight", pa.float32())
EXTRA_FEATURES_FIELD = pa.field("features", pa.large_list(pa.float32()))
MAX_RECORD_WEIGHT = 1e6


def list_extra_fields(has_text: bool) -> list[pa.Field]:
    return [LABELS_FIELD, WEIGHT_FIELD, *([EXTRA_FEATURES_FIELD] if has_text else [])]


def list_extra_columns(table: pa.Table | pa.RecordBatch) -> list[str]:
    """Return the names of the extra fields that `table` has as columns."""
    names = table.schema.names
    return [name for name in ("labels", "weight", *(["features"] if "text" in names else [])) if name in names]


def has_extra_values(table: pa.Table) -> bool:
    """Return whether `table` has a record that the formats of one `label` cannot hold."""
    return bool(table["label"].null_count) or any(
        table[name].null_count < table.num_rows for name in list_extra_columns(table)
    )


def add_extra_columns(table: pa.Table) -> pa.Table:
    """Return `table` with all extra fields as its last columns."""
    present_names = list_extra_columns(table)
    result = table.drop_columns(present_names)
    for field in list_extra_fields("text" in table.schema.names):
        column = table[field.name] if field.name in present_names else pa.nulls(table.num_rows, field.type)
        result = result.append_column(field, column)
    return result


def append_extra_columns(table: pa.Table, source: pa.Table) -> pa.Table:
    """Return `table` with those extra columns of `source` that have a value."""
    for name in list_extra_columns(source):
        if source[name].null_count < source.num_rows:
            table = table.append_column(name, source[name])
    return table


def select_columns(table: pa.Table, names: Sequence[str]) -> pa.Table:
    """Return the columns `names`, and with `label` the extra columns of `table`."""
    extra_names = [name for name in list_extra_columns(table) if name not in names] if "label" in names else []
    return table.select([*names, *extra_names])


def concatenate_tables(tables: Sequence[pa.Table]) -> pa.Table:
    """Concatenate one or more tables, of which only some may have each extra column."""
    has_one_schema = all(table.schema.equals(tables[0].schema) for table in tables[1:])
    return pa.concat_tables(tables, promote_options="none" if has_one_schema else "default")


def get_record_weights(table: pa.Table) -> np.ndarray:
    """Return float32[row_count]."""
    if "weight" not in table.column_names:
        return np.ones(table.num_rows, np.float32)
    return np.asarray(get_contiguous_array(table["weight"]).fill_null(1))


def get_extra_features(table: pa.Table, feature_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return float32[row_count, feature_count], and whether each row has a vector of that length. Others are zero."""
    features, has_features = np.zeros((table.num_rows, feature_count), np.float32), np.zeros(table.num_rows, np.bool_)
    if "features" in table.column_names:
        column = get_contiguous_array(table["features"])
        has_features = np.asarray(pc.equal(pc.list_value_length(column), feature_count).fill_null(False))
        features[has_features] = np.asarray(column.filter(has_features).flatten()).reshape(-1, feature_count)
    return features, has_features


def get_packed_extra_features(table: pa.Table) -> pa.Array:
    """Return the bytes of each vector of the column `features`."""
    column = get_contiguous_array(table["features"])
    offsets, values = pa.py_buffer(4 * np.asarray(column.offsets)), pa.py_buffer(np.asarray(column.values))
    return pa.Array.from_buffers(pa.large_binary(), len(column), [None, offsets, values])


def reads_single_label(ensemble: EnsembleConfig) -> bool:
    return not ensemble.label_names or ensemble.default_label_name is not None


def merge_record_fields(template: EnsembleConfig, ensembles: Iterable[EnsembleConfig]) -> EnsembleConfig:
    """Return `template` as an ensemble that reads each field that one of `ensembles` reads, and so accepts it."""
    ensembles = list(ensembles)
    names = tuple(dict.fromkeys(name for ensemble in ensembles for name in ensemble.label_names))
    return replace(
        template,
        label_names=names,
        default_label_name=names[0] if names and any(map(reads_single_label, ensembles)) else None,
        extra_feature_count=max(ensemble.extra_feature_count for ensemble in ensembles),
    )
