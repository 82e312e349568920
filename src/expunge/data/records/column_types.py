"""Converts the Arrow types in which databases export ids and text to the plain types of a record."""

from uuid import UUID

import numpy as np
import pyarrow as pa

from expunge.data.kernels.columns import get_hashes

_MAX_DECIMAL_DIGITS = 76
BINARY_TYPES = (pa.binary(), pa.large_binary(), pa.binary_view())
UUID_BYTES_TYPE = pa.binary(16)
# One entry of a string view's second buffer.
_VIEW_TYPE = pa.binary(16)


class UuidLayoutError(ValueError):
    """A column of 16-byte ids holds neither text nor UUIDs in their standard byte order."""


class UuidOrderCheck:
    """Decides the byte order of plain 16-byte ids from all parts of their column. Threads may share it."""

    def __init__(self) -> None:
        self._has_values = False
        self._other_orders = {"dotnet", "mysql"}

    def add_values(self, column: pa.Array) -> None:
        """`column` has the type UUID_BYTES_TYPE and no nulls."""
        values = get_hashes(column).view(np.uint8)
        # .NET and SQL Server put the version in byte 7. Version 7 then has its time, of 2004 to 2039, from byte 3 down.
        if not ((values[:, 7] >> 4 == 4) | ((values[:, 7] >> 4 == 7) & (values[:, 3] == 1))).all():
            self._other_orders.discard("dotnet")
        # MySQL's swap flag puts version 1 and its time, of 1970 to 2039, in bytes 0 and 1.
        if not ((values[:, 0] == 0x11) & (values[:, 1] >= 0xB2)).all():
            self._other_orders.discard("mysql")
        self._has_values = True

    def check_order(self) -> None:
        """Raise UuidLayoutError if all added values are also UUIDs in another byte order."""
        if self._has_values and self._other_orders:
            raise UuidLayoutError(
                "holds values of 16 bytes that are UUIDs both in the standard byte order and in that of .NET or MySQL;"
                " export the ids as text, or declare the standard order with the UUID type of Parquet or Arrow"
            )


def decode_column(column: pa.Array, uuid_check: UuidOrderCheck | None = None) -> pa.Array:
    """Return a dictionary's values, and a decimal, UUID, JSON or binary column as strings. Any other is unchanged.

    Raise pa.ArrowInvalid for a decimal with a fraction, and for bytes that are not UTF-8. A column of ids has a
    `uuid_check`: its values of 16 bytes that are not text are UUIDs, or raise UuidLayoutError.
    """
    column = decode_dictionary(column)
    # A stream can declare any scale, and Arrow's table of powers of ten ends at the maximum precision.
    if pa.types.is_decimal(column.type) and 0 <= column.type.scale <= column.type.precision:
        return column.cast(pa.decimal256(_MAX_DECIMAL_DIGITS, 0)).cast(pa.large_string())
    if isinstance(column.type, pa.JsonType):
        return column.storage
    if column.type == pa.uuid():
        return _format_uuids(column.storage)
    if column.type not in (*BINARY_TYPES, UUID_BYTES_TYPE):
        return column
    has_uuid_type, column = column.type == UUID_BYTES_TYPE, column.cast(pa.large_binary())
    try:
        # Impala and old versions of Hive write strings without Parquet's UTF8 annotation.
        texts = column.cast(pa.large_string())
    except pa.ArrowInvalid:
        if uuid_check is None:
            raise
        _check_uuid_layout(column.drop_null().cast(UUID_BYTES_TYPE))
    else:
        if uuid_check is None or not _has_uuid_layout(column):
            return texts
        if not has_uuid_type:
            raise UuidLayoutError("holds values of 16 bytes that are both text and UUIDs; export the ids as strings")
    uuid_check.add_values(column.drop_null().cast(UUID_BYTES_TYPE))
    return _format_uuids(column)


def _has_uuid_layout(column: pa.Array) -> bool:
    """The bytes of a few UUIDs are valid UTF-8. No ASCII text has the layout."""
    try:
        _check_uuid_layout(column.drop_null().cast(UUID_BYTES_TYPE))
    except (pa.ArrowInvalid, UuidLayoutError):
        return False
    return bool(column.null_count < len(column))


def decode_dictionary(column: pa.Array) -> pa.Array:
    """Return the values of a dictionary. Any other `column` is unchanged."""
    if not pa.types.is_dictionary(column.type):
        return column
    values = column.dictionary
    if values.type not in (pa.string_view(), pa.binary_view()):
        return column.dictionary_decode()
    # Polars writes this type, for which Arrow has no `take`. A cast would also expand the values that no row uses.
    validity, views, *data_buffers = values.buffers()
    all_views = pa.Array.from_buffers(_VIEW_TYPE, len(values), [validity, views], offset=values.offset)
    return pa.Array.from_buffers(values.type, len(column), [*all_views.take(column.indices).buffers(), *data_buffers])


def _format_uuids(column: pa.Array) -> pa.Array:
    encoded = column.dictionary_encode()
    texts = [str(UUID(bytes=value)) for value in encoded.dictionary.to_pylist()]
    return pa.array(texts, pa.large_string()).take(encoded.indices)


def _check_uuid_layout(column: pa.Array) -> None:
    """Check the variant and version of RFC 9562. A hash or a reordered UUID would get an id that no erasure names."""
    values = get_hashes(column).view(np.uint8)
    nibbles = values >> 4
    if not ((values[:, 8] >> 6 == 0b10) & (nibbles[:, 6] >= 1) & (nibbles[:, 6] <= 8)).all():
        raise UuidLayoutError(
            "holds values of 16 bytes that are not UUIDs in the standard byte order; export the ids as text, in the"
            " spelling that erasures use"
        )
