"""The escape that keeps a CSV cell text in a spreadsheet: a leading apostrophe. This module imports no Arrow."""

import re

# An exported CSV file declares its escape in this column, which a spreadsheet keeps when it saves the file again.
ESCAPE_COLUMN = "cell_escape"
APOSTROPHE_ESCAPE = "apostrophe"
# A formula, the escape itself, or a number. The syntax is valid in `re` and in RE2.
UNSAFE_CELL_PATTERN = r"[\s=+\-@'＝＋－＠].*|[\d.][\d\s.,:/%eE+-]*"
# A spreadsheet does not respell a plain number of up to 11 digits.
_UNSAFE_CELL = re.compile(rf"(?![1-9]\d{{0,10}}\Z)(?:{UNSAFE_CELL_PATTERN})", re.DOTALL)
_FORMULA = re.compile(r"[='＝].*|[\s+\-@＋－＠].*[^\w.@:+-].*", re.DOTALL)


def escape_formula(cell: str) -> str:
    """Like `escape_cell`, but keep what cannot call a function, such as 007, +15035550143 and @ann, for programs."""
    return f"'{cell}" if _FORMULA.fullmatch(cell) else cell


def escape_cell(cell: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate or respell."""
    return f"'{cell}" if _UNSAFE_CELL.fullmatch(cell) else cell


def unescape_cell(cell: str) -> str:
    """Invert `escape_cell`. A `cell` that it cannot have escaped, such as 'tis, is unchanged."""
    return cell[1:] if cell and escape_cell(cell[1:]) == cell else cell
