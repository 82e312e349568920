"""A value that is loaded from files, and loaded again when they change."""

import asyncio
import contextlib
import logging
import os
import time
from collections.abc import Callable, Sequence
from typing import Any, Generic, TypeVar

from expunge.errors import InvalidInputError

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1
Value = TypeVar("Value")
Derived = TypeVar("Derived")


class WatchedFiles(Generic[Value]):
    """A failed load keeps the last value, since files are replaced one at a time. Without one, it raises its error."""

    def __init__(self, paths: Sequence[str], load_value: Callable[[], Value], initial: Value | None = None) -> None:
        self._paths, self._load_value = paths, load_value
        self._error = ""
        self._next_check_time = 0.0
        # Of the files from which `_value` was loaded. They are read before the load, so that no change is missed.
        self._versions: list[tuple[int, int, int]] = []
        if initial is None:
            with contextlib.suppress(OSError):  # `load_value` describes an absent file better.
                self._versions = self._read_versions()
            self._next_check_time = time.monotonic() + CHECK_INTERVAL_SECONDS
        self._value = load_value() if initial is None else initial

    def get_value(self) -> Value:
        if (now := time.monotonic()) >= self._next_check_time:
            self._next_check_time = now + CHECK_INTERVAL_SECONDS
            self._check_files()
        return self._value

    def get_error(self) -> str:
        """Return why the value is not that of the files, or an empty string."""
        self.get_value()
        return self._error

    def derive_value(self, compute: Callable[[Value], Derived]) -> Callable[[], Derived]:
        """Return a function that returns `compute` of the current value, which it calls once for each value."""
        source = self.get_value()
        derived = compute(source)

        def get_derived_value() -> Derived:
            nonlocal source, derived
            if (value := self.get_value()) is not source:
                derived, source = compute(value), value
            return derived

        return get_derived_value

    def _check_files(self) -> None:
        try:
            if (versions := self._read_versions()) != self._versions:
                value, self._versions = self._load_value(), versions
                if value != self._value:
                    self._value = value
                    logger.info("reloaded %s", ", ".join(self._paths))
            self._error = ""
        except (OSError, ValueError, InvalidInputError) as error:
            if (message := f"{', '.join(self._paths)}: {error}") != self._error:
                logger.warning("keeping the previous content of %s", message)
            self._error = message

    def _read_versions(self) -> list[tuple[int, int, int]]:
        """A change of the owner or the mode counts, because it can make a file readable."""
        return [(status.st_ino, status.st_ctime_ns, status.st_size) for status in map(os.stat, self._paths)]


async def follow_files(*watched: WatchedFiles[Any]) -> None:
    """Load each content even while it is not needed, since the files may be invalid by the time it is."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        for files in watched:
            files.get_value()
