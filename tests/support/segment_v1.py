"""The writer of segment format 1, as release 0.7.0 had it."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from expunge.data.kernels.columns import get_hashes, get_packed_values
from expunge.data.objects.segments import _deduplicate_hashes, describe_user_filter


def write_parquet(table, max_page_bytes):
    string_fields = [field.name for field in table.schema if field.type == pa.large_string()]
    schema = pa.schema([field.with_nullable(field.name in ("record_id", "created_at")) for field in table.schema])
    sink, metadata = pa.BufferOutputStream(), []
    pq.write_table(
        pa.Table.from_arrays(table.columns, schema=schema),
        sink,
        row_group_size=table.num_rows,
        max_rows_per_page=table.num_rows,
        write_batch_size=table.num_rows,
        data_page_size=max_page_bytes,
        compression={name: "zstd" if name.endswith("_id") else "none" for name in table.column_names},
        use_dictionary=["label", "batch_number"],
        column_encoding=dict.fromkeys(string_fields, "DELTA_LENGTH_BYTE_ARRAY") | {"created_at": "DELTA_BINARY_PACKED"},
        write_statistics=False,
        metadata_collector=metadata,
    )
    return sink.getvalue().to_pybytes(), metadata[0].row_group(0)


def find_footer(data):
    return len(data) - 8 - int.from_bytes(data[-8:-4], "little")


def encode_segment_v1(table, max_page_bytes=2**30):
    def add_block(name, values, minimum=0, width=0):
        data.extend(bytes(-len(data) % 16))
        blocks[name] = [len(data), values.nbytes, minimum, width]
        data.extend(values.tobytes())

    def add_integers(name, values):
        minimum = int(values.min())
        width = (int(values.max()) - minimum).bit_length()
        bits = (values[:, None] - minimum) >> np.arange(width) & 1
        add_block(name, np.packbits(bits, bitorder="little"), minimum, width)

    has_revisions = any(table["revision"].to_pylist())
    columns = table.drop_columns(["user_hash", "record_hash", *([] if has_revisions else ["revision"])])
    file, row_group = write_parquet(columns, max_page_bytes)
    data, blocks = bytearray(file[: find_footer(file)]), {}
    input_name = "text" if "text" in table.column_names else "features"
    inputs, offsets = get_packed_values(table[input_name])
    inputs, chunk = inputs[offsets[0] : offsets[-1]], row_group.column(columns.column_names.index(input_name))
    if file[: (end := chunk.data_page_offset + chunk.total_compressed_size)].endswith(inputs.tobytes()):
        blocks[input_name] = [end - len(inputs), len(inputs), 0, 0]
        add_integers(f"{input_name}/lengths", np.diff(offsets))
    add_integers("label", np.asarray(table["label"], np.int64))
    add_block("record_hash", get_hashes(table["record_hash"]))
    user_hashes, indexes = _deduplicate_hashes(get_hashes(table["user_hash"]))
    add_integers("user_hash", indexes)
    add_block("user_hash/0", user_hashes[:, 0])
    add_block("user_hash/1", user_hashes[:, 1])
    header = msgspec.msgpack.encode([1, table.num_rows, blocks, has_revisions])
    data += header + len(header).to_bytes(4, "little") + file[find_footer(file) :]
    return memoryview(data), describe_user_filter(memoryview(data), *blocks["user_hash/0"][:2])
