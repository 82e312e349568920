"""`expunge generate`."""

from pathlib import Path

import msgspec

from expunge.cli.output import create_progress, print_result
from expunge.cli.private_file import create_private_file
from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers.formats import get_compression, get_file_format
from expunge.files.record_mapping import FileFormat
from expunge.files.synthetic import SyntheticData
from expunge.files.writers import write_tables

MAX_HELD_OUT_RECORDS = 10_000_000


def run_generate(
    *,
    output: Path,
    scale: float = 0.001,
    seed: int = 0,
    held_out: int | None = None,
    label_names: str | None = None,
    format: FileFormat | None = None,
    json: bool = False,
) -> None:
    """Write synthetic records. The same scale and seed always give the same records.

    Parameters
    ----------
    output
        A .parquet, .csv, .tsv or .jsonl file. The text formats may end in .gz.
    scale
        1 is 300 million records of 90 million users.
    seed
        Selects the data set.
    held_out
        Write this many evaluation records instead. They match the data set of the same seed, and are not in it.
    label_names
        Write a column for each of these names, separated by commas, in place of label. Each has its own topics.
    format
        The file format, if the extension does not name it.
    json
        Print the result as JSON.
    """
    try:
        names = msgspec.convert(
            {"label_names": label_names.split(",") if label_names else []}, EnsembleConfig
        ).label_names
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"--label-names: {error}") from None
    data = SyntheticData(scale, seed, names)
    file_format, compression = format or get_file_format(output), get_compression(output)
    if file_format == "parquet" and compression:
        raise InvalidInputError(f"{output}: Parquet is compressed internally; remove {output.suffix}")
    if held_out is None:
        tables, table_count = data.iterate_chunks(), data.chunk_count
        record_count, user_count = data.record_count, data.user_count
    elif 1 <= held_out <= MAX_HELD_OUT_RECORDS:
        table = data.generate_held_out(held_out)
        tables, table_count = iter([table]), 1
        record_count, user_count = held_out, len(table["user_id"].unique())
    else:
        raise InvalidInputError(f"--held-out must be from 1 to {MAX_HELD_OUT_RECORDS}: {held_out=}")
    with create_private_file(output) as temporary_path, create_progress() as progress:
        tracked_tables = progress.track(tables, total=table_count, description="Generating")
        write_tables(tracked_tables, temporary_path, file_format, compression)
    print_result(
        {"output": output, "record_count": record_count, "user_count": user_count},
        f"Wrote {record_count:,} records of {user_count:,} users to {output}.",
        json,
    )
