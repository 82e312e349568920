"""Results go to standard output, as text or as one line of JSON. Progress goes to standard error."""

import sys
from collections.abc import Iterable, Iterator, Sequence, Sized
from typing import TYPE_CHECKING, TypeVar

import msgspec

if TYPE_CHECKING:
    from rich.progress import Progress

Rows = TypeVar("Rows", bound=Sized)


def print_result(result: object, text: str, as_json: bool) -> None:
    """Print `result` as JSON in UTF-8 if `as_json` is set, and otherwise `text`, escaping what the locale lacks."""
    data = (
        msgspec.json.encode(result, enc_hook=str) if as_json else text.encode(sys.stdout.encoding, "backslashreplace")
    )
    sys.stdout.flush()
    sys.stdout.buffer.write(data + b"\n")
    sys.stdout.flush()


def print_error(message: str, code: str, as_json: bool) -> None:
    """Print one line: the HTTP interface's error body on standard output if `as_json`, else text on standard error."""
    # A path or an argument that is not UTF-8 holds surrogates, which JSON cannot encode.
    line = " ".join(message.split()).encode(errors="backslashreplace").decode()
    if as_json:
        print_result({"error": line, "code": code}, line, as_json)
    else:
        print(f"expunge: error: {line}", file=sys.stderr)


def format_table(rows: Sequence[Sequence[object]]) -> str:
    """Return `rows` as left-aligned columns."""
    widths = [max(len(str(cell)) for cell in column) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, map(str, row), widths)).rstrip() for row in rows)


def create_progress() -> "Progress":
    """Return a progress display for standard error. Without a terminal it prints only its final state."""
    from rich.console import Console
    from rich.progress import Progress, TimeElapsedColumn

    console = Console(stderr=True)
    return Progress(
        *Progress.get_default_columns(),
        TimeElapsedColumn(),
        console=console,
        transient=console.is_terminal,
        redirect_stdout=False,
    )


def track_rows(progress: "Progress", tables: Iterable[Rows], description: str) -> Iterator[Rows]:
    """Yield `tables`, whose total size is not known, and show the number of rows so far."""
    task_id = progress.add_task(description, total=None)
    row_count = 0
    for table in tables:
        yield table
        row_count += len(table)
        progress.update(task_id, description=f"{description}: {row_count:,} records")
    progress.update(task_id, total=1, completed=1)
