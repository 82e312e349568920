"""A value that is loaded from files, and loaded again when they change."""

import logging
import os
import time
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1
Value = TypeVar("Value")


class WatchedFiles(Generic[Value]):
    """The first load raises its errors. A later one keeps the old value, since files are replaced one at a time."""

    def __init__(self, paths: Sequence[str], load_value: Callable[[], Value]) -> None:
        self._paths, self._load_value = paths, load_value
        self._check_time = time.monotonic()
        self._versions = self._read_versions()
        self._value = load_value()

    def get_value(self) -> Value:
        if time.monotonic() >= self._check_time + CHECK_INTERVAL_SECONDS:
            self._check_time = time.monotonic()
            try:
                if (versions := self._read_versions()) != self._versions:
                    self._versions = versions
                    self._value = self._load_value()
                    logger.info("reloaded %s", ", ".join(self._paths))
            except (OSError, ValueError) as error:
                logger.warning("keeping the previous content of %s: %s", ", ".join(self._paths), error)
        return self._value

    def _read_versions(self) -> list[tuple[int, int, int]]:
        """A change of the owner or the mode counts, because it can make a file readable."""
        return [(status.st_ino, status.st_ctime_ns, status.st_size) for status in map(os.stat, self._paths)]
