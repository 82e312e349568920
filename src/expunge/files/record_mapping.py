"""How a user's file maps to records. This module imports no Arrow, because the command line loads it for its flags."""

from dataclasses import dataclass
from typing import Literal

FileFormat = Literal["parquet", "csv", "tsv", "jsonl"]
Escapes = Literal["none", "dump", "apostrophe"]
DateOrder = Literal["day-first", "month-first"]


@dataclass(frozen=True, kw_only=True)
class RecordMapping:
    """Each attribute is also a command-line flag, and its docstring is the flag's help."""

    user_id_column: str | None = None
    """The column of user ids: its name, or its position from 1."""
    record_id_column: str | None = None
    """The column of record ids."""
    text_column: str | None = None
    """The column of message text."""
    label_column: str | None = None
    """The column of the field `label`. With label_names, an empty value ignores a column that is named label."""
    label_columns: str | None = None
    """The columns of named labels, as in spam=is_spam,scam=5. An empty value ignores those that have a label's name."""
    weight_column: str | None = None
    """With label_names, the column of weights. An empty value ignores a column that is named weight."""
    created_at_column: str | None = None
    """The column of dates."""
    revision_column: str | None = None
    """The column of revisions. An empty value ignores a column that is named revision."""
    feature_columns: str | None = None
    """One column of lists, or one column for each feature, separated by commas."""
    positive_labels: str | None = None
    """The label values that mean 1, separated by commas."""
    negative_labels: str | None = None
    """The label values that mean 0, separated by commas."""
    date_order: DateOrder | None = None
    """How to read a date such as 01/02/2024."""
    date_format: str | None = None
    """A strptime pattern for dates in an unusual spelling, or unix if numbers are Unix times."""
    format: FileFormat | None = None
    """The file format, if the extension does not name it."""
    encoding: str = "utf-8"
    """The encoding of a text file, such as cp1252 or utf-16."""
    delimiter: str | None = None
    """The field separator, if it is not a comma, semicolon, tab or vertical bar."""
    no_header: bool = False
    """The CSV or TSV file has no header; give the columns by position."""
    no_quoting: bool = False
    """Double quotes in the CSV or TSV file are ordinary text."""
    multiline_quotes: bool = False
    """A quoted text in a TSV file may span lines that each look like a row."""
    backslash_escapes: bool = False
    """A backslash escapes a quote inside a quoted field, as Spark writes CSV."""
    escapes: Escapes | None = None
    """The escapes in the cells: the backslashes of a PostgreSQL or MySQL text dump, or the apostrophes of an export."""
    single_table: bool = False
    """The CSV or TSV file has no second header, so a row with an unknown label is an invalid record."""
    ignore_columns: str | None = None
    """The columns that are no optional field and mark no deleted rows despite their names, separated by commas."""
    keep_deleted_rows: bool = False
    """Read the rows that a column such as Op or deleted_at marks as deleted, as records."""
    verbatim_ids: bool = False
    """Accept ids that look as if a tool had damaged them, such as 7.0, 1.2E+17 or an id with padding."""
