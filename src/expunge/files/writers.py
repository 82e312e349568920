"""Streams tables of text records to a file in any format that the readers accept."""

from collections.abc import Iterable
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from expunge.config import EnsembleConfig
from expunge.data.records.schema import get_record_schema
from expunge.files.record_mapping import FileFormat


def write_records(tables: Iterable[pa.Table], path: Path, file_format: FileFormat, compression: str | None) -> None:
    """`compression` wraps the whole file, so it suits only the text formats."""
    with pa.output_stream(path, compression=compression) as output:
        if file_format == "parquet":
            schema = get_record_schema(EnsembleConfig())
            with pq.ParquetWriter(output, schema, use_dictionary=["label"], write_statistics=False) as writer:
                for table in tables:
                    writer.write_table(table)
            return
        for index, table in enumerate(map(_format_dates, tables)):
            if file_format == "jsonl":
                output.write(msgspec.json.Encoder().encode_lines(table.to_pylist()))
            else:
                options = pyarrow.csv.WriteOptions(
                    include_header=index == 0, delimiter="," if file_format == "csv" else "\t"
                )
                pyarrow.csv.write_csv(table, output, options)


def _format_dates(table: pa.Table) -> pa.Table:
    """Spell `created_at` as RFC 3339. A cast without a time zone is many times faster than `strftime`."""
    texts = table["created_at"].cast(pa.timestamp("us")).cast(pa.string())
    texts = pc.binary_join_element_wise(pc.replace_substring(texts, " ", "T"), "Z", "")
    return table.set_column(table.schema.get_field_index("created_at"), "created_at", texts)
