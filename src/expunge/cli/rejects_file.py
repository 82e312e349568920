"""The CSV file that lists the rows an import left out."""

import csv
from pathlib import Path
from typing import TextIO

from expunge.data.records.spreadsheet_cells import escape_cell
from expunge.files.readers import RejectedRow


class RejectsWriter:
    def __init__(self, output: TextIO) -> None:
        self._writer = csv.writer(output, quoting=csv.QUOTE_ALL)
        self._writer.writerow(["file", "row", "field", "reason", "content"])

    def write_rows(self, path: Path, rows: list[RejectedRow]) -> None:
        self._writer.writerows(
            (escape_cell(str(path)), row.position, row.field, row.reason, escape_cell(row.content)) for row in rows
        )
