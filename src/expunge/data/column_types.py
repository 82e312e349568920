"""Converts the Arrow types in which databases export ids and text to the plain types of a record."""

from uuid import UUID

import pyarrow as pa

_MAX_DECIMAL_DIGITS = 76
BINARY_TYPES = (pa.binary(), pa.large_binary(), pa.binary_view())


def decode_column(column: pa.Array) -> pa.Array:
    """Return a dictionary's values, and a decimal, UUID or binary column as strings. Any other `column` is unchanged.

    Raise pa.ArrowInvalid for a decimal with a fraction, and for bytes that are not UTF-8.
    """
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    # A stream can declare any scale, and Arrow's table of powers of ten ends at the maximum precision.
    if pa.types.is_decimal(column.type) and 0 <= column.type.scale <= column.type.precision:
        return column.cast(pa.decimal256(_MAX_DECIMAL_DIGITS, 0)).cast(pa.large_string())
    if column.type == pa.uuid():
        encoded = column.storage.dictionary_encode()
        texts = [str(UUID(bytes=value)) for value in encoded.dictionary.to_pylist()]
        return pa.array(texts, pa.large_string()).take(encoded.indices)
    # Impala and old versions of Hive write strings without Parquet's UTF8 annotation.
    return column.cast(pa.large_string()) if column.type in BINARY_TYPES else column
