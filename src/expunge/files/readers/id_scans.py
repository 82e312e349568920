"""Reads a column of a whole file or input, for a check that one block cannot decide."""

import threading
from collections.abc import Callable, Iterator

from expunge.files.readers.blocks import ParsedBlock

# It gets all blocks and a record field.
ScanFunction = Callable[[Iterator[ParsedBlock], str], bool | None]


class IdScan:
    """Reads the blocks of `parse_blocks` on demand, once for each function and field. Threads may share it."""

    def __init__(self, parse_blocks: Callable[[], Iterator[ParsedBlock]]) -> None:
        self._parse_blocks = parse_blocks
        self._results: dict[tuple[ScanFunction, str], bool | None] = {}
        self._lock = threading.Lock()

    def evaluate_blocks(self, function: ScanFunction, field: str) -> bool | None:
        with self._lock:
            if (function, field) not in self._results:
                self._results[function, field] = function(self._parse_blocks(), field)
            return self._results[function, field]


def has_exact_integer(blocks: Iterator[ParsedBlock], field: str) -> bool:
    """Return whether a JSON number of `field` shows that its writer keeps all digits."""
    return any(block.rounded_rows.get(field, []) is None for block in blocks)
