"""`expunge score`."""

import itertools
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from expunge.api import Prediction
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_ensemble_client
from expunge.cli.file_options import FileOptions
from expunge.cli.output import create_progress, print_result, track_rows
from expunge.cli.private_file import create_private_file
from expunge.cli.scoring import list_outputs, predict_tables
from expunge.data.records.schema import ID_FIELDS
from expunge.data.records.spreadsheet_cells import escape_formula
from expunge.errors import InvalidInputError
from expunge.files.readers.formats import get_compression, get_file_format
from expunge.files.readers.inputs import read_inputs
from expunge.files.writers import write_tables


def create_score_table(inputs: pa.Table, prediction: Prediction, is_delimited: bool) -> pa.Table:
    columns = {name: inputs[name] for name in (inputs.column_names[0], *ID_FIELDS)}
    for name in ID_FIELDS if is_delimited else ():
        columns[name] = pa.array(
            [text and escape_formula(text) for text in columns[name].to_pylist()], pa.large_string()
        )
    for name, output in list_outputs(prediction).items():
        prefix = f"{name}." if prediction.outputs else ""
        columns[f"{prefix}score"] = pa.array(output.scores, pa.float64())
        columns[f"{prefix}label"] = pa.array(output.labels, pa.int8())
    return pa.table(columns | {"version": pa.repeat(prediction.version, len(inputs))})


def run_score(
    file: Path,
    /,
    *,
    output: Path,
    file_options: FileOptions | None = None,
    ensemble: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Score each row of a file through the predictors, and write the scores in the same order.

    Parameters
    ----------
    file
        A file with the column text or features, in any format that `expunge import` reads. The columns user_id and
        record_id are optional, and are copied to the output, after the number of the line or the row.
    output
        A .parquet, .csv, .tsv or .jsonl file. It appears only when it is complete. Erasures do not reach it.
    ensemble
        Score with this ensemble instead of the promoted one.
    json
        Print the result as JSON.
    """
    file_format, compression = get_file_format(output), get_compression(output)
    if file_format == "parquet" and compression:
        raise InvalidInputError(f"{output}: Parquet is compressed internally; remove {output.suffix}")
    if output.exists() and file.exists() and output.samefile(file):
        raise InvalidInputError(f"--output {output} is also the input file")
    row_count, flagged_counts, versions = 0, Counter[str](), set[int]()
    with open_ensemble_client(connection, ensemble) as client, create_progress() as progress:
        inputs = read_inputs(file, client.get_specification().ensemble, file_options or FileOptions())

        def iterate_scores() -> Iterator[pa.Table]:
            nonlocal row_count
            for part, prediction in predict_tables(client, inputs):
                yield create_score_table(part, prediction, file_format in ("csv", "tsv"))
                row_count += len(part)
                versions.add(prediction.version)
                flagged_counts.update({name: sum(item.labels) for name, item in list_outputs(prediction).items()})

        tables = track_rows(progress, iterate_scores(), "Scoring")
        if (first_table := next(tables, None)) is None:
            raise InvalidInputError(f"{file}: there are no rows to score")
        with create_private_file(output) as path:
            write_tables(itertools.chain([first_table], tables), path, file_format, compression)
        result = {
            "output": output,
            "ensemble": client.ensemble,
            "row_count": row_count,
            "flagged_counts": dict(flagged_counts),
            "first_version": min(versions),
            "last_version": max(versions),
        }
    flags = ", ".join(f"{name} {count:,}" for name, count in flagged_counts.items())
    print_result(
        result, f"Wrote the scores of {row_count:,} rows to {output}. At or above the threshold: {flags}.", json
    )
