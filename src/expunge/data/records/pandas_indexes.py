"""How pandas stores the index of a data frame in an Arrow stream or a Parquet file."""

import pyarrow as pa

# The column of an unnamed index that is not a range, as after a filter. It holds row numbers.
UNNAMED_INDEX_COLUMN = "__index_level_0__"


def list_range_index_names(schema: pa.Schema) -> list[str]:
    """pandas stores an index of evenly spaced integers as a range in its metadata, and not as a column."""
    try:
        indexes = [index for index in schema.pandas_metadata["index_columns"] if isinstance(index, dict)]
    except (TypeError, KeyError, ValueError, RecursionError):
        return []  # pandas did not write `schema`.
    return [str(index["name"]) for index in indexes if index.get("name") is not None]
