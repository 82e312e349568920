"""Streams tables, such as text records, to a file in any format that the readers accept."""

import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from expunge.files.record_mapping import FileFormat

MIN_ROW_GROUP_ROWS = 65_536


def write_tables(tables: Iterable[pa.Table], path: Path, file_format: FileFormat, compression: str | None) -> None:
    """Write one or more tables of one flat schema. `compression` wraps the whole file, so Parquet has none."""
    with pa.output_stream(path, compression=compression) as output:
        if file_format == "parquet":
            groups = _group_tables(tables)
            first_group = next(groups)
            label_names = [name for name in first_group.column_names if name.startswith("label")]
            with pq.ParquetWriter(
                output, first_group.schema, use_dictionary=label_names, write_statistics=False, write_page_checksum=True
            ) as writer:
                for table in itertools.chain([first_group], groups):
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


def _group_tables(tables: Iterable[pa.Table]) -> Iterator[pa.Table]:
    group, row_count = [], 0
    for table in tables:
        group.append(table)
        if (row_count := row_count + len(table)) >= MIN_ROW_GROUP_ROWS:
            yield pa.concat_tables(group)
            group, row_count = [], 0
    if group:
        yield pa.concat_tables(group)


def _format_dates(table: pa.Table) -> pa.Table:
    """Spell `created_at` as RFC 3339. A cast without a time zone is many times faster than `strftime`."""
    if "created_at" not in table.column_names:
        return table
    texts = table["created_at"].cast(pa.timestamp("us")).cast(pa.string())
    texts = pc.binary_join_element_wise(pc.replace_substring(texts, " ", "T"), "Z", "")
    return table.set_column(table.schema.get_field_index("created_at"), "created_at", texts)
