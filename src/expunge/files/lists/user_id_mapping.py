"""How a file lists the users to erase. It imports no Arrow, because the command line loads it for its flags."""

from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class UserIdMapping:
    """Each attribute is also a command-line flag, and its docstring is the flag's help."""

    user_id_column: str | None = None
    """The column of user ids: its heading, or its position from 1."""
    no_header: bool = False
    """The first line of the file holds an id."""
    encoding: str = "utf-8"
    """The encoding of the file, such as cp1252 or utf-16."""
    delimiter: str | None = None
    """The field separator, if it is not a comma, semicolon, tab or vertical bar."""
    trim_ids: bool = False
    """Remove spaces from both ends of each id."""
    verbatim_ids: bool = False
    """Accept ids that look like headings or as if a spreadsheet had changed them, such as 1.2E+17."""
